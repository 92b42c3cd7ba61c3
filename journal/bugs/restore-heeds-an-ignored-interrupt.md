# A restore heeds an ignored interrupt

**Found by** a tester of the fixes.

**How it showed.** `SIGINT` ended a restore that had been started with it ignored.

**Cause.** A restore now takes itself back at a signal, and `interruption` asks only of `SIGHUP` whether it is ignored.

**Fix.** It asks of each signal. `tarn copy` shares that code, and so leaves an ignored signal ignored too.

**Cost.** None.

**Test.** `restore-heeds-an-ignored-interrupt`.
