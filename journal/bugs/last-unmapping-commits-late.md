# The last unmapping returns before its stores are committed (open)

**Found by** a tester of the clients and connectors.

**How it showed.** A program mapped a file, closed the descriptor, stored, unmapped and ended. Another mount then read the old bytes (3 times in 6 for 4 KiB, always for 8 MiB). A write that it made and synced afterwards was replaced by those earlier stores. And a crash lost them, but kept a stamp that their mount had closed later.

**Cause.** `munmap` has the pages staged, but their commit is left to the RELEASE, which the kernel sends in the background. Until that commit is done, as after the upload of a large file, neither other mounts nor later closes wait for it.

**Test.** `last-unmapping-commits-late`, which is expected to fail.
