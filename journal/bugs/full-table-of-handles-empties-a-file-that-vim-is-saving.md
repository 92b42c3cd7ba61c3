# A full table of handles empties a file that Vim is saving

**Found by** a tester of the last leads, at 5a015242.

**How it showed.** Other programs had 524,288 descriptors open on the mount. Vim, with its usual `backupcopy=auto`, failed to save a file, and left it empty with no backup. With `backupcopy=no` the file stayed.

**Cause.** `create` (`fuse/src/adapter/handles.rs`) makes the name, and only then is its handle refused with `ENFILE`. Vim has moved the old file aside, and deletes it because the name exists, as it did [after SIGTERM](sigterm-empties-a-file-that-vim-is-saving.md).

**Fix.** A create takes its handle's slot before it makes the name.

**Test.** `full-table-of-handles-empties-a-file-that-vim-is-saving`. If the program's own limit refuses the create, the file stays.
