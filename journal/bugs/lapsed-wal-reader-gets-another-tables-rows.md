# A lapsed reader in WAL mode got another table's rows

**Found by** an independent tester.

**How it showed.** A query's read of the log waited for a daemon that was stopped for over 30 s. Another mount took the database and started the log again. The daemon woke, lapsed, and answered with the new frame, so the query gave a row of another table, with no error.

**Cause.** After a lapse, a read failed only if a lock on that very file was lost. A log is never locked, and SQLite does not check a frame that it reads.

**Fix.** A read of a `-wal` file through a descriptor from before a lapse fails while any database is open. That costs each read one look at the mount's state.

**Test.** `databases/lapsed-wal-reader-gets-another-tables-rows`. Its first form closed the other connection, and held for the wrong reason: the reader died of `SIGBUS` before it read.
