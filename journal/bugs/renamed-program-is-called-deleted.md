# A renamed program is called deleted (open)

**Found by** a tester of real programs.

**How it shows.** After another mount renames a running program or an open file, `/proc` gives its old path with `(deleted)`, for good.

**Cause.** A lookup moves only a directory's name (`d_splice_alias`). A file gets a second one, and the first is dropped when it is next looked up. Only a rename on this mount moves a file's name, and it cannot find one that has been dropped.

**Fix.** None has been built. By reasoning, the daemon could hold a lookup of the old name until it had replayed the rename. But a file does not know its names, so that takes a table of the whole volume on every mount with an open file.
Nor can it hold an exclusive create of the old name, or a rename onto it, whose caller has the directory's lock. And the replay would drop the new name for any program that had already opened that.

**Test.** `renamed-program-is-called-deleted`.
