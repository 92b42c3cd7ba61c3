# `ATTACH` called a database corrupt if its first read failed

**Found by** an attack on [an earlier fix](sqlite-calls-an-unreadable-database-corrupt.md).

**How it showed.** With the mount's keys refused, `ATTACH` gave `SQLITE_CORRUPT`. So did any read of a connection with `immutable=1`.

**Cause.** A database was known only by SQLite's locks, and these reads come before any.

**Fix.** SQLite opens a database with `O_NOFOLLOW`, and first reads exactly its header of 100 bytes. A descriptor that is used in that way now counts as a database's too (`note_first_read`).

**Cost.** Another program that does both gets `ENOLCK` in place of `EIO` from that file, [if its size is one that a database can have](tar-is-taken-for-sqlite.md).

**What is left.** SQLite before 3.31 does not give that flag. The length alone would change the error of any program that reads 100 bytes.

**Test.** `sqlite-attach-calls-an-unread-database-corrupt`. `older-sqlite-calls-an-unread-database-corrupt` is expected to fail.

**Attacked.** With the keys refused, `ATTACH`, `immutable=1`, `nolock=1` and a connection that had already read all gave an I/O error. That was so on a snapshot, on a read-only mount, and under a daemon in a container.

**Later.** `O_NOFOLLOW` is no longer asked for, which covers SQLite before 3.31. Another program that begins by reading 100 bytes of a larger file gets `ENOLCK` in place of `EIO`, and fails either way.

**`EIO` was tried again.** In a build that gave it for every failed read, `restart-makes-sqlite-call-its-database-corrupt` got `SQLITE_CORRUPT` from an intact database. So `ENOLCK` stays.
