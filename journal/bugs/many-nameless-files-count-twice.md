# Removed files that two mounts held counted twice

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 198b881d.

**How it showed.** Two mounts had the same 128 files open when they were removed. `df` showed half as much again as the files held.

**Cause.** A reservation [lists nameless files by inode](quota-evaded-by-reading-on-another-mount.md), but only the 64 largest, and has one sum for the rest.

**Fix.** It lists 1,024, which is all that a program can open under the usual limit on descriptors. That moves the bound, and does not remove it.

**Cost.** Every write under a quota reads all the lists. In a debug build, a small write took 120 µs in place of 29 while another mount held that many, and nothing changes with 64 or fewer.

**What was left.** Files beyond those still counted once for each mount, until [the steward took the lists over](thousands-of-nameless-files-count-twice.md).

**Test.** `many-nameless-files-count-twice`.

**Attacked.** Three mounts held 300 files that lost one name to `unlink` and the other to `rename`, and let go in turn. Each file counted once, until the last had let go.
