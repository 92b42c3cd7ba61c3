# A truncation keeps older records that another mount has moved

**Found by** a tester of the core.

**How it showed.** With no fault. Mount B had an uncommitted write at the end of a file. Mount A appended `old` and closed, and then opened the file with `O_TRUNC`. B appended `new` and closed, which moved `old` behind that.
After A's close the file still held `old`.

**Cause.** `Baseline::arrivals` takes whatever lies beyond a new append to have come after it, even a chunk that the truncation has seen (`follows_append`). A moving commit puts its own appends ahead of older ones.

**Fix.** If the file is being emptied, the merge leaves out every chunk that the truncation has met, and closes up the records that follow (`Merge::of`).

**Cost.** Each merge copies its list of arrivals.

**What is left.** After a truncation to any other size, a chunk that the mount has met may have lain before the cut, and must then be kept. The baseline does not say where it lay, so all are kept
(`partial-truncation-keeps-older-appends-that-were-moved`, expected to fail). To note the truncation's chunks apart might do, and has not been tried.

**Test.** `truncation-keeps-older-appends-that-were-moved` and `emptied-file-keeps-a-gap-for-moved-appends`.

**Attacked.** About 35,000 runs of random scripts on three mounts gave the same results with this and three related fixes as without, but for 211. Some used records of 0.5 to 2 MiB, and some daemons in containers.
No script lost more bytes without an error or a later truncation, and `fsck` found the volume sound. Where the later records cannot move, because a plain write lies among them, an outdated one leaves zeros.
