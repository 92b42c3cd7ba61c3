# SIGTERM dropped stores through a mapping

**Found by** the first hunt, at ae38934.

**How it showed.** The daemon logged that it had saved everything, and exited with 0. Stores that a program had made through a mapping were
gone.

**Cause.** It committed only what it had been sent, and the kernel still held those pages.

**Fix.** Before it stops the writes, the daemon has the kernel drop the pages of every file that could be mapped for writing. The kernel
writes the dirty ones back first.

**Cost.** Stopping takes as long as those pages take to save.

**Test.** `sigterm-drops-mapped-stores`.

**Attacked.** It held for over 30 files at once, a 24 MiB mapping, a closed descriptor, a renamed file, and a program that kept storing through a 4 s
outage. A file with an uncommitted `ftruncate` loses its stores, as documented, even if that call only made it longer. Separately, `munmap` was found to
[wait in an outage](munmap-waits-out-an-outage.md).
