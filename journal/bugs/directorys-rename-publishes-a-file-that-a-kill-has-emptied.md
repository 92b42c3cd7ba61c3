# A directory's rename published a file that a kill had emptied

**Found by** a tester.

**How it showed.** A script filled a new directory, swapped it for the old one, synced both and removed the old. A daemon with `--restart` was killed meanwhile. The script exited with 0, and the only copy left was empty.

**Cause.** A rename consulted [the record of losses](../no-success-on-a-loss.md) only if it moved a regular file.

**Fix.** A directory's rename or exchange climbs from each incomplete file to the root, and gives `EIO` if it meets the directory. The climb has transactions of its own, since a long one would start again at every miss. The rename's transaction checks that the record is still the same.

**What is left.** From reading the code: a directory's rename does not commit the files beneath it, so it knows nothing of writes that are thrown away after it.

**Cost.** None without a loss. After one, each rename of a directory reads the attributes of every inode with an unreported loss, and of those files' ancestors. That was not measured.

**Tests.** `directorys-rename-publishes-a-file-that-a-kill-has-emptied` and a second that is now `lost-write-holds-back-no-directory`.

**Since withdrawn**, with its test, when [marks](../marks-of-unsaved-writes.md) replaced the register.
