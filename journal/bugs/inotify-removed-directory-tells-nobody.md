# A watched directory heard nothing of its removal, or of a new time

**Found by** the first hunt, at ae38934.

**How it showed.** After `rm -rf dist; mkdir dist` on another mount, a watcher of `dist` got no `DELETE_SELF`, and stayed on the dead
directory. Setting a directory's time raised no `ATTRIB`.

**Cause.** A removal was replayed only in watched parents. Setting a directory's time gives it a new version, which was taken for a write.

**Fix.** Each watched node of a dead directory is removed where the kernel has it, or else in a phantom directory, as when its
parent has gone too or its name has been taken again. Only a regular file's version counts as a write.

**Cost.** None.

**Test.** `inotify-removed-directory-tells-nobody`, and `a_directory_that_is_watched_by_itself_hears_of_its_removal` in `watchers/events.rs`.

**Attacked.** Somebody who did not write the fix removed the directory with its parent, after moving either, by a rename over it, and with its name
taken again or looked up at once. Each raised `DELETE_SELF`. Setting only the modification time raises `ATTRIB`, where a local disk raises `MODIFY`.
