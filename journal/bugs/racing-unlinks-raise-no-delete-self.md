# A watch missed `DELETE_SELF` when two mounts removed a file's last two names

**Found by** a tester of the fix for [`link-fails-as-an-unlink-returns`](link-fails-as-an-unlink-returns.md).

**How it showed.** With the watching mount's `unlink` short of processor time, about one file in 200 raised no `DELETE_SELF`, even seconds later. It is the same on 0c457dc2. None did when the two calls took turns.

**Cause.** In all 11 losses that we traced, the other mount's removal came first, and the watching mount's returned 20 to 280 ms later. The rest is by reading. That kernel looked its name up while there were two, and so counts one as left.
The replay of the other removal finds the file alive (`is_dead` in `replay/follow.rs`), and a mount's own changes are not replayed.

**Fix.** If a watched file has lost a name on another mount, and a removal on this one then leaves it with none, that removal is replayed on the inode alone (`finish_deletions`).
If the kernel has raised `DELETE_SELF` itself, the watch has ended and gets nothing more.

**Cost.** One `stat` and one replayed call for each such file. A watch that needs the replay gets a second `ATTRIB`.

**What is left.** By reading: a file whose watch the daemon had yet to find is left to the kernel, and can still miss the event after this race.

**Test.** `racing-unlinks-raise-no-delete-self`. It is a race: without the fix, 4 of 355 files raised nothing.

**Attacked.** The case fails on 3f2acc65. No event came too early, with a third name, an open file or an `O_PATH` descriptor. The fix also mends a loss that took no race: the two removals a second apart, with no watch on the directory.
What it left [took no race either](cached-name-keeps-delete-self-back.md), and nor did [an older loss for an open file](open-file-raises-no-delete-self.md). Both have been fixed.
