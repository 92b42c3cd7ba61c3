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

This is **not mended**. On three shared cores it kept up with 130 a second, at a p99 of 191 ms, and stopped near 200. On eight idle ones it keeps up with 300 at 1 ms, but its p99 misses 250 ms.

We tried the same cure: a mount's renames waited for the name [before the kernel's locks](before-the-locks.md), shared one request, and kept the lease until all had come. It was far worse, with a p99 of 4,800 ms at 130 a second.
The renames of one turn do not come back to back. They queue for the directory's lock behind the creates of other drafts, each of which waits for its second copy, and behind readers' lookups. Meanwhile every other mount waits for the name.
The commit "fs: serve a mount's renames to one name in one turn" has it, and the next removes it.

**Where the time goes.** We logged every request, recall and grant at the steward, with 4 ms between mounts. A writer's turn takes one round trip, since its recall follows its grant at once. The readers then have a turn together, which took two, because late ones waited for the answers to their own recalls.
In one stretch of 14 replacements that came to 1.4 round trips each. A mount also waits for the name up to three times for each, with its directory locked: for the lookup of the target, for the rename, and for a reader's second lookup, which the kernel sends when the first has shown another file.

We tried to save one wait of each kind. These figures are from eight idle cores, at 300 a second, and are the p99 of a write in ms. The operations done at 2 ms are of 600 a second.

| | 1 ms | 2 ms | Done at 2 ms |
| --- | --- | --- | --- |
| **Neither** | 353; 434 | 2,039; 2,367 | 518; 527 |
| Late readers are granted at the first answer (63237839) | 406; 625 | 2,816; 3,586 | 445; 513 |
| That, and the lookup of the target takes the rename's leases and keeps them (cf1c38bb) | 966; 1,268 | 3,069; 3,194 | 494; 499 |

Both were wrong guesses, and a8dc4e74 removes them. With the second, each writer's turn has the kernel's requests in it, and saves the name nothing, since the lookups had gone with the readers anyway.
We guessed that the first lost because the longer turn had let a reader's second lookup in, and so kept each reader's lease for 1.5 ms. On three cores, 8 ms apart and at 85 a second, that changed little: a p99 of 1,397 and 1,537 ms, against 1,635 and 1,555.
With next to no readers it was still 734 and 1,017. So the writers' own turns are most of the limit.

**The roofline** (reasoned). With one rename to a turn, and 0.3 ms of work in each, 1.4 round trips allow 550 a second at 1 ms and 310 at 2. So at 2 ms the name alone is all but full at 300.
With many to a turn, each still waits for its second copy under the kernel's lock. That is one round trip and about 0.6 ms, or 625 a second at 1 ms and 385 at 2, but only if nothing else uses that directory.
Only a rename that the steward carried out would let the mounts wait side by side.

**Test.** `a_mounts_waiting_writers_share_one_turn_at_a_file_that_another_wants`, in the simulator.
