# A short cut takes memory for each pair of an open file and a new link

**Found by** a tester of stalls, attacking [an earlier fix](two-stalls-fsync-skips-a-rename-above.md).

**How it showed.** While the store refused writes, a mount looked at 4,000 links that another had just made, and opened 4,000 files. It was cut off for 5 s, and its daemon grew to 1.2 GiB. With 1,500 of each it took 216 MiB, and with 3,000 it took 719.

**Cause.** `Registry::doubt` (`mount/in_use.rs`) gives each open inode its own copy of every followed path's key and value, with the mount's state locked. This came with that fix.

**Fix.** A suspension keeps one list of the paths that it drops, which all the open inodes share. The list goes once its doubts are dismissed, or those inodes are closed.

**Cost.** None.

**Test.** `cut-multiplies-open-files-by-new-links`. If the files are opened before the links are made, it holds.

**Attacked.** Only as [the other fix to this list](lost-link-fails-an-older-descriptor-for-good.md) was: one descriptor's fsync or close does not dismiss a doubt that another needs.
