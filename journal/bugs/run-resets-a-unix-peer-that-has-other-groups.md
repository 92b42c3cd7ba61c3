# A run reset a Unix peer that had other groups

**Found by** a tester of the fixes to commands and runs.

**How it showed.** A run of a root that may not set groups (only the four documented capabilities, or unshare -r) resets every Unix peer whose supplementary groups differ.

**Cause.** [A fix](outsider-gets-the-keepers-groups.md) took any root for one that may call `setgroups`.

**Fix.** The keeper tries, and does without for a peer of its own user.

**Cost.** None.

**Test.** `run-resets-a-unix-peer-that-has-other-groups`.
