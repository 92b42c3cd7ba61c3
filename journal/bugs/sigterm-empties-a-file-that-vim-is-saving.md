# SIGTERM empties a file that Vim is saving

**Found by** a tester of the clients, at 9335c3d8.

**How it showed.** Vim kept saving a file while its daemon was terminated. About one time in fifteen, the file was afterwards a new and empty one, and the backup had gone. The daemon logged a clean unmount.

**Cause.** Once writes have been stopped, `create` (`fuse/src/adapter/handles.rs`) makes the name, and only then is its handle refused with `ENOTCONN`. Renames and removals are still served and stored.
Vim has moved the old file aside by then. It moves that back after a failed `open`, unless the name exists, in which case it deletes it.

**Fix.** From before it refuses anything else, a daemon that is stopping refuses to make, remove or rename any name. So whatever a program does about its failure has no effect, as after a crash.

**Cost.** A program can no longer tidy up in those moments, and so may leave a temporary file or a lock file.

**Test.** `sigterm-empties-a-file-that-vim-is-saving`.

**Attacked.** The case fails on 9335c3d8 and holds now. 57 SIGTERMs, half of them of unseen daemons, cut off Vim with both kinds of backup, Python's `fileinput`, `sed -i`, `gzip`, `cp -b`, git, and SQLite in eight settings.
No file or row was lost. On 9335c3d8, 64 SIGTERMs lost Vim's file 16 times and that of `fileinput` 53 times. In about a third of the rounds, each of those two had its bytes only in the backup, as after a crash.
