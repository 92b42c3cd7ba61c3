# Many writers exhausted a daemon's memory

**Found by** a tester of limits.

**How it showed.** An ordinary user's program of a few megabytes makes the daemon take 5 GB, by writing 1 MiB from each of 3,000 threads.

**Cause.** A write that had to wait kept its bytes, which nothing counted. And all the writes that had been admitted were staged, however full the memory was by then.

**Fix.** Beyond 64 MiB, waiting writes keep their bytes in the scratch file, and fetch them only after their last wait (`fs/src/write/payload.rs`). So do packs beyond the bound on those that wait for their upload. The file now uses its gaps again, since it need never be empty.
Reading no more requests would deadlock, since the kernel's one queue also has those that the writes wait for. So could a semaphore at the door, which would hold up the next piece of a call whose end others wait for.

**Cost.** Such bytes go through the cache's disk once or twice. A mount whose cache disk is full or missing still keeps them in memory.

**Test.** `many-writers-exhaust-memory`, and `waiting-writes-keep-little-in-memory`.
