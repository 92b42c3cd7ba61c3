# The close of one of io_uring's direct descriptors saves nothing (open)

**Found by** a tester of the clients and connectors.

**How it showed.** A program opened, wrote and closed a file through a direct descriptor, and every call succeeded. Another mount then saw the old size, and a crash lost the bytes.

**Cause.** The kernel only drops its reference to the file, and so sends no FLUSH. The commit is left to the RELEASE, for which nobody waits.

**Fix, in part.** The writes of a handle that io_uring has opened are [announced as a late commit](last-unmapping-commits-late.md). So other mounts see them, and a later close or fsync on the same mount saves them.

**Why the close cannot be made durable.** For a direct descriptor, `io_close` calls `io_fixed_fd_remove`, which empties the slot and drops its reference. It never calls `filp_close`, the way to `fuse_flush`. The last reference leads to
`fuse_file_release`, which sends RELEASE in the background unless the filesystem is virtio-fs (or, in older kernels, `fuseblk`). So no request holds the close up. The last one that the program waits for is a WRITE like any other,
and to commit at each of those would publish every rewrite half done.

**Also open.** A daemon that cannot inspect the open announces nothing, nor does any for an ordinary descriptor that was registered and closed. It would have to announce every file that is written, at a round trip and a message to each mount apiece.

**Tried.** Announcing every writable open that cannot be inspected [brought worse bugs](unseen-direct-close-is-overtaken.md).

**Cost.** As for an unmapping, for each commit of a file that io_uring has opened for writing.

**Test.** `io-uring-direct-close-is-overtaken` holds. `io-uring-direct-close-saves-nothing` and `unseen-direct-close-is-overtaken` are expected to fail.

**Attacked.** `io-uring-direct-close-is-overtaken` fails on 0c457dc2, and holds now. Its waits are [those of an unmapping](last-unmapping-commits-late.md), which were attacked in its place.

**Since then** the mechanism [has been replaced](../changes-that-no-close-follows.md).
