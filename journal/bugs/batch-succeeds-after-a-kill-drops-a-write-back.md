# A batch succeeded though a kill had dropped its stores

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** `tarn batch` exited with 0, and a megabyte of a file that had been filled through a mapping was zeros.

**Cause.** It was inferred, and not traced. The kernel ends a write-back with an error if its daemon is killed while reading it, and does not send it again. It tells only the file's next close or sync, and a batch need make neither.

**Fix.** After a kill, an heir fails every batch and run that answers for a handle whose mapping may have been stored to. Keeping the daemon's buffers resident would only have made the loss rarer.

**Cost.** Such a batch or run also fails when nothing was lost.

**Test.** `batch-succeeds-after-a-kill-drops-a-write-back`.

**Still open.** With that fix, the case failed once in a full run of the tests, at its 14th try. 2,000 more tries did not show it: 400 as they are, 800 on six crowded cores, and 800 with the kill up to 12 ms later.
We guess that the handle had been released before the kill, so that the heir had nothing to doubt. The case is expected to fail.
