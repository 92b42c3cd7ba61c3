# `link` failed beside the removal of another name

**Found by** a tester, in [the hunt through the fixes](../hunt-through-the-fixes.md), and first recorded in ae629f40.

**How it showed.** A file had two names. While one was being removed or replaced, a `link` to the other on the same mount gave `ENOENT`. That was always a race of microseconds.
It became one of a whole request to the store when the removal of a lock file, and some renames, began to wait for that.

**Cause.** A lookup or a `stat` gave the kernel the new count of links. When the removal returned, the kernel took one more off (`fuse_entry_unlinked`), and it refuses to link an inode that has none (`vfs_link`).

**Fix.** While a call is removing one of a file's several names, the kernel takes no lower count. A lookup, whose count no `stat` shows, includes the name that is going. A `stat` shows the true count,
and the kernel is told to discard that reply.

**Cost.** One more look at the name in each `unlink` and `rename`, under the lease that the kernel's own lookup has just taken.

**What was left** is the time between our reply and its caller's next run ([since mended](link-fails-as-an-unlink-returns.md)). Three processes that did nothing but link and unlink one file, on an overloaded machine,
failed in 0.4% of their links. The code before all these fixes failed in 1.6%. If one of them made a lock file, the figures were 0.2% and 0.6%, and 7% without this fix.
To keep the higher count for longer would make the kernel miss the removal of the last name, and raise no `DELETE_SELF`.

**Test.** `link-fails-beside-an-unlink` and `link-fails-beside-a-rename`.

**Attacked.** Two of three names were removed or replaced at once, on one mount or two, beside a loop of `stat`, and after renames that fail or do nothing. The counts were right, the file could be linked, and its last removal raised `DELETE_SELF`.
