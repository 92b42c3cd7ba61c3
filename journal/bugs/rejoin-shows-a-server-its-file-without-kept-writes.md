# A rejoin shows a server its file without kept writes

**Found by** a tester of the fixes to heirs and failed calls.

**How it showed.** A worker extends a file and exits during a cut of 45 s, the mount lapses and rejoins, and its server is shown the old size with no error.

**Cause.** The closer's family is recorded only if the writes are lost already. Those that a failed close has kept are lost later.

**Fix.** Every failed close that nobody hears is recorded with its family, and forgotten once its writes are durable. The record bars that family after a lapse or a kill.
A file also counts as lacking writes between a lapse that has taken a commit of it and the rejoin, which was found by reading.

**Cost.** A look in `/proc` at such a close, and a task that looks twice a second until the writes are saved or lost.

**Test.** `rejoin-shows-a-server-its-file-without-kept-writes`.
