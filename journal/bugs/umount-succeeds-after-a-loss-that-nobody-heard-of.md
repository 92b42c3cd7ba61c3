# An unmount succeeded after a loss that nobody had heard of

**Found by** a tester of the core.

**How it showed.** A kill with --restart loses a program's writes; the program and tarn umount both exit with 0, so nobody is ever told.

**Cause.** It looked only at staged writes, and not at the record of losses.

**Fix.** The unmount goes ahead, but fails and gives the inodes, if a file lacks writes whose close nobody heard, or which a kill took from a handle that was never closed, and no fsync or `syncfs` has reported that.

**What failed.** Failing it for any loss that no fsync had reported. That also fails the unmount of a program that has been told by its `close`.

**Cost.** The daemon then exits with a failure, as after a lapse.

**Test.** `umount-succeeds-after-a-loss-that-nobody-heard-of`.
