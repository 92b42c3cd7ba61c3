# Should a cut of the steward and one other mount cost only time?

**Not at either price that we tried.** A further copy misses most such lapses, and making the readers wait holds every healthy mount up for the length of the fault. bc2e0065 has both designs, and 02a8f961 removes them.

## The problem

A change has one second copy, on the steward, for the 0.6 s before it is stored. If both machines are cut off for 4 s and a third looks at the change's keys, its maker lapses. Under a mixed load on real mounts that happened in 11 trials of 14.

## The designs

- **A further copy.** The steward [forwards](lone-mounts-and-shared-machines.md) every mount's copies to its deputy. The call either waits for the deputy's answer, or does not.
- **Waiting readers.** A new steward that misses two mounts or more gives them 10 s, and serves nobody meanwhile.

## What each gains, and costs the healthy mounts

In the simulator, five mounts ran the random workloads of seeds 5000 to 5099, outside runs. The steward and a random other were cut off from their peers and the store. The wait is each trial's longest lookup, stat, listing or create on the other three.

| Design | Cuts of 4 s that lapsed a mount | Wait, s: median (longest) | The same in a cut of 40 s |
| --- | --- | --- | --- |
| As it is | 14 of 100 | 1.6 (2.3) | 1.6 (2.3) |
| A further copy, awaited | 15 | 1.6 (2.2) | 1.6 (2.2) |
| A further copy, not awaited | 14 | 1.5 (2.0) | 1.5 (2.0) |
| Waiting readers | **0** | **3.9 (4.3)** | **10.9 (11.6)** |

Seeds 0 to 59 had given 8, 6, 4 and 0 lapses of 60.

We had expected the copy to end the lapses. On real mounts it does save a single `mkdir`: 6 trials of 6, against 0 of 3 without it. But it saved none of 6 when the maker was the deputy, which would need a second deputy.
Nor can it save a burst's last changes, which never left their machine, or the steward's own if the other victim is its deputy. We did not count which of these the simulator's lapses were.

## What the copy costs with no fault

Four of six real mounts each made 600 directories, 5 ms apart. These are rough: three runs of a debug build, on three crowded cores. The benchmark of the busy workspace was not run.

| Design | A `mkdir`, µs | The steward's processor, ms | The deputy's |
| --- | --- | --- | --- |
| As it is | 880 to 1,150 | 280 to 300 | 30 to 50 |
| Awaited | 1,130 to 1,450 | 420 to 460 | 200 to 210 |
| Not awaited | 920 to 1,310 | 390 to 460 | 140 to 180 |

So the steward, which is what limits a busy workspace, does 40 to 50% more for each change. Waiting readers cost nothing until a fault.

## The choice

Neither stays. Waiting readers break the bound of 2.5 s for every healthy mount whenever a rack goes, to spare the two that were struck. And in a run such a lapse [now needs no operator](runs-and-lapses.md), so what is left is work outside runs.
`short-cut-of-two-machines-needs-an-operator` stays open.
