# SQLite with dot-file locks loses commits (open)

**Found by** a tester of the clients and connectors.

**How it showed.** Two mounts took turns at inserting a row, with `vfs=unix-dotfile` and `synchronous=OFF`. Five of ten committed rows were gone, with no fault and no error, in every mode of rollback journal.

**Cause.** That lock is a directory, `NAME.lock`, and its removal commits nothing. So the database's writes stay staged until the connection is closed. The next holder reads the old bytes, and the later close replaces the earlier.

**Test.** `sqlite-with-dot-file-locks-loses-commits`, which is expected to fail.
