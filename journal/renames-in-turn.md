# Why does the busiest mount fall behind?

**Problem.** With uneven traffic, one of 25 mounts makes 157 renames between directories a second, and the kernel lets it make one at a time. On separate machines that mount fell 3 to 14 s behind, and so it did on one machine with 10 ms between mounts.

## The floor

Each rename may hold the kernel's lock for 6.4 ms. One that waits for its second copy holds it for a round trip, and for five requests, which take about 0.8 ms together.
**So if every rename waits, the floor is a round trip of 5.6 ms, and 10 ms is beyond it.** Only [the rule for queues](fan-out.md#the-renames) gets past that: at 10 ms it has 25 changes a second wait at each lock, which is 27% of the time, and counts the rest as a burst.
That rule holds only while the mount's changes are at most 2 ms apart, and we have not widened it. So at 10 ms a mount keeps up only if its machine gets from one rename to the next within 2 ms.

## The method

Six mounts on six cores, 10 ms apart, of which one has the busiest mount's load. A build that logged every request showed what each rename did between its first lookup and its reply.
The machine's load average was 150 to 450, and waking a thread often took a millisecond. **Trust the counts, and take the times as rough.** Every answer was right.

    tarn-bench busy --size small --hashed-names --drop-backlog --seconds 8 --mounts 6 --load 0.12 --hot-mount 13 --round-trip 10

| Each adds to the last | Leases asked for under the lock, for each rename | Renames that waited for a directory with the lock | Renames a second, of 157 | Their p99, s: every run |
| --- | ---: | ---: | ---: | --- |
| Looking ahead in leased directories too | 0.24 | | 63 | 6.0 |
| Prepared keys are kept | 0.01 | | 116 | 2.8 |
| Renames take turns, first try | 0.01 to 0.02 | 21 to 23% | all | 0.4; 1.2; 0.5; 1.3 |
| A turn lasts until its rename has its locks | not counted | 6 to 12% | all in one run of three | 0.3; 3.2; 3.5 |

In the last two runs the load average was 460, and the median rename came 2.1 and 2.2 ms after the one before, against 1.3 to 1.6 in the others. That is the cliff above.

## What it comes to

Builds with link-time optimisation took turns at that load for 10 s, with `scripts/bench-hosts.sh --hosts 6 --round-trip 10`, at a load average of about 150. Each cell lists the p99 of every operation, in seconds, for every run.

| | e8bb45e8 | 382928d9, with all three changes | A later build with no link-time optimisation, at another sitting |
| --- | --- | --- | --- |
| By default | 4.8; 5.7; 6.2; 2.8 | **0.14; 0.24; 0.14; 0.23** | 4.8; 0.76 |
| In runs | 4.2; 5.6; 0.44; 2.6 | **0.18; 2.2; 0.63; 0.57** | 2.7; 2.4; 3.1; 1.7; 6.9 |

So the target of 200 ms was met in three runs of eight. The busiest daemon took 0.9 to 1.2 cores, against 1.0 in the one run in which the old build nearly kept up.
At the sitting of the last column, e8bb45e8 gave 6.4, 3.7 and 0.13 by default, and 3.9, 3.8 and 0.25 in runs. We take that column for the cliff above, on a slower build and a busier machine.
But it also has the rule for renames that fail before their locks, and **we have not shown that this costs nothing**, beyond the next table, whose build has it too. The full load of 25 mounts has not been run at 10 ms with turns.

## What each part gains

One build with a switch for each part took turns at the same load for 10 s, with `scripts/bench-hosts.sh --hosts 6 --round-trip 10` and no log. Prepared keys were kept in all. The load average was 110 to 380.

| | p99 of every operation, s: every run | The busiest daemon, cores |
| --- | --- | --- |
| Neither | 3.6; 0.35; 3.7; 2.5; 4.1 | 0.82 to 0.98 |
| Looking ahead in leased directories | 3.8; 1.2; 2.4; 1.8; 1.2 | 0.92 to 1.11 |
| **And turns** | 3.9; **0.26**; 3.6; **0.13**; **0.22** | 0.88 to 1.24 |
| And the next turn begins as the last one's request arrives, to shorten the gap between them (1676c13c, removed by 8901e9a7) | 3.6; 3.8 | |

So with turns it kept up in three runs of five, and met the target of 200 ms in one. In the other two its reader waited for a core for 23 and 36% of the time, and it then gained nothing.
A daemon that keeps up also does more operations, so the last column overstates the cost.

On 25 machines 2 ms apart, the p99 with `--zipf` was 115 ms at e8bb45e8, and 124 ms with the first two rows of the earlier table. So that day's machines did not show the fault at all. With 10 ms it was 1.3 and 2.0 s.
That second build had no link-time optimisation, and looked at every directory. Each figure is one run, and turns were not in it.

## Leases under the lock

**[Looking ahead](before-the-locks.md) was off in the mount's own directories**, since it had leases on all their names. But every reader is granted whatever is idle, so those were often only shared, and so were the files'.
A review counted that half of the renames made one exclusive under the lock. The daemon now looks there too, while its changes have lately had to ask for leases, and only in directories where it has changed names.
At first it looked at every directory of each path, and the busiest mount's host was 45% busy where it had been 35%.

**That alone cured nothing**, which the review's trial at a twentieth of the speed could not show. A prepared key counted as in use for about a second, and only as read if its lease was there already, which keeps no reader away.
A cold mount begins with a queue of more than a second. Each rename at its head had then lost its leases, and took 30 ms, so the queue never shrank. Now a prepared key is spared until its change comes, for up to 10 s. A mount that needs that very key still gets it at once.

## Directories under the lock

Half of the lock's time still went in waits for a directory, whose own lock a create or a removal holds until it has its second copy. Every rename waited for that, though most were between other directories.

| Option | Verdict |
| --- | --- |
| Count a change that a rename waits for as one of the renames' queue | Not built. More changes would return without their copies, and a cut would lapse more mounts. |
| Answer the RENAME with `ESTALE`, and wait for the copy in the second try | Not built. The second try would have to be shown names that are gone, so a wrong guess would be a wrong answer. |
| **Renames wait for turns at the last step of their paths** | Chosen. The oldest whose directories are free goes next. A wrong guess costs at most 100 ms, or 5 s for a rename that others keep passing. |

**The first try let the next rename go after any RENAME, or after 2 ms.** One that was held up then let five more into the kernel's queue, which never emptied: three quarters to all of the renames were let go early.
It still gained, since their directories had been free a moment before. Now a turn lasts until that thread's own request, or until 2 ms after its last lookup, since nothing tells of a rename that fails in the kernel.
A directory also counts as taken while another change is on its way to it. Renames take turns only while several threads change names, and some change has lately held its lock for 2 ms.

**A rename between two bind mounts fails before its locks**, and so would hold the line for 50 ms each time. After one such turn there are none for a second. This was found by reading, and has only a unit test.
