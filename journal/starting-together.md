# Twenty-five mounts at once

**Problem.** The target is a p99 under 400 ms, and we were at 361 to 450 by the machine. The log of a
mount that loses the race for a paused volume showed five requests in series: it reads the head, tries
to swap it, reads it again to learn who won, and then waits for the steward's swap in flight and for
the one that lists it. At 20 to 80 ms each, the worst case is 400 ms with no work done at all.

**Options.**

1. *Read while swapping.* By the time most mounts have read the head, the quickest has already won, so
   a read sent beside the swap usually names the winner.
2. *List spare writers in the first swap*, so that joining needs none. Not built: every spare would
   have to be sealed after a crash, and a lone mount, the usual case, would pay for that.
3. *Return before being listed.* Not built: it only moves the wait to the first operation, and a mount
   that cannot join should fail as a mount.

| 30 runs each, on an idle 8-core machine | each of 25 mounts, ms | p99 | worst | GETs to a lone mount's first byte |
| --- | --- | --- | --- | --- |
| read after losing | 264 | 361 | 393 | 8 |
| **read while swapping** | 211 | 297 | 304 | 9 |

**Choice.** The first. A mount that finds the volume paused pays one more GET, unless the store is
throttling. The same log showed every joiner reading the head once more, 300 ms after it had been
welcomed, because that look had been planned before; it no longer does.

**Later.** A loser whose swap failed while that read was still on its way sent a second one. It now gives
the first 60 ms more. With the same resumes, a mount's requests, prefetch included, went from 6.46 to 6.21.
