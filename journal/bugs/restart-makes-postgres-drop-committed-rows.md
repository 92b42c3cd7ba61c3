# A restart made PostgreSQL drop committed rows

**Found by** a tester of the clients.

**How it showed.** After one kill of a --restart daemon, PostgreSQL silently counts 1,130 of 10,000 committed rows (SEEK_END works on a failed descriptor), and VACUUM FULL loses the rest for good.

**Cause.** The server extends a table by unsynced writes, keeps the pages in its own memory, and asks `lseek` how many there are. The heir showed the saved size through every descriptor, even the failed one.

**Fix.** A seek through a failed descriptor fails. So do the reads, seeks and `stat`s of that file by any process of the program that has lost the writes, until it has been told. [The design](../programs-that-outlive-their-writes.md) has the options.

**Cost.** Such a program gets `EIO` for that file until an fsync has reported the loss or its writer has closed it. Each read and GETATTR takes a few more short locks, which has not been measured.

**Test.** `restart-makes-postgres-drop-committed-rows` needs PostgreSQL. `restart-shows-a-server-its-file-without-its-writes` is quick.
