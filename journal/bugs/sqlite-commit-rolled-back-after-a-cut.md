# A commit that SQLite had confirmed was rolled back

**Found by** the first hunt, at ae38934.

**How it showed.** SQLite committed a row and exited with 0. Its mount was cut off or killed within a second, another mount read the
database, and the row was gone.

**Cause.** SQLite commits by removing its journal, and then unlocks. The removal could wait 0.6 s to be stored, and the unlock did not wait
for it. The next reader found the journal, took it for a crashed writer's, and rolled back.

**Fix.** An exclusive lock ends only once its mount's changes are stored (`FileLocks::prepare_to_give_up`). That covers an unlock, a
downgrade, a close and a release. No program waits for a release, so each close of a descriptor that holds an exclusive `flock` or
open-file-description lock waits in its place. The wait comes before the unlock: afterwards, the next holder could act on what is then lost.
With `journal_mode=TRUNCATE` and `synchronous=NORMAL`, SQLite commits by a truncation that it neither syncs nor closes in time. So the
downgrade that ends its transaction first commits the open journals (`Sqlite::commit_journals`).

**Cost.** One PUT for each exclusive lock that ends while its mount has unsaved changes, during which the lock is still held. A contended
lock under which something is written now changes hands at the pace of the store. Locking with nothing to save costs what it did.

**Test.** `sqlite-commit-rolled-back-after-a-cut`, `every-end-of-a-lock-stores-its-work`, `sqlite-journal-modes-keep-their-commits`,
and the simulator's judge of sharing.

**Attacked.** SQLite in three journal modes, with `synchronous` off, normal and full, ending its lock by a commit, a close or an exit, and its mount then killed.
All 27 kept their rows.
