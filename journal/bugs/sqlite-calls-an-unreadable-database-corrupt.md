# SQLite still called an intact database corrupt

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in ac505d0d.

**How it showed.** A query gave `SQLITE_CORRUPT` as soon as the store refused the mount's keys. So did `ATTACH` on a lapsed mount, while another connection believed that it had the lock.

**Cause.** [The first fix](sqlite-calls-an-intact-database-corrupt.md) replaced `EIO` only after a lapse or in an outage, and only on a descriptor that had been locked. A refusal is neither, and a new connection reads the header first.

**Fix.** Unless its bytes are really damaged or missing, a `read` fails with `ENOLCK` and not `EIO` if SQLite has locked that file through any descriptor that is open on the mount. A journal counts while any database is open.

**Cost.** Another program that reads such a file meanwhile gets `ENOLCK`.

**What was left.** If the very first read of a database fails, nothing has shown that it is one. Opening it then gives an I/O error, but `ATTACH` gives `SQLITE_CORRUPT`.
So does any read of a connection that takes no locks. Only a guess from the size of a read could tell, and that would change other programs' errors. [That has since been mended](sqlite-attach-calls-an-unread-database-corrupt.md).

**Test.** `sqlite-calls-an-unreadable-database-corrupt`.

**Attacked.** With the keys refused, a query gave an I/O error with `mode=ro`, in WAL mode, and after another connection had come and gone. With `immutable=1` it gave `SQLITE_CORRUPT`.
