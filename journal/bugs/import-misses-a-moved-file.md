# An import silently left out a file that was moved meanwhile

**Found by** a tester of the operator's tools.

**How it showed.** A file was moved from a directory that `tarn create --from` had yet to list into one that it had listed. The command succeeded, and the volume had the file under neither name.
Likewise, a file that was empty when the walk saw it, and was written before the command ended, was imported empty, with no error.

**Cause.** `Walk` lists each directory once and never looks at it again. Only the files whose bytes are read have their change times compared.

**Fix.** Once all bytes have been read, every file, directory and link is looked at again. Its identity, its change time, and its size or number of names must be as the walk found them. So the volume is the tree as it was when the walk ended.
That also catches a file that was empty and has been written since. A change that keeps those lengths can still hide within one tick of a coarse clock.

**Cost.** A second pass over the metadata. An import now fails for changes that it used to pass over, such as one to a file that it had already read.

**Test.** `import-misses-a-moved-file`, and `an_import_fails_for_a_change_to_what_it_has_no_bytes_to_read_of`.

**Attacked.** The case fails on 0c457dc2 and holds at 36ff6e0c, and the Rust test fails without the second pass. No import failed without need: from a disk, overlayfs, a snapshot, or a tree that two mounts had just written, with deferred closes or beside `tarn gc`.
