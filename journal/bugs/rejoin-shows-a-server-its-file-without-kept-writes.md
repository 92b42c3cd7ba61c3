# A rejoin shows a server its file without kept writes

**Found by** a tester of the fixes to heirs and failed calls.

**How it showed.** A worker extends a file and exits during a cut of 45 s, the mount lapses and rejoins, and its server is shown the old size with no error.

**Cause.** The closer's family is recorded only if the writes are lost already. Those that a failed close has kept are lost later.

**Still open.** No fix was tried. Its case describes one.

**Test.** `rejoin-shows-a-server-its-file-without-kept-writes`, which is expected to fail.
