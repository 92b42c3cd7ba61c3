# A touch and a chmod dated a later commit back

**Found by** a tester who attacked [the fix for another mount's `utime`](other-mounts-utime-publishes-half-a-rewrite.md), which had brought it in.

**How it showed.** Another mount touched a file that was being written, and then changed its mode. The commit kept the time of the touch, so `make` would have missed it. And a time that was set and then put back was replaced by the commit's.

**Cause.** The writer inferred a chosen time from the attributes: one that had changed, and differed from the change time.

**Fix.** The mount that chooses a time says so, in the marks.

**Test.** `touch-and-chmod-date-a-later-commit-back`, `other-mounts-utime-is-lost-to-a-rewrites-commit`.
