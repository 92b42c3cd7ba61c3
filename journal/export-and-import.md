# Copying trees that a hostile user has made

`tarn export` and `tarn create --from` usually run as root, on a tree that somebody else controls.
Both used whole paths. One path over 4,096 bytes, or one `truncate -s 100T`, ended an export after it
had made the other files at their full size and before it had written their bytes, so they looked
whole and held zeros. An import could be led out of its tree by replacing a directory with a symbolic
link between the walk and the read; a test now does that, and the old code copied the secret file.

## Export

The obvious repair is to walk the tree with `openat`, as `cap-std` does. We did not build it, because it
leaves three problems: a descriptor for each level or a walk from the root for each file, hard links
between two deep places, and files that have their names before they have their bytes.

Instead every inode is made in one flat, private directory, named by its number, and the tree is then
assembled from the leaves up by renaming each inode into its parent. No call sees more than two names,
whatever the depth. A file has no real name until it is whole and synced. An attempt that must start
again because upkeep deleted an object finds its finished files where it left them, so the code that
took a half-made tree apart again is gone. The price is one rename for each inode and a second `syncfs`.

## Import

An import cannot move its source, and reads files in parallel long after it has walked the tree. It
uses a cursor that holds one directory open and moves by one name or by `..`, as `find` does, and
checks the device and inode number at every step. Refusing symbolic links is not enough: a user can
rename somebody else's private directory into the place of one that has been recorded as their own.
Each job of 64 files starts with a copy of the cursor, so a chain 20,000 deep takes a number of steps
proportional to its depth, within 256 descriptors. `fsck` needed no change, as it never builds a path.
