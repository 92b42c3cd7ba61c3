# A full quota emptied a file that was rewritten by appends

**Found by** an attack on [the bound on doubling a file](close-fails-at-twice-the-quota.md), which had caused it.

**How it showed.** A crash had left a volume with twice its limit. A program opened a file with `O_TRUNC` and `O_APPEND`, and its first write gave `EDQUOT`, which left the file empty. So did a copy whose holes were in new places.

**Cause.** The bound counted the new bytes on top of the old ones, and then accepted only writes in place. It took no append for one, and it ignored the room that `O_TRUNC` had promised.

**Fix.** A write that fits in that promise is accepted anywhere in the file, unless the volume is truly far over. An append behind a staged truncation to nothing has a fixed offset, and so is in place even then (`fs/src/quota.rs`).

**Cost.** Such a rewrite can double a file beside another mount's overwrite. The last such race begins at no more than twice the limit, as with sparse files before.

**Test.** `full-quota-empties-a-file-refilled-by-appends`, `full-quota-empties-a-file-refilled-in-new-places`, and for the bound, `quota-evaded-by-merging-promised-rewrites`.

**What is left.** Beyond twice the limit, where one crash does not take a volume, writes out of place are still refused (`far-over-quota-empties-a-sparse-copy`). To accept them at every level lets two mounts double a file without end, and to
fail the later `close` instead loses writes that were accepted. A lease that let only one mount at a time write to a file on such a volume might do better, and has not been tried.

**Tried, and dropped.** We accepted, at any level, a write behind a staged `O_TRUNC` that lies where the committed file has data, since of two rewrites only the later is kept. The open case then held, and so did every test of the bound.
But a rewrite whose truncation has been synced is made of plain writes, which merge with such a copy. Each round of that race added 3 MiB, and the test ended at 18 MiB under a quota of 4
(`quota-evaded-by-merging-a-sparse-copy`, which now guards against it). To refuse the synced rewrite instead would leave that file empty.

**Attacked.** We tried 954 random orders of opening, syncing, writing and closing one file on two or three mounts, with and without `O_TRUNC`, `O_APPEND` and holes, and repeated each for as long as the file grew.
None took it to four times the limit, and no `close` gave `EDQUOT`. A second crash could not take a volume beyond twice its limit.
