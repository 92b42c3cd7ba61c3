# Calls that could not be inspected failed where nothing was in doubt

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in fb9a38bd.

**How it showed.** Under a daemon in another pid namespace, a program that made a file, lengthened it and truncated it again got `EINTR`, with no other
mount about. Under a root daemon without `CAP_SYS_PTRACE`, a write at a file's old end got `EINTR` or `EIO` although the program had seen it grow.

**Cause.** The reply that made the file counted as on its way until its thread asked again, which an anonymous one never does. So no
former size was ever forgotten. And the daemon assumed that root can inspect everybody, and so did not outlast appends for such a writer.

**Fix.** A program's request that names an inode shows that the reply which made it has been taken. A file has an unseen writer if the
call that opened it, or a write at its end, could not in fact be read.

**Cost.** A look in `/proc` for each open for writing.

**Test.** `unseen-truncation-is-refused`.

**Attacked.** Somebody who did not write the fix mixed truncations, writes, `fallocate` and `fsync` at random as a user, on files that were made by
`open` or `mknod`, linked, or open for appending, under both kinds of daemon. No call failed.
