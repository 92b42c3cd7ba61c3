# Many readers exhausted a daemon's memory

**Found by** a tester of limits.

**How it showed.** An ordinary user's small program makes the daemon take 2 GB, by reading 1 MiB from each of 9,000 threads while the store hiccups.

**Cause.** Every read began at once, and kept its decoded chunks until it had its last.

**Fix.** A read takes room for its bytes and its chunks before it fetches any (`fs/src/read/room.rs`). A mount has 384 MiB of that, of which one user may have 256.

**Cost.** One user has at most 85 to 128 reads of 1 MiB under way, or about 250 small ones of large files. The rest wait, even if their bytes are cached.

**That was not enough.** On two or three cores the daemon still reached 2 GiB, as an independent hunt through e47d27c6 found. A read gave its room back once it had its bytes, and kept those while it waited for a look at its caller, and then for a thread to send its reply.
So a `read` of over 16 KiB now also counts against 128 MiB for its user, until the kernel has the reply (`fuse/src/files/read/replies.rs`). The peak on three cores fell from over 2,048 MiB to 227. We did not measure which of the two waits held more.

**Test.** `many-readers-exhaust-memory`, and `waiting-reads-keep-little-in-memory`.
