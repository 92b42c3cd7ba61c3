# A killed SQLite left half a transaction in a database that another mount had renamed

**Found by** an attack on [the rule that only a database's own journal is committed](lost-log-fails-other-databases.md).

**How it showed.** Another mount renamed a database and its journal during a transaction with `synchronous=OFF`, whose program was then killed. A reader there saw half of that transaction.

**Cause.** The writer's mount looked for a journal's database by name when the transaction ended. It knew only the old name, which by then led nowhere. The handover of a database in WAL mode made the same mistake.

**Fix.** When a journal, a log or a database's shared memory is opened for writing, the mount notes the inode that it is named after (`Sqlite::database_of`). Both handovers go by that, as well as by the present names.

**Cost.** One lookup at such an open, while any database is in use on the mount.

**Test.** `killed-sqlite-in-a-renamed-database` and `renamed-database-is-handed-over-without-its-log`.

**Attacked.** We killed SQLite with a rollback journal, and with a log in exclusive mode, after another mount had renamed both files, also into another directory. Meanwhile the writer's mount looked up the old names or the new,
listed the directory, or watched it. The reader always found the last whole transaction.
