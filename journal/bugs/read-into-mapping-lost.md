# A `read` into a mapping never reached the mapped file

**Found by** the first hunt, at ae38934.

**How it showed.** A `read` whose buffer was a shared mapping of a file on the mount returned its full count, and `fsync` succeeded, but
that file had zeros. A second `mmap` of it during the read was enough.

**Cause.** Every read is direct, so the kernel pins the buffer's pages while it waits. It drops a file's pages at each `mmap` of a direct
handle, pinned or not, and then copies the reply into pages that belong to no file.

**Fix.** While any file may be mapped for writing, the daemon looks the reader's buffer up in `/proc`. Bytes that go to a mapping of this
mount are staged as stores, between two drops of their pages (`adapter/mapped_buffers.rs`).

That cannot reach a read that this daemon does not serve or cannot inspect: from another mount, with `O_DIRECT` from a disk, through
io_uring, or from another pid namespace. The kernel drops the pages by itself, and its last write-back comes before the bytes do, so the
daemon never sees them. [Another entry](direct-read-into-mapping-lost.md) is about those.

**Cost.** While a file may be mapped for writing, each thread's first read after a page of it was read costs a look at its mappings. So does
every read by a process that has such a mapping: 0.7 ms in place of 0.03, in a debug build on a busy machine. SQLite's shared memory is
exempt, by its name.

**Test.** `read-into-mapping-lost`.

**Attacked.** With random reads into mappings beside stores and drops of their pages, which held, and with [a reused thread
id](reused-thread-id-loses-read-into-mapping.md), which did not and is fixed.
