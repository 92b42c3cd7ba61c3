# One file named like a journal failed every SQLite database on its mount

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 5b50a08d.

**How it showed.** After a lapse with `--rejoin`, an idle program still had a `-wal` file open whose writes had been lost. Every transaction with a rollback journal on that mount then failed with
`SQLITE_IOERR_RDLOCK`. And with no fault at all, a transaction published half a copy of some other `-wal` file. ae38934 did neither.

**Cause.** The end of a transaction [committed all open journals and logs](killed-sqlite-leaves-half-a-transaction.md), whoever's they were, and failed with the first that failed.

**Fix.** It commits only a file that is where the database's next user will look: its name, without the suffix, must lead to that database (`Sqlite::is_journal_of`).
A symbolic link there counts too, for old versions of SQLite.

**Cost.** One lookup for each unsaved file with such a name, at the end of a transaction.

**Test.** `lost-log-fails-other-databases`.

**Attacked.** We killed SQLite in mid-transaction, with a rollback journal and with a log. The database was attached, behind a symbolic link, hard-linked, copied with `cp -al`, or renamed, alone or with its directory, on either mount.
Another mount saw half a transaction only when it had itself renamed the database and its rollback journal meanwhile ([since fixed](killed-sqlite-in-a-renamed-database.md)).
That held while all journals were committed, but fails at 71999aae too, and SQLite does not support renaming a database that is in use.
