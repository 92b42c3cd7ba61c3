# `tarn move-log` fails for a lost reply

**Found by** a tester of the operator's tools, at 9335c3d8.

**How it showed.** On a flaky store, one `tarn move-log` in nine said `the store refused`, and advised checking the keys. The log had moved, and the command did not say where the old one was.

**Cause.** When the reply to its swap is lost, the command reads the head again. `HeadWatcher` refuses a head that names another log than the first that it saw, even if this process wrote it.

**Fix.** It also accepts a head that names the same log as the last one that this process sent. Only `tarn move-log` ever sends a head with another log than it has read.

**Cost.** None.

**Test.** `move-log-fails-for-a-lost-reply`.

**Attacked.** The case fails on 9335c3d8 and holds at 9616c64b. In 32 combinations of a lost request or reply with a rival mount, move or removal, the command never reported a move that had not been made, and each volume was sound.
If a rival moves the log elsewhere meanwhile, the error can still say that the store refused.
