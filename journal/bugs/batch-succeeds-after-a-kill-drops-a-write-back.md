# A batch succeeded though a kill had dropped its stores

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** `tarn batch` exited with 0, and a megabyte of a file that had been filled through a mapping was zeros.

**Cause.** It was inferred, and not traced. The kernel ends a write-back with an error if its daemon is killed while reading it, and does not send it again. It tells only the file's next close or sync, and a batch need make neither.

**Fix.** After a kill, an heir fails every batch and run that answers for a handle whose mapping may have been stored to. Keeping the daemon's buffers resident would only have made the loss rarer.

**Cost.** Such a batch or run also fails when nothing was lost.

**A second window.** With that fix, the case failed once in a full run of the tests, at its 14th try. 2,000 more tries did not show it: 400 as they are, 800 on six crowded cores, and 800 with the kill up to 12 ms later.
The kernel's `complete_signal` tells a process's threads of a kill one by one. So an older reader can drop the write-back, `munmap` return, and a younger reader carry out the RELEASE, which leaves the heir no handle to doubt.
With 3,000 idle threads between those two, the case failed at its first try in one run, and at its third in another.

The threads are told under one lock. So a thread that has read a RELEASE or an IOCTL now calls `sigpending`, which takes that lock, and dies there (`linux/src/intake.rs`). The widened case then held for 100 tries. That costs one system call for each such request.
To doubt every batch that had ever had a mapping would have ended each run with a linker in it at any later kill.

**Tests.** `batch-succeeds-after-a-kill-drops-a-write-back` and `dying-daemon-releases-a-mapping-whose-stores-it-dropped`.
