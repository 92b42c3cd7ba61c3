# Anybody could set extended attributes on symbolic links

**Found by** the first hunt, at ae38934.

**How it showed.** A user who could write nowhere stored up to 1 MiB on each of other users' links, under a name such as `other.marker`.

**Cause.** Linux guards the names that begin with `user.`, `trusted.` and `security.`. For any other it checks only the inode's write bits,
which a link always has, and leaves it to the filesystem to refuse the name. Tarn refused only `system.`.

**Fix.** Only those three kinds of name can be set. Any other gives `EOPNOTSUPP`, as on a local disk.

**Cost.** None. Attributes that were stored under other names can still be listed, read and removed.

**Test.** `anybody-sets-xattrs-on-symlinks`.

**Attacked.** Somebody who did not write the fix set sixteen names, and removed guarded ones, on root's link, pipe, file and sticky directory, from
two mounts, as a user and as the root of a user namespace. Nothing changed.
