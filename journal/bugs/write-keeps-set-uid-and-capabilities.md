# A write left a program its privileges

**Found by** the first hunt, at ae38934.

**How it showed.** A user's bytes ended up in a set-user-id program of root's, or in one with capabilities. `tarn export` by root made it a real one.

**Cause.** A write cleared the set-id bits only if the kernel had been told of them, and the capabilities only at a descriptor's first
write. Nothing cleared what another mount set between the write and its commit, for bytes that it could not see.

**Fix.** A write, a truncation or an `fallocate` notes with its staged bytes what it takes away, and the commit of those bytes takes it,
in the same transaction (`fs/src/privileges.rs`). Until then the writer's own mount shows the file without. Setting a set-id bit or
capabilities on that mount commits the staged bytes first, so `cp -p` keeps them. Looking at the inode at each write would have left the
gap before the commit, and made every write wait for a lease.

**Cost.** A commit reads one more key, which a descriptor's first write used to read. Other mounts see the capabilities go with the new
bytes, and no longer before them.

**Test.** `write-keeps-set-uid-and-capabilities` and `commit-keeps-set-uid-and-capabilities`.

**Attacked.** Writes, truncations and `fallocate`, also through io_uring and as 32-bit calls, were compared with a local disk after another mount had set
set-id bits. Only a hidden user 0 without capabilities kept a bit that grants anything, by `fallocate`. A group's member can lose a set-group-id bit that grants
nothing, where a local disk keeps it. `tar`, `cp -a` and `rsync` kept bits and capabilities.
