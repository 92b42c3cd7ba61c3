# An LMDB reader on a read-only mount dies between transactions

**Found by** the developer of [the fix](lmdb-on-a-read-only-mount-reads-mixed-transactions.md) that caused it.

**How it showed.** A reader on a mount with `--read-only` had ended its transaction. Another mount opened the database and committed, and the reader's next transaction got `SIGBUS`.

**Cause.** That reader takes no lock, so nothing refused the writer. Its mount could only refuse it the changed pages.

**Fix.** The reader's mount posts a *sign* on the data file: a shared lock on a byte that no program can lock (`fs/src/locks/signs.rs`). A writer's first read of the header gives `EBUSY` while there is one, and so does its `mdb_env_open`.
Readers on any number of read-only mounts still share a database.

| Option | Why not |
| --- | --- |
| Give the new pages to a reader that faults on a header page first, as a new transaction does | Another of its threads may be in an older transaction, and would get mixed answers. |
| Give them for one more commit, which LMDB keeps off a reader's pages | It puts the death off by one commit. |
| An ordinary lock in the reader's name | A pause of 30 s would lapse its mount, and kill a reader whose database nobody writes. |

**What we got wrong.** The sign is no stake, but it counted as a change. So a mount that was paused for 38 s just after a reader had begun still lapsed, and refused all locks afterwards.
A sign now gives no write lease. At first it still did until it was stored, which [a tester found](pause-lapses-a-read-only-mount-of-lmdb-readers.md).

**What is left.** Read-only keys can post no sign, a daemon of f13bc70f ignores it, and a stall of 30 s ends it. The reader then gets `SIGBUS` after a commit, and never a mixed answer.

**Cost.** Two changes for each reader, and a look at the data file's locks for each writer. A vanished machine's readers keep writers out for 30 s. None of this was timed.

**Tests.** `lmdb-reader-on-a-read-only-mount-dies-between-transactions` and `lmdb-readers-on-read-only-mounts-keep-writers-out`. `lmdb-reader-with-read-only-keys-dies-between-transactions` is expected to fail.
`lmdb-on-a-read-only-mount-mixes-in-a-later-writer` required that the writer be let in, so its reader now has read-only keys.

**Replaced** by [a refusal](../read-only-keys.md).
