# Root was refused on a descriptor whose mount had not been told of a `chown`

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in a43ff654.

**How it showed.** Under a daemon in a container, root's `fchmod`, `fchown` or `futimens` gave `ESTALE` once, at any time after another mount's `chown`. That took
a FIFO, or a mount that was out of touch during the `chown`. Under any daemon, the kernel could then refuse the new owner.

**Cause.** Root is [no longer taken on trust](unseen-root-is-taken-to-have-capabilities.md), since a `chown` refreshes every kernel that has the inode open. But the kernel
opens a FIFO without a request, and a mount that comes back was only told that any file's bytes may have changed.

**Fix.** Every FIFO that the kernel has counts as open. A mount that joins a steward compares the owner of each open file and directory with the kernel's, and imposes
those that differ (`fuse/src/adapter/alerts.rs`).

**Cost.** At each join, a shared lease on every open inode. Those that are open for reading needed one already.

**What is left.** A call that is made before the mount is back has been checked by the old owner, and so has the first on a FIFO after such a stall. They still get `ESTALE` once.

**Test.** `unseen-root-refused-after-a-missed-chown`.

**Attacked.** A `chown` woke no reader that was waiting to open the FIFO, and changed no time. One of 300 FIFOs took under 5 s. After a pause in which 2,000 open files were given away, the mount wrote
again within 5 s, and `fchmod` worked on each. That daemon could see its callers.
