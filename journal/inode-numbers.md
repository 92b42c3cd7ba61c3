# Inode numbers that fit in 32 bits

**The problem.** An inode number was its writer's id in the high half and a count in the low. So every file that a mount made gave a 32-bit program `EOVERFLOW`, and `cpio`, which keeps the low half,
restored two mounts' hard-linked files as one. Both were shown on real mounts. Nothing here was timed: the choice rests on safety and size.

| Option | Why not |
| --- | --- |
| Begin each writer's count at a scattered number | It mends `cpio` and not `EOVERFLOW`. We keep it for numbers beyond 32 bits. |
| Show the kernel a shorter number than the stored one | The daemon reads numbers back from `/proc` in four places, and every existing file's number would change at the upgrade. |
| Take blocks from a counter in the metadata | Dense, but a batch that is lost takes the counter back, while a lapsed mount's kernel still has those inodes. An old descriptor would then reach another file. It also costs every mount a contended lease. |
| Have the steward deal out blocks through the head | Dense and safe, but a swap of the head for each block, a new message and a new field, and a create that can wait for the store. |
| **Fixed blocks, by writer id** | Chosen. Nothing is stored or asked for. |

**One size of block would not do.** With 2^18 numbers each, the 32 bits end after 8,000 mounts, however little they make. So there are six tiers, whose blocks grow eightfold and serve an eighth as many writers.
A mount keeps to 32 bits while its id times its count of files is below about 2^29, and in the worst case an eighth of that. Each new block costs one round trip to the steward for its lease.

**What is left.** A volume that has been mounted 65,000 times gives each mount only 1,024 short numbers. After those, low halves begin at scattered places in a range that the tiers do not use, so `cpio` is misled only by chance.
If that proves too little, the steward's blocks are the way on.

Numbers no longer rise with their writers' ids, so the wait for unknown readers names the first new writer and not the first new file.
