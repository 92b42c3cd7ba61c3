# A lost link fails every fsync of a file that had long been open

**Found by** a tester of stalls, attacking [an earlier fix](two-stalls-fsync-skips-a-rename-above.md).

**How it showed.** A mount had a database open. It looked at an unrelated link that another had just made, and a program read the database. The link's maker died while this mount stalled. The old descriptor's next fsync waited 30 s and gave `EIO`, and so did the one after.

**Cause.** `last_openings` (`mount/in_use.rs`) is kept for the inode, and outlasts the descriptor that set it. The doubt then falls on descriptors that were opened before the link existed, and is never dismissed. This came with that fix, which meant to spare them.

**Fix.** Each opening has a number. A doubt about a path concerns only the openings that came after its batch, unless an unsaved change has named the inode (`DroppedPaths` in `mount/doubts.rs`).

**Cost.** None.

**Test.** `lost-link-fails-an-older-descriptor-for-good`. If nobody opens the file again in that moment, it holds.

**Attacked.** With an older and a newer descriptor of one file. The older one's fsync succeeds, and the newer one's still fails after that, after the older is closed, after a second stall, and with two links. If the maker comes back, both succeed.
