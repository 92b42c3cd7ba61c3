# An unmount overlooked a container's path descriptor

**Found by** a comparison of [the documents with the code](../where-the-documents-disagreed.md).

**How it showed.** `tarn umount` ended a mount of which a program in another mount namespace held an `O_PATH` descriptor.

**Cause.** The daemon never hears of such an open, and the command looked only at working directories and roots.

**Fix.** It also looks for `O_PATH` descriptors in the other mounts of the volume that a process's own table lists. That leaves out the daemon's, which are in copies that are attached nowhere, without naming any process.

**Cost.** It reads one table for each namespace, and the descriptors of those processes that can see another mount of the volume.

**Test.** `umount-overlooks-a-containers-path-descriptor`.
