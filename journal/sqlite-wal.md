# How does SQLite's WAL mode cross machines?

**Decision.** It does not. One mount at a time may use such a database, as in release 0.2.0, and a connection on another fails with "locking protocol".
The design below was built, and then [taken out again](#why-it-was-taken-out). Commit 65a689fc has its code, its model and its cases.

In it, each mount has its own copy of the index, the `-shm` file. One mount at a time, the *editor*, may change it, and publishes its changes when another takes a lock.

## Why it was taken out

It had [a wrong answer](bugs/wal-second-connection-misses-a-commit-in-an-outage.md) that nobody could end. A commit returns even if its daemon dies between the log's sync and the unlock.
A connection that shares its process's read lock makes no system call, so no daemon is asked, and it misses that commit until the dead mount has been dropped.

An independent tester then found more, most of them losses. With locks of open file descriptions, the last close or exclusive mode lost synced commits. The editor stored the log before a checkpointed database.
A reader that could not write saw half a commit, with no fault. A query hung on a full volume. And a mount of 0.2.0 beside it lost its synced commits.

| Option | What decided it |
| --- | --- |
| Publish before the log's `fsync` returns | SQLite stores the header only after that sync, so there is nothing to publish yet. |
| Refuse a writer while another mount has a transaction open, and a reader beside another mount's writer | It would be sure, by reasoning. But it is a new protocol, in which one open cursor stops every other machine, and a rollback journal gives that already. |
| Keep the editor, and refuse the second mount | A lone mount would keep its quick opens, 127 a second against 3.3. But the editor's entry is stored, and 0.2.0 takes it for a lock, so it needs level 3. Level 2 would need the old code beside it, and an heir of 0.2.0 would have to change over under open connections. It also gave up a promise, that the close of `-shm` and `-wal` is durable. |
| **Go back to the rule of 0.2.0** | Chosen. Both releases then treat the file alike, on one volume and across an upgrade, and about 2,500 lines go. |

The cost is [the gains below](#speed), and that tools which choose WAL mode by themselves still fail on a second mount. This is a refusal, and no fix.

The transfers between accounts are kept as a test, with mounts that take turns. CI then found balances that disagreed in a fork. With `synchronous = off`, three of four runs of up to 25 forks showed that, and with `normal` or `full` none of 100 forks did.
A fork has what was durable, as a disk has after a loss of power, and SQLite promises nothing then without its syncs. So that test now has no such connection while it forks.

## The problem

Tools choose WAL mode by themselves. A mount with any connection, even an idle one, used to shut all others out, so Nx failed a build after 62 s, Codex CLI did not start, and Deno took 30 s.
And on a lone mount, opening a database, reading a row and closing it waited for seven PUTs in a row.

## What SQLite does

These facts are from `wal.c` and `os_unix.c` of version 3.56, and the tests run 3.40.

- It stores to the index only under an exclusive lock on one of the bytes 120 to 128. A reader looks at the header with no lock, takes a shared lock, and looks again. So a stale copy costs only a retry, if each lock refreshes it.
- **The last connection is the exception.** It locks the database exclusively, checkpoints by the index without locking that, and removes the log. So does `locking_mode=EXCLUSIVE`, if it is set late.
- **Connections in one process share a shared lock, and the second makes no system call.** So a lock cannot be all that refreshes a mount. A commit must be pushed to the mounts that hold read locks.
- A checkpoint reads the readers' marks with no lock, and passes over any that look high enough.
- A reader that cannot set a mark uses an older one. That only holds checkpoints back.
- A writer that finds another header than its own takes the frames after that for its own, and overwrites them in place. So a header must never be zeroed under a writer.

## The options

Only the last was built. The others were given up by reasoning, so they have no numbers.

| Option | Why not |
| --- | --- |
| One mount has the database for each transaction, readers' too | An open cursor on one machine would stop every other, which is what WAL mode is chosen to avoid. |
| Never share the index, and zero the header at each change of mount | Each change would read the whole log. And a recovery forgets how much has been checkpointed, so writers that alternate would never start the log again. |
| Treat the index as any mapped file, which each unlock commits | Any close commits whatever pages have come back, such as a header without its tables. Two mounts could each store to the first page, so a checkpoint could miss a new mark. The model shows that one. And a lone mount would pay at each query. |
| Rebuild the tables in the daemon from the log's frames | It would repeat SQLite's hash tables in our code. |
| **An editor, whose stores stay in its memory** | Built. |

**Where the editor is named.** A key of its own would have needed a second lease for each lock, and a place in `diff`, `fsck` and compaction. As an entry among the locks it changes in the same transaction as they do, so no unlock can forget to say that the editor is ahead.
It had only to outlast its writer, which took one line in compaction.

**How the editor is asked.** A mount that is about to refuse a lock already asks the holder to finish its releases. An editor that is ahead has just put a release off, so the same question serves.

**Where a writer waits.** My first design had it wait in the daemon. But it holds a read lock meanwhile, so under steady contention no checkpoint would ever have ended the log, and it would have woken to a stale snapshot.
So a writer that meets another gets "busy" at once, as on a disk, and its mount keeps a place in a queue. The price is SQLite's own sleep, of up to 100 ms, at each change of mount.

**A lone mount publishes nothing**, even when idle. A newcomer beside a stalled one therefore waits for 30 s, where it used to fail.

## Speed

On one mount, in three alternating runs of `tarn-bench micro sqlite-alone` on 32 idle cores. [The benchmarks](figures-before-0.2.0.md#sqlite-in-wal-mode) have several mounts too.

| Each second: median (range) | e47d27c6 | With an editor |
| --- | --- | --- |
| Queries | 7,154 (6,264 to 7,242) | 11,200 (10,874 to 11,336) |
| Opens, each with a query and a close | 3.3 (3.1 to 3.4) | 127 (122 to 133) |
| Unsynced commits | 1,378 (1,308 to 1,434) | 1,861 (1,861 to 1,878) |
| Synced commits | 32.8 (32.1 to 33.2) | 32.9 (32.1 to 33.0) |

- The opens gain because they wait for no PUT. The other gains include the same day's cheaper requests, and were not measured apart. This change's share is that a lock on an index no longer looks at its caller in `/proc`.
  Roughly, on a busy machine, a query took 50 to 64 µs of the daemon's time against 87 to 135, while a plain lock and unlock cost the same in both builds.
- Making sure that a writer is alive costs its readers a round trip for each query. Beside a writer that never pauses they make 332 a second. One rough run before that made 1,537.
- Three readers make fewer queries than one, since each lock moves the lease on the file's locks. Shared locks that need no exclusive lease would mend that, and were not tried.
- Three writers make 13 commits a second where one makes 33. A trace shows about one PUT for each commit, and SQLite's sleep between turns. Turns of several transactions were not tried.
- mypy, Nx, Codex CLI and Deno were not run again.

## Wrong guesses

- I took `store_changes` for a wait until the log is durable. In a run it waits for nothing, so the editor waits for the two files themselves.
- The last connection gives its lock up in two calls. I excused only the first from the wait for the store, and the reader still waited for one PUT.
- Telling the other kernels of a commit waited until that was durable, which added a PUT to each transaction, until the editor announced it early.
- I wrote code to live beside the last release's daemons, and then deleted it, since no volume can have both.
- An index remembered its log for as long as any program had it open. If the database was made afresh meanwhile, the editor committed the old log, and another mount got a short read (`wal-index-outlasts-its-database`).
- SQLite as root sets the owner of the log at each open. The editor, and the log's close, waited until its last change of any kind was durable, so a reader could wait for a PUT of its own.
  My test held only the reader's PUTs, and the other mount stored the change for it, except on a crowded machine. Both now wait only for bytes, and the test holds every mount's PUTs.
- An independent tester found that a reader which may not write gave up beside a healthy lone writer. It finds no header, and if it can then share the writers' lock, SQLite 3.40 does not look again.
  That lock is now refused if a header has been published meanwhile (`wal-read-only-reader-joins-a-lone-writer`).
- **The same tester found a wrong answer.** I took a commit's return to follow its unlock. But SQLite ignores an unlock that fails, so a synced commit returned though its daemon had died, and readers went by the old index until that mount was dropped.
  My model lost a mount in one step, and my audits counted no commit that returned after its kill. A reader beside a writer now waits for a new edition, which a living editor makes at once without publishing (`wal-reader-misses-a-synced-commit`).
  To ask only whether the steward takes the editor for alive would have left the moments before it has noticed.

## How it was checked

- `tools/model/tests/wal_index.rs` has about 5 million states in three scenes, and goes wrong without any one of nine rules. It has no hash tables, and no connections that share a process.
- The simulator has no kernel, so it checks only the editor's entry: through kills, lapses, pauses, cuts and unmounts, the next editor is told just when the last was lost.
- `wal-transfers-*` make transfers from a plain, a cached and a restarting mount, in runs and outside, through checkpoints, kills, pauses, cuts, upgrades, a full quota and forks.
- **Sabotage.** With `note_sound` in place of `zero_header` after a lost editor, `wal-transfers-survive-lost-mounts` failed for each of seeds 1 to 4, twice for missing transfers and twice for a damaged database.
  `wal-index-of-a-lost-mount-is-rebuilt` failed too.
