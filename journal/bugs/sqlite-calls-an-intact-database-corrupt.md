# SQLite called an intact database corrupt

**Found by** a tester, in [the hunt through the fixes](../hunt-through-the-fixes.md), and first recorded in 9dd3a1b3.

**How it showed.** A transaction on a mount that lapsed gave `SQLITE_CORRUPT`, "database disk image is malformed". So did a query that was half-way through
when an outage of over 40 s began, or when its daemon got SIGTERM. Many programs answer that code by deleting the database and starting afresh, which succeeds once the store is back
or the mount has rejoined.

**Cause.** No wrong byte was read. The read failed with `EIO`, as it must under a lost lock or at its deadline, and SQLite's `unixRead` (os_unix.c) takes
`EIO`, `ERANGE` and `ENXIO` for a damaged disk.

**Fix.** Where a lapse, an outage or the daemon's stopping fails a `read` of one of SQLite's files, the error is `ENOLCK`, which SQLite reports as `SQLITE_IOERR_READ` (`Sqlite::read_error`).
Its files are the descriptors through which its shared range has been locked, and those whose names end in `-journal` or `-wal`. On a healthy mount,
bytes that are really damaged still give `EIO`.

**Cost.** Another program that reads a file with such a name gets `ENOLCK` too, where it got `EIO`.

**Test.** `sqlite-calls-an-intact-database-corrupt` and `sigterm-makes-sqlite-call-its-database-corrupt`.

**Attacked.** Reads that were throttled or cut short for 40 s, and new connections, integrity checks and rollbacks after a lapse and a rejoin, gave no word of corruption. [Refused keys and `ATTACH` did](sqlite-calls-an-unreadable-database-corrupt.md).
