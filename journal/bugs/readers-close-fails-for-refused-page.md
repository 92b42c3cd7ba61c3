# A reader's `read` or `close` failed for another program's lost stores

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 5826feac.

**How it showed.** A program stored to a mapping beyond the quota. The next `read` or `close` of that file on that mount failed with `EIO`, even through a read-only descriptor.

**Cause.** The daemon recorded the loss, but also failed the kernel's write-back. The kernel keeps that error with the inode, and gives it to whoever comes first.

**Fix.** Once the loss is [on record](fsync-hides-dropped-mapping-stores.md), the write-back is answered as done. The kernel drops the stores either way, and the record fails the writer's close, `msync` and fsync.

**Cost.** `sync_file_range` and `syncfs`, which never reach the daemon and make nothing durable, no longer report the error. A writable descriptor that has only read still fails its close
(`unused-writable-close-fails-for-refused-page`, open): the kernel announces no `mmap`, and sends every mapping's pages through one handle, so sparing it could spare a writer.

**Test.** `readers-close-fails-for-refused-page`.

**Attacked.** Over the quota, `msync`, `fsync`, `fdatasync` and `close` all failed, also after a reader's fsync, a second writer's `msync` or close, or `sync_file_range`. So did `msync`
after the close, a new descriptor's fsync, and batches. On a lapsed and on a rejoined mount `msync`, `fsync` and `close` failed, for stores from before and after the stall.
