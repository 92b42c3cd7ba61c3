# One `read` showed parts of two commits

**Found by** the first hunt, at ae38934.

**How it showed.** While another mount rewrote a file, a `read` of 8 MiB returned the start of one version and the end of the next. So did a `readv` of
1,000 small buffers, a `copy_file_range`, and a small `read` that met over 4,096 fragments.

**Cause.** The kernel sends a large call in pieces, a piece took a transaction for each page of fragments, and each saw the latest commit.

**Fix.** At the first of several pieces, the daemon notes where every byte of the call is (`read/layout.rs`). A later piece that finds another version of the
file is answered from that *layout*, since chunks never change. The thread's arguments show which piece is a call's first, so a new call never gets an old
layout (`read_calls.rs`). If a commit falls between two pages, they are all planned again in one transaction. Where the layout is missing, for lack of memory or
because a compaction has deleted its chunks, the piece [shows the latest commit](large-read-ends-short.md).

**Why no fix is possible for the rest.** `fuse_direct_io` takes no lock for a read, and marks no piece. If the thread cannot be inspected, one call of 2 MiB sends the same
requests as two of 1 MiB. The second of those must show a commit that had returned before it, and the one call must not. An io_uring entry
[cannot be trusted for a length](killed-aio-or-32-bit-write-is-torn.md). Reads through Linux's AIO and by 32-bit programs could be inspected, and are not yet.
The `IN_ACCESS` that ends each call would tell the two apart for a program with one thread. But it names no caller, and comes only when that caller next runs. So another thread's new call at the next
offset could be given the old layout, and miss a commit that had returned, which is worse.

**Cost.** A look in `/proc` for each read of 256 bytes or more that does not meet the end of its file. That took a cached read of 4 KiB from 14 to 24 µs, and one of 32 MiB from 39
to 50 ms, in a debug build against a release build. Layouts take up to 64 MiB for a mount.

**Test.** `large-read-mixes-two-commits`. `unseen-read-mixes-two-commits` shows what is left.

**Attacked.** Random mixes of large reads, vectors, copies, writes and mappings on two mounts gave no old or wrong byte. A call without room for its layout [ended short](large-read-ends-short.md).
