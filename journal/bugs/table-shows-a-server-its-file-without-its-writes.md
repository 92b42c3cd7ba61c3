# A table showed a server its file without its writes

**Found by** a tester of the clients.

**How it showed.** After a restart had lost a worker's writes, its server's `stat` gave the old size under the preloaded library, and `EIO` without it.

**Cause.** A table left out only open files. Once the worker had exited, the library answered, and the daemon never judged the caller. Git's bulk `stat` did not ask either.

**Fix.** Both leave out a file that lacks writes, so the real call is made.

**Open again.** The real call [now gives the old size too](restart-shows-a-server-its-old-size-by-name.md).

**Test.** `table-shows-a-server-its-file-without-its-writes`. The bulk `stat` has no test of this.
