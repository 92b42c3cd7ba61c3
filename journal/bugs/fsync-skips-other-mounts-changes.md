# An fsync did not save what other mounts had done to its file

**Found by** the first hunt, at ae38934.

**How it showed.** One mount truncated a file, or renamed a name in a directory. Another then synced that file or directory, or closed a
writable descriptor of the file, and was told of success. The first mount crashed, and the change was undone.

**Cause.** A close or fsync waited for the last change that its own mount knew of. With nothing to commit it took no lease, and so never
received the other mount's batch.

**Fix.** An fsync, and the close of a descriptor that is open for writing, first take a shared lease on the inode, and on all the names of a
directory (`Handles::receive_changes`). The lease comes with the unsaved batches, for which the call then waits. A commit takes such a lease anyway.

**Cost.** A round trip to the steward if another mount holds those leases, and a PUT if it had unsaved changes. An fsync of a directory takes
the right to create names there from the other mounts, which must ask for it again. Such a close now needs a read lease, and so waits during an outage.

**Test.** `fsync-skips-other-mounts-changes`, `directory-fsync-skips-other-mounts-names`, and the simulator's judge of sharing.

**Attacked.** Another mount's chmod, chown, `setxattr`, link, `utimes` and rename, each followed by `fdatasync` or a writer's close, a chmod followed by `msync`, and four changes to a
directory followed by its `fdatasync`. Both mounts were then killed, and all 17 survived.
