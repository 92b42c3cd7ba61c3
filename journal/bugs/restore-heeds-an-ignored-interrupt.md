# A restore heeds an ignored interrupt

**Found by** a tester of the fixes.

**How it showed.** `SIGINT` ended a restore that had been started with it ignored.

**Cause.** A restore now takes itself back at a signal, and `interruption` asks only of `SIGHUP` whether it is ignored.

**Still open.** To ask of each would change the other commands that share it, and was not tried.

**Test.** `restore-heeds-an-ignored-interrupt`.
