# The bulk stat answered for names that a mount hides

**Found by** the first hunt, at ae38934.

**How it showed.** A container had a workspace with a mask mounted over a file or a directory. With the `ioctl` behind
[`tarn fsmonitor`](../fsmonitor.md), any user in it could still learn which names lay under the mask, and their sizes and times.

**Cause.** The daemon walks the paths itself, and knew nothing of the caller's mounts. Only the hook left such paths out.

**Fix.** The daemon reads the caller's table of mounts at each request, and treats whatever has a mount on it as absent
(`fuse/src/bulk_stat/covered.rs`). A caller can choose a root from which that table shows less. So it is told nothing unless the table
shows a mount of the volume that holds the directory, which comes with all its masks, and that no other mount covers.

**Cost.** One read of the table for every 128 paths. A caller that the daemon cannot see, because the daemon is in a container and the
caller is not, is told nothing. Git then looks at each file, as it does without the hook.

**Test.** `bulk-stat-sees-under-mounts`.

**Attacked.** Renaming a directory above the mask [got past it](bulk-stat-sees-under-a-moving-mount.md).
