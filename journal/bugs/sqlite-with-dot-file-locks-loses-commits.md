# SQLite with dot-file locks loses commits

**Found by** a tester of the clients and connectors.

**How it showed.** Two mounts took turns at inserting a row, with `vfs=unix-dotfile` and `synchronous=OFF`. Five of ten committed rows were gone, with no fault and no error, in every mode of rollback journal.

**Cause.** That lock is a directory, `NAME.lock`, and its removal commits nothing. So the database's writes stay staged until the connection is closed. The next holder reads the old bytes, and the later close replaces the earlier.

**Fix.** The removal of a directory `NAME.lock` first commits the database `NAME` beside it, and its journal or log.
If the commit fails and could yet succeed, the removal fails. The call then waits for the store, as the end of an exclusive lock does. It waits
after the removal and not before, or a crash could keep the lock for good.

**Cost.** One PUT for each such transaction, during which the parent directory is locked on that mount. The commit is made under that lock, and so cuts short a large `write`
that another thread is making to `NAME` at that moment. A directory of that name that is no lock commits `NAME` early.

**Test.** `sqlite-with-dot-file-locks-loses-commits` and `lock-directory-hands-its-file-over`.

**Attacked.** Six programs on three mounts, one of them unseen and one paused, kept all of 1,253 commits to four databases, one for each journal mode. Counters under lock directories stayed exact beside page faults, closes and renames,
and no call stalled. At first the rule held for any file and any caller, which brought two regressions: [a write that fails](unseen-write-after-a-lock-directory-fails.md), and [a stranger's commit](strangers-lock-directory-commits-a-private-file.md).
