# A new watch on a file lost its MOVE_SELF

**Found by** a tester of real programs.

**How it showed.** A watch that has just been added to a file never gets MOVE_SELF for another mount's rename, if the file's directory was watched already.

**Cause.** `catch_up` took a rename that had been raised in a watched directory to have told the inode too. But a phantom stands in for a file there.

**Fix.** It tells each newly watched file by itself.

**Cost.** None.

**Test.** `new-watch-on-a-file-loses-move-self`.
