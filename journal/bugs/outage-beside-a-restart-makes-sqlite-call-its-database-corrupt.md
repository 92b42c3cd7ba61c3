# While no heir could serve, SQLite called an intact database corrupt

**Found by** a tester who was checking the promises, at f13bc70f.

**How it showed.** A query that only read gave `SQLITE_CORRUPT`.

**Cause.** A vigil failed every overdue request with `EIO`.

**Fix.** It finds out from the estate whether a READ is of a database or a journal. A handle's record is now also renewed when it reads a database's header, and not only when it locks.

**Cost.** None.

**Test.** `outage-beside-a-restart-makes-sqlite-call-its-database-corrupt`.
