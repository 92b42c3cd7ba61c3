# A takeover in under four seconds

**Problem.** At the brief's load a paused steward stalled the others for 4.2 to 4.8 s, and one that was cut
from its peers for 4.07. Three seconds of that are deliberate: two for which the head must stand still, and
one of grace for the old steward to join. [We kept both](who-takes-over.md), and looked at the rest.

Those runs had shared ten cores. On 32 idle ones a pause gave 3.7 s with only the first change under
[a renewal that nobody hears of](#a-renewal-that-nobody-hears-of), so much of the miss was the machine. But the stall also depends on how long ago the steward
last renewed the head, and a benchmark that pauses it at a fixed time tries few of those moments.

## Reading the lane during the grace

After the grace the successor listed the shared lane, read up to 160 segments, sealed it and recorded that.
Only the last two harm its writer, so the reading now begins 250 ms into the grace (ae0d3a6). From the end of
the grace to service took 0.30 s, and now 0.09 to 0.14 in four runs. A writer that has carried on since is
caught as before, by sealing a whole window.

## A renewal that nobody hears of

Every wait runs from when a mount first saw the head's last revision. A steward that stops, or is cut off,
just as it swaps the head tells nobody, and the mounts first read the head only when their validity ran low.
If the swap before had been a moment earlier, as at a fold, that was 1.6 s later. No benchmark had shown so
much; we found it by cutting a simulated steward off at 40 moments.

| from the cut to the takeover, worst of 40 | |
| --- | --- |
| as it was | 3.61 s |
| a mount reads the head once a heartbeat has gone unanswered for 200 ms (ae0d3a6) | 2.74 s |
| **for 100 ms, and one that is waiting for something sends a heartbeat after 100 ms of silence** (6693576) | 2.42 s |

We had expected the first to be enough, since of many mounts one is always about to send a heartbeat. But
mounts that joined together send them together.

A usual takeover also comes some 60 ms sooner, since its second look at the head is no longer what it waits
for. That seals hardly anybody more: 20,000 seeds had 47,522 seals and 3,717 lapses before, and 47,539 and
3,673 after.

## The backlog

The longest stall was always a rename, 0.2 to 0.5 s behind everything else. A mount's renames go one at a time,
in order. But one or two of the earliest had needed a lease on the way to the kernel's lock, and so joined the
queue at its end. The stall therefore includes the whole backlog, and that had to be made shorter.

- **Leases that looked idle.** A recall takes the whole gap between keys that were used in the last second, and
  after three seconds of waiting none had been. So the first reader took each mount's right to write most of its
  files, just as hundreds of operations needed them. Keys no longer age while the steward is silent (c7a9d36). From
  service to the end of the slowest operation took 0.66 to 0.72 s in three runs, and then 0.53 and 0.57, on a machine
  that other work was using.
- **The fold.** A sealed lane was folded at once, on the processors that the backlog wanted. A busy steward now
  leaves that for a second (a332782). Renames ended 0.35 and 0.40 s after the fsyncs without that, and 0.17, 0.20 and
  0.49 with it, so we have not shown that it helps.

**What is left.** The worst moment adds up to 4.0 s: 2.4 to take over, 1 of grace, 0.1 to seal, and 0.5 of backlog. That is
no slack, though it needs the failure to fall within about a tenth of a second of a swap. Any other moment gives 3.7 at most.

**Not done.** The steward's own task spends about 200 ms on the backlog, a third of it comparing each request with all
those that wait. An index of them might save 70 ms. Ending the grace 0.2 s early, so that the seal is recorded just as the
old validity runs out, would seal a steward for a shorter pause. And nothing can be granted during the grace: most of the
backlog is for new names, which for all the successor knows the old steward holds.
