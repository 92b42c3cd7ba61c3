# A restart ended a copy of lost writes as if it were complete

**Found by** a tester of the core. It shows on f13bc70f too.

**How it showed.** After a kill, `copy_file_range` and `sendfile` from a descriptor that had lost its writes returned 0. The program renamed its empty copy over a saved document.

**Cause.** These calls, `splice` and io_uring's reads end at the kernel's size, and send no request from there on. The heir gave the kernel the committed size of every open file.

**Fix.** A file whose handles have all lost writes for good only has its pages taken away. The kernel keeps the larger size, and so asks, and is refused.

**What is left.** The kernel has one size for all of a file's descriptors, and takes it from each reply to a lookup or a `stat`. Other programs' `lseek` and mappings go by it too, and must show the last commit. So the false end is back once anybody uses the file's name [after the writer's descriptor has been closed](../programs-that-outlive-their-writes.md#the-kernels-one-size-and-its-one-set-of-pages). To refuse the lookup [lost data](refused-stat-has-a-saved-file-started-afresh.md).

**Cost.** `FIONREAD` on such a descriptor goes by the old size.

**Test.** `restart-ends-a-copy-of-lost-writes-as-if-complete`.
