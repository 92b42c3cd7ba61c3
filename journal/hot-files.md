# One file that every mount writes

**Problem.** Ten mounts that overwrote or replaced one file 300 times a second, and read it as often, fell seconds behind.

The figures are rough: single runs on three shared cores, of this command.

    tarn-bench busy --mounts 10 --load 0.001 --hot overwrite --hot-writes 300 --round-trip 1 --drop-backlog

## Overwriting

A turn at the file takes about ten round trips: the token, the attributes, the lease on the marks, the mark's second copy, the attributes again for the commit, and that copy. That was 16 ms, and **each turn served one write**, however many were waiting on that mount.
The kernel sends one write to a file at a time. The first writer's close arrived beside the second write and kept it out, and its commit gave the token up.

| Change | Writes a second | p99 of a write, ms |
| --- | --- | --- |
| None | 61 | 31,500 |
| The commit waits for the other writers | 63 | 35,300 |
| **The close waits for them before it keeps writes out**, and the marks are asked for with the attributes | all 300 | 265 |

The second row was our wrong guess: by the time of the commit, the adapter is already holding further writes back. We did not measure the two changes of the last row apart.

A close now waits only if another mount has recalled the token, the last write was within 2 ms, and another handle that is open for writing has written nothing. It waits for at most 20 ms. What is left is ten mounts' turns and one PUT, so a longer round trip lengthens it in proportion.

## Replacing

This is **not mended**. It keeps up with 130 a second, at a p99 of 191 ms, and stops near 200.

We tried the same cure: a mount's renames waited for the name [before the kernel's locks](before-the-locks.md), shared one request, and kept the lease until all had come. It was far worse, with a p99 of 4,800 ms at 130 a second.
The renames of one turn do not come back to back. They queue for the directory's lock behind the creates of other drafts, each of which waits for its second copy, and behind readers' lookups. Meanwhile every other mount waits for the name.
The commit "fs: serve a mount's renames to one name in one turn" has it, and the next removes it.

**The roofline** (reasoned). With one rename to a turn, the name goes from writer to writer in two round trips, and through the readers in two more, which is 250 a second at 1 ms.
With many to a turn, each still waits for its second copy under the kernel's lock. That is one round trip and about 0.6 ms, or 625 a second at 1 ms and 385 at 2, but only if nothing else uses that directory.
Only a rename that the steward carried out would let the mounts wait side by side.

**Test.** `a_mounts_waiting_writers_share_one_turn_at_a_file_that_another_wants`, in the simulator.
