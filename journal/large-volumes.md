# What does a volume of three million files cost?

The figures are from `tarn-bench size --files 3000000`, with a store that takes 20 to 80 ms. Each is one run, on 32 cores at a load of 75 and over, so only
the counts and the memory mean much. The index is 95 MB, and the packs are 544 MB.

## A crash

Any sealed lane made a compaction due, so the unmount after a crash rewrote the index: 100 MB in 10.6 s at a8b8603e. A crash leaves orphans, but those are counted as they are
unlinked. It leaves locks, late segments and perhaps half a checkpoint, which are small. The one thing of unknown size is the packs that its writer uploaded and never committed.

| Design | |
| --- | --- |
| Only count crashes, against a threshold that grows with the volume | Half of a 30 GB upload could stay for thousands of crashes. Not built. |
| Delete the dead writer's packs that the pack table lacks | Loses data: a writer may have placed live chunks in a pack that it has yet to enter there. Not built. |
| Survey, and skip the rewrite | Still reads 95 MB. Not built. |
| **List that writer's packs, and add those that nothing keeps to `freed_bytes`** | One LIST for each crash. If it finds any pack, also the pack table and the archive. |

A weighing deletes nothing, so an error in it can only move a compaction, and forks, points and suspended writers need no new argument. If the steward ends between dismissing
a writer and recording its weight, the lane stays unweighed and is compacted for, as before. The small leavings make a compaction due after 32 crashes, and one more for every 1,000 inodes.

After a crash with 20 saved files, the next mount and unmount together now make 35 to 37 requests, fetch under 30 KB and upload as much.

## An import and a check

Both held every file in memory. They now write notes in groups of 1,024 inodes, which move to a temporary file 16 MiB at a time. A check needs each inode beside
its names, so a name is noted in its child's group. A row of the database for each note, as an export has, was not tried, since nothing here needs a single one.

| Peak memory, MB | Before | **Spilled notes kept in memory up to 48 MiB** | Straight to the file (`475d7a1d`) |
| --- | --- | --- | --- |
| `create --from` | 2,094 | 582 | 570 |
| `fsck` | 1,129 | 175 | 177 |

The last gained nothing and needs a temporary directory sooner, so it was undone. With a million files the two take 365 and 123 MB. An import's buffers all have limits, but no larger tree
was tried, so its peak has not been seen to level off. It took 74 s before and 88 to 108 after, and a check 13 s and then 15 to 38, under loads that differed as much.
Directories stay in memory, since both commands walk them at random. So do an import's files with several names.

In the same load a walk left the daemon at a peak of 270 MB, and an export took 432 MB. Two hundred scattered cold reads still fetched 230 and 255 MB.
