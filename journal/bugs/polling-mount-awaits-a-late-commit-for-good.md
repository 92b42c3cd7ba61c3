# A mount that polls waits for a late commit for good

**Found by** a tester of stores to mappings and commits at a release.

**How it showed.** A mount with read-only keys had heard that a file might be committed late, and then the steward was killed. A `stat` or open of that file waited for 40 s and gave `EIO`. So it did when the mount was cut off from a writer that committed and unmounted. It is a regression of [the fix for late commits](last-unmapping-commits-late.md).

**Cause.** Only a steward's message or welcome removes an announcement, and a mount that polls has nobody to ask.

**Fix.** A mount forgets the announcements when it begins to poll. It is told them again at its next welcome.

**Cost.** While it polls it shows what is durable, without waiting for a late commit, like any mount that is cut off from the writer.

**Test.** `polling-mount-awaits-a-late-commit-for-good`.

**Attacked.** The case fails on eea4a4d9, and holds now. The change was read, and not otherwise tried.
