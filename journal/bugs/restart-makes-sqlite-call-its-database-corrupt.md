# After a restart, SQLite called an intact database corrupt

**Found by** a tester who was checking the promises, at f13bc70f.

**How it showed.** A query or a commit gave "database disk image is malformed".

**Cause.** An heir refused a READ through a failed handle with `EIO`, before the one step that changed that error for SQLite.

**Fix.** The error of a `read` is now chosen where every reply is made (`Dispatcher::answer_to`).

**Cost.** None.

**Test.** `restart-makes-sqlite-call-its-database-corrupt`.
