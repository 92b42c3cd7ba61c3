# A SQLite program that was killed left half a transaction

**Found by** a tester, in [the hunt through the fixes](../hunt-through-the-fixes.md), and first recorded in e3787521.

**How it showed.** A program with `synchronous=OFF` was killed in a large transaction, with no fault in Tarn. A reader on another mount saw half of that transaction.
In WAL mode with `locking_mode=EXCLUSIVE`, it missed transactions that had been committed, and so it would with `synchronous=NORMAL`. On a local disk both survive a program's crash.

**Cause.** The kernel closes a dead program's descriptors in order. The database comes first, and its close committed its pages and ended its locks. The journal was
still staged, so the next holder found nothing to roll back. Journals were [committed first](sqlite-commit-rolled-back-after-a-cut.md) only at the downgrade with which SQLite itself ends a transaction.

**Fix.** They are committed before any end of a writer's lock on a database, by a downgrade, an unlock or a close, and so are write-ahead logs (`Sqlite::commit_journals`).
That includes the reserved lock of a transaction that never wrote to the database, whose journal could otherwise land on the next holder's.

**Cost.** None.

**Test.** `killed-sqlite-leaves-half-a-transaction`.

**Attacked.** Other databases' logs [failed transactions and were published early](lost-log-fails-other-databases.md), so now only the database's own are committed. On three mounts, 732 programs were killed
amid 1,615 commits in WAL mode with `synchronous=NORMAL`, and none of those was lost.
With pauses as well, three consecutive ones were lost on a mount that had lapsed. That setting does not sync a commit, so a lapse is to it what a power cut is to a disk.
