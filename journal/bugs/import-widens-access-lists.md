# An import widened access to files that had access control lists

**Found by** the first hunt, at ae38934.

**How it showed.** After `tarn create --from`, a file's whole group could read and write it, although its list had refused them.
The mount listed an attribute that nobody could read.

**Cause.** The group bits of a file that has a list are the list's mask, and they were stored as they were, along with the list,
which nothing enforces.

**Fix.** The import leaves out `system.` attributes, and warns. It narrows the bits for the group and for others to what everybody
who now falls under them was allowed, which also covers a list that gives somebody less than the rest. Lists that earlier imports
stored are no longer listed or exported. The modes that those imports stored are not changed.

**Cost.** Users whom only the list let in lose access, as before. A list that shuts one user out now shuts out the group and
others too.

**Test.** `import-widens-access-lists`, and the test in `crates/volume/src/access_list.rs`.

**Attacked.** 400 files, directories and FIFOs with random lists, and hard links to some, were imported. None of 9,594 checks of access, by six sets of ids, was allowed only afterwards. A list on the root was heeded too.
