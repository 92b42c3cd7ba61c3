# A cap on a volume's requests

**Problem.** `while :; do echo x > file; done` makes 187 requests a second, which is $3.37 an hour. A platform needs to bound that for the volume, however many mounts it has, without failing anything.

## Where to wait

Only the last was built, so the others have reasons and no numbers.

- **A token bucket in front of the store.** It would be an exact cap. But a segment that waits there may be what a recall, a second copy or a checkpoint needs, and every wait for one has a deadline.
  So the cap would look like a slow store, and end in suspensions and `EIO`.
- **A slower pace for the shared lane.** The steward would need no reports. But a slow batch takes its own lane too, and packs and reads never pass through a lane.
- **Before a program's call begins.** The call has no lease yet and no wait is running, and whatever it then sends goes at full speed. Requests are paid for afterwards.

## How it is counted

Each mount reports its spending every 0.1 s, as the time that it takes to earn, and the steward answers with the volume's debt. Equal shares would need no messages, but one builder among 25 mounts would get a twenty-fifth.
A mount tells a new steward the debt that it knew of. A volume with no cap sends nothing. The cap is a key beside the quota's, so forks inherit it, and it needs no count.

A save waits for the debt's excess over a minute, once. It does not wait until the debt has gone, which could starve it. With n savers the excess settles at n divided by the cap. Other calls wait only when the excess passes 5 s,
so one loop does not slow an editor's reads. That is what holds a run, whose barriers send PUTs with no close.

A call stops waiting when its file's token is recalled. Another mount may be waiting for the end of a long `write`, and that wait does have a deadline.

| Load, over a minute after the first 70 s | Cap | Requests a second | Dollars an hour |
| --- | --- | --- | --- |
| One loop | none | 187.2 | 3.37 |
| One loop | 10 | 10.0 | 0.18 |
| Four loops on each of eight mounts | 10 | 10.1 | 0.18 |
| 100 loops on one mount | 5 | 5.1 | 0.09 |
| `mkdir`, `rmdir` and output in turn, under `tarn run` | 5 | 5.1 | 0.09 |

No call failed. The checker's `capped` kept every promise through kills and pauses, and its longest wait was 18 s.

## What it does not do

Waits are bounded, at 20 s for a save, 5 s for the first MiB of a write and 0.5 s for the rest, since the kernel cannot interrupt them and may hold a lock meanwhile. So a tenant with enough threads can still exceed a low cap.
[Longer waits were tried](bugs/large-writes-exceed-a-cap-on-requests.md). A debt beyond five minutes is forgiven, and so is any debt when the last mount leaves.
