# Three ways in which one mount overwrote another's confirmed bytes

All three were documented limits. Each now has a test that failed before its fix.

## SQLite in WAL mode

Three mounts that insert at once left a corrupt index in the first run of the test. Connections coordinate through a shared
mapping of `NAME-shm`, and FUSE never reports a mapping.

| Option | Verdict |
| --- | --- |
| Allow a file to be mapped for writing on one mount at a time | A page fault looks like any other read, and programs that lock, store and `msync` work today. |
| Refuse to open a `-shm` file on a second mount | An immediate error, where SQLite would have waited. |
| **Locks on a `-shm` file exclude every other mount** | Chosen. Each connection holds such a lock throughout, and SQLite retries for ten seconds. |

Two details came from reading SQLite's order of calls. It gives that lock up *before* it closes its log, which it need not
have synced, so the unlock commits the log and the database first. And `F_GETLK` reports another mount's lock as exclusive:
told that it was shared, SQLite would trust the mapping's contents even if the holder died a moment later.

## A truncation that is committed late

`O_TRUNC` is part of the next commit, so that a rewritten file is never seen empty. It therefore cut off whatever another mount
had appended and closed since the call.

Committing truncations at once would give up that property. Failing the commit would lose the truncating program's output, and
shells ignore an error from `close`. So the commit keeps the appended bytes. It must not keep the tail of another mount's
*rewrite*, which would mix two files, and nothing stored said which of the two had happened. A file's version is an opaque random
number, so an append now keeps its upper half. The stored format did not change. That covered too little, and has become
[one rule for every staged change](bugs/truncation-erases-later-writes.md).

## `RWF_APPEND`

The kernel sends it as a plain write at the size that it last knew (`fuse_write_flags` passes on only the two flags for syncing).
Treating every write at the end as an append would break two mounts that write one file from the start. So the daemon reads the
caller's system call from `/proc`, when a write lands where the kernel has the end and does not continue a plain one. That is once for each
file that is written in sequence.

At first only the descriptor's own close or fsync ended such a sequence. A review found that an unlock or another descriptor's fsync
commits the plain write too, and that the appends which followed then overwrote another mount's. Any commit now ends the sequence.

## Not fixed: zeros from `sendfile`

`filemap_splice_read` takes its pages and reads the size afterwards. A caller that is held up between the two keeps the old last page,
whatever we drop, and sends its padding as far as the new size. Only filling that page in place before the size rises would help, and
`fuse_notify_store` raises the size first. The request that fills the page cannot be told from a mapping's, so it cannot be refused either.
