# An export without inodes keeps no files

**Found by** a tester of the last leads, at 5a015242.

**How it showed.** A volume had 60 files in three directories, and the target had 40 inodes. The export kept no file, listed each as left out, mostly with `No such file or directory`, and ended with "The rest is there" and status 1.

**Cause.** Files are all made before any directory (`Staging::publish`). They take every inode, so no directory can be made, and they are then removed for want of a parent.

**Fix.** The directories are made before any file.

**Test.** `export-without-inodes-keeps-no-files`. With enough inodes every file is there.
