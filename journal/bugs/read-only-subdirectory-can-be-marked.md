# A read-only subdirectory could be marked

**Found by** a tester of the clients.

**How it showed.** tarn rebuildable marks a directory that its caller has only as a read-only bind inside a writable one; others' closed files there are lost in a crash.

**Cause.** The request is a `setxattr` on the parent, so the kernel judged only the parent's mount.

**Fix.** The daemon refuses a name at or below which the caller has a mount, and any name if it cannot tell.

**Cost.** A directory cannot be marked from a chroot inside the volume.

**Test.** `read-only-subdirectory-can-be-marked`.
