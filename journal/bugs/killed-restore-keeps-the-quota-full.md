# A killed restore kept the quota full

**Found by** a tester of the operator's tools.

**How it showed.** After `SIGKILL`, the half-made copy stayed in a hidden directory, and the same command then failed for the quota.

**Cause.** No later restore looked for what an earlier one had left.

**Fix.** A restore locks a file beside its copy, and first removes the copies in that directory whose locks are free. A stalled restore can lose its lock, so a copy is placed or removed only by whoever has renamed it first. The lock's file is sticky, is the caller's and holds the copy's inode number, so another user cannot pass a directory off as a copy.

**What failed.** A lock on the directory itself did not keep out a restore on another mount, which removed a living one's copy.

**Cost.** One file, one lock, one `fsync` and a listing for each restore.

**What is left.** A copy stays if it is another user's, or of f13bc70f, or if its restore was killed just as it began or once it was putting names in place. By then it may hold what was replaced.

**Test.** `killed-restore-keeps-the-quota-full` and `restore-spares-a-living-restores-copy`.
