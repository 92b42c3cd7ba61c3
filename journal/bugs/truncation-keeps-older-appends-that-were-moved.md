# A truncation keeps older records that another mount has moved

**Found by** a tester of the core.

**How it showed.** With no fault. Mount B had an uncommitted write at the end of a file. Mount A appended `old` and closed, and then opened the file with `O_TRUNC`. B appended `new` and closed, which moved `old` behind that.
After A's close the file still held `old`.

**Cause.** `Baseline::arrivals` takes whatever lies beyond a new append to have come after it, even a chunk that the truncation has seen (`follows_append`). A moving commit puts its own appends ahead of older ones.

**Test.** `truncation-keeps-older-appends-that-were-moved`. It holds if B does not append.
