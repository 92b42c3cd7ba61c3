# A large removal lapsed a stalled mount that had no conflict with it

**Found by** a tester of the core.

**How it showed.** A mount made a directory and was paused for 15 s, while another removed a tree of 101,000 names beside it. The first lapsed, and lost its directory. The steward had not changed.

**Cause.** The steward dropped its whole list of the names that a suspended mount has missed at 100,000 (`MISSED_KEYS_MAX` in `missed.rs`). The redo then took any change in the directory of a lost create for a conflict.

**Fix.** At that length it stops listing the names of the directories that have most, and lists those directories instead. Only in them does any change count as a conflict.
The list is still dropped if it would have over 50,000 directories.

**Cost.** In protocol version 15, a list of missed keys can hold the key of a directory's attributes, with that meaning.

**Test.** `large-removal-lapses-stalled-mount`. Also `a_shrunk_list_never_says_that_a_removed_name_was_spared`.

**Still open.** A create in one of those directories still lapses its mount (`large-removal-in-its-directory-lapses-stalled-mount`).

**Attacked.** By reading alone, besides its case. A directory that is no longer listed falls back on its tallies, and no way was found to have a removed name taken for spared.
