# Two mounts won one rename across an upgrade

**Found by** a tester of the core.

**How it showed.** During tarn upgrade, two mounts' renames of one name to the same target both succeed, so a maildir job is claimed twice (a race: 3 of 9 runs).

**Cause.** The last daemon had answered the lookup of the source, and only its memory said so. The heir showed the same inode under the target's name, and the kernel took the two for hard links.

**Fix.** Each thread's last two lookups are in the estate, if either found a file.

**Cost.** With `--restart`, one more record in shared memory for each such lookup. It has not been measured.

**Test.** `two-mounts-win-one-rename-across-an-upgrade`, which is a race that showed the bug in 3 of 9 runs, and the unit test `an_heir_knows_what_a_rename_has_looked_up`.
