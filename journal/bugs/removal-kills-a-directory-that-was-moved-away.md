# A living directory looked empty on one mount, for good

**Found by** a tester, in [the hunt through the fixes](../hunt-through-the-fixes.md), and first recorded in fbc5ca5d.

**How it showed.** On one mount a directory listed nothing, and making a name in it gave `ENOENT`, while the other mounts saw its files. That followed either of two races:

- This mount removed a name, or renamed over it, just after another had moved the directory away from it. That did no such harm before nodes followed their directories.
- This mount renamed the directory to a name whose removal by another mount was being replayed for an inotify watch.

**Cause.** After an `rmdir`, or a `rename` over a directory, the kernel marks the inode that it had at that name as dead (`vfs_rmdir`, `vfs_rename`), and nothing undoes that.
In the first race that node was then brought to the directory's new name. In the second, the rename carried a cached name to where the replay meant to show a phantom, after it had checked for one.

**Fix.** If the directory that the kernel had at a removed or replaced name is still alive, its node is retired, and the next lookup makes a new one. A program that is inside it on this mount
finds it removed, and must enter it again. And a replayed `rmdir` or `rename` is refused unless the kernel has looked up each of its names, which it does under the directory's lock. The watch then gets an `ATTRIB`.

**Cost.** None.

**What is left.** The node is missed if a third program looks the name up, and finds another directory there, between the kernel's lookup and its request. That was [seen and mended later](lookup-leaves-a-living-directory-dead.md).

**Test.** `removal-kills-a-directory-that-was-moved-away` and `replayed-removal-kills-a-live-directory`.

**Attacked.** Of 40 ways to reuse a moved directory's old name, 16 [retired a node that the kernel had not touched](rename-to-an-old-name-strands-a-directory.md), which is mended.
Another mount's 185 random `mkdir`, `rmdir` and `rename` calls raised all their events.
