# In an outage beside a run, SQLite called an intact database corrupt

**Found by** a tester who was checking the promises, at f13bc70f.

**How it showed.** A query that only read gave `SQLITE_CORRUPT`.

**Cause.** The wait for the run's change failed with `EIO`, after the one step that changed that error for SQLite.

**Fix.** The error of a `read` is now chosen where every reply is made (`Dispatcher::answer_to`).

**Cost.** None.

**Test.** `outage-beside-a-run-makes-sqlite-call-its-database-corrupt`.
