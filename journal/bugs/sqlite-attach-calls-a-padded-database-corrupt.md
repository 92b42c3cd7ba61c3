# `ATTACH` called a padded database corrupt

**Found by** a tester of [the fix for `tar`](tar-is-taken-for-sqlite.md), which brought back this part of [an older bug](sqlite-attach-calls-an-unread-database-corrupt.md).

**How it showed.** With the mount's keys refused, `ATTACH` gave `SQLITE_CORRUPT` for a database with a newline after its last page. SQLite uses such a file without complaint, though it does not make one.

**Cause.** A first read counts as SQLite's only if the file's size is a multiple of 512.

**Fix.** The file need only be empty, or at least 512 bytes long. `tar` and `rsync` read just 100 bytes only of a file of that size.

**Cost.** Another program whose first read is of 100 bytes is taken for SQLite at more sizes of file, as it was before the fix for `tar`.

**Test.** `sqlite-attach-calls-a-padded-database-corrupt`.

**Attacked.** The case fails on 3f2acc65, and holds now. The change was otherwise only read.
