# The busy workspace on 32 cores

What [the close after an fsync](close-after-fsync.md), [the backlog](backlogs.md), [waiting before the locks](before-the-locks.md) and [the hot file](hot-files.md) came to, at a97a9e78. The machine was an idle virtual one, and every answer was right. [A later entry](what-a-busy-workspace-runs-out-of.md) follows up its misses.
*Before* is fab8f5fd, which has only the first of those, and took turns with it. Each command is `tarn-bench busy --size small --hashed-names --drop-backlog --warm-up 2` with the options shown. A cell lists every run, and each lasted 6 to 15 s.

| Load | Options | Before | Now | Target |
| --- | --- | --- | --- | --- |
| 25 mounts at the design load: p99, ms | `--round-trip 2` | 98; 112; 110 | 112; 112; 110 | 125 |
| One mount with 1,040 operations and 240 renames a second | `--mounts 6 --load 0.24 --hot-mount 10 --round-trip 2` | 1,934; 1,784; 1,619 | 110; 107; 108 | 200 |
| The same in runs | `--target run` | | 81; 78; **231** | 200 |
| The same in runs on cached mounts | `--target cached` | | **3,003; 2,894; 2,596** | 200 |
| One file overwritten 300 times a second, 1 ms apart: p99 of a write | `--mounts 10 --load 0.001 --hot overwrite --hot-writes 300 --round-trip 1` | | 181 | 250 |
| The same, 2 ms apart | `--round-trip 2` | | **273** | 250 |
| 25 mounts at three times the load, with no delay: p99 | `--load 3` | | 105 | |
| At five times | `--load 5` | | **3,571**, doing 10,275 of 13,000 a second | 150 |
| A silent steward among 25: the longest call, s | `--event pause --steward --round-trip 2` | | 2.5, with one new steward | 3 |
| Among 256, with no kernel and no delay | `--direct --mounts 256 --event pause --steward` | | 3.1, with one new steward | 6 |

**Looking ahead costs the even load a little.** Its median went from 8.0 to between 8.4 and 8.7 ms, and the machine from 24% busy to 27.

**Runs no longer fall behind.** With a prototype of the same change they had, in three runs of four. The daemon then read `/proc` at every request to decide membership, and no longer does. We did not put that back to show that it was the cause.

**Cached mounts do**, at about 1,200 operations a second, with the machine 12% busy. In a trace on three cores, 36 of that mount's renames took over 20 ms in 6 s, where under 10 of any other change did.
The likely cause is that a run's rename waits for the store, with the kernel's locks, if its source's name is still kept at its second try (`fuse/src/names/restarts.rs`). We have not shown that, and [it proved wrong](cached-mounts.md#finishing-it).

**Five times the load falls behind with the machine only 62% busy.** We did not find where it waits.

**Overload has no figure here.** A series of `--direct --load 5,10,20 --round-trip 2` did not end in the 55 s that it was given, and we kept no log. On three shared cores, 25 mounts that were offered six times the load kept their steward and did 2,460 operations a second.
Their ceiling there was not measured. Twelve mounts did 3,660 to 3,990 when overloaded and 4,440 to 6,200 near their ceiling, before these changes. The profile is flat, and the messages for each operation hardly change.
