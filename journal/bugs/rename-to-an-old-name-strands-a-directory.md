# A rename to a moved directory's old name left its lock behind

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 058ba1fc.

**How it showed.** One mount ran `mv build old`, and another then `mv new build`. On that second mount, a process inside the old directory was told that its path was deleted,
and a second process could take a `flock` that the first held.

**Cause.** A rename [retires the node that it replaces](removal-kills-a-directory-that-was-moved-away.md), if that directory is still alive. It went by where the node had last been shown.
But the rename's own lookup had found nothing there, so the kernel replaced nothing, and the node could have followed its directory.

**Fix.** A lookup that finds no directory at a name notes that on the node which was there, until that is shown again. Only a node without that note is retired.

**Cost.** One look into the table of directories for each lookup that finds none.

**Test.** `rename-to-an-old-name-strands-a-directory`.

**Attacked.** The old name was given to a file, a link or a new directory by either mount, and was then removed or replaced; or the directory was moved back. In all ten orders nothing went wrong with its lock, its path or making names in it.
