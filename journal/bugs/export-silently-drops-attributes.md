# An export succeeded without all that it was to copy

**Found by** the first hunt, at ae38934.

**How it showed.** `tarn export` printed "Exported" and exited with 0, having dropped every extended attribute, or left device
nodes out. It also did so when a file's `close` failed, as it can on a full network share, and when one name replaced another, as
happens where case is ignored.

**Cause.** `EPERM`, `EACCES` and `EOPNOTSUPP` were swallowed for every attribute and for `mknod`. Files were closed by dropping
them, and moved into place by a plain rename.

**Fix.** Each of these is reported with its path, and the status is 1. The other attributes of the file are still set. Only the
owners go unreported, if the caller is not root. Renames use `RENAME_NOREPLACE`, or look first where the filesystem does not know
that flag.

**Cost.** Exports that were incomplete now fail.

**Test.** `export-silently-drops-attributes`, and in `crates/volume`, `an_export_reports_a_file_whose_close_fails` and
`an_export_replaces_no_file_that_has_one_of_its_names`.

**Attacked.** Somebody who did not write the fix exported large, trusted and capability attributes, those of links and directories, and set-id bits,
to ramfs, as a user, and in a user namespace. Every lost attribute was reported. A set-id bit still goes unreported with an owner that a user cannot
give. It [also did](export-drops-set-group-id.md) when root lacked `CAP_FSETID`.
