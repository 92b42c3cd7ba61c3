# A create in a moved directory stalled behind a rename

**Found by** a tester, in [the hunt through the fixes](../hunt-through-the-fixes.md), and first recorded in f15676eb.

**How it showed.** A program made and removed files in a watched directory, while another mount moved that directory to new parents and renamed files into it.
A call then took 5 to 15 s, and sometimes failed with `ESTALE`. That began when nodes were made to follow their directories.

**Cause.** A call that changes a directory checks its permissions again once it has that directory's lock. The daemon held that GETATTR back until the node was in its new parent,
which takes the mount's lock on renames. A rename had that lock, and was waiting for the directory's. Here it was the daemon's own, which raises inotify events.

**Fix.** The wait is there only for the sake of `..`, which no call follows once it has walked its path. So such a check gets one attempt at the move, and is then answered.
The thread's stack in the kernel tells it from a check during the walk.

**Cost.** None.

**What is left.** A daemon without root cannot read that stack.

**Test.** `moved-directory-stalls-a-create-behind-a-rename`.

**Attacked.** `bind` and `setxattr` check a directory under its lock too, and were left out. They stalled it for 10 s and failed with `ESTALE`. They are now answered in the same way
(`bind-beside-a-rename-in-a-moved-directory-stalls`). With the stack hidden from the daemon, they still do.
That fix was tried with some 5,000 calls of `bind`, `mkdir`, `link`, `symlink`, `rename` and `open`, half of them through `..`, during 115 moves. None failed, took 2 s or landed in an old parent.
