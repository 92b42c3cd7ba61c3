# An unmount succeeded after a loss that nobody had heard of

**Found by** a tester of the core.

**How it showed.** A kill with --restart loses a program's writes; the program and tarn umount both exit with 0, so nobody is ever told.

**Cause.** It looked only at staged writes, and not at the record of losses.

**Still open.** Failing the unmount while any loss is unreported made the case hold. It is not in yet, since the tests of succession unmount after such losses and expect success.

**Test.** `umount-succeeds-after-a-loss-that-nobody-heard-of`.
