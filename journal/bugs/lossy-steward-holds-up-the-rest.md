# A steward that loses packets holds up the rest

**Found by** the profile `wires` of [the promise check](../promise-checks.md#runs-at-5a015242).

**How it showed.** While the steward lost 15% of its packets, healthy mounts' calls took up to 5.9 s, where 2.5 s are promised. At 9335c3d8 they had taken 4.8 s.
With four mounts that only append to a log, once each, the longest append took:

| Packets lost each way | 5a015242 | 9335c3d8 |
| --- | ---: | ---: |
| none | 0.1 s | |
| 15% | 1.7 s | 3.6 s |
| 25% | 4.9 s | 4.1 s |
| 35% | 7.0 s | 18.2 s |

**Cause.** Not traced. Probably enough heartbeats get through to keep the steward in office, while each lost message waits for TCP to send it again.

**Fix.** Such a steward is [unfit](../fitness.md), and hands over.

**Test.** `lossy-steward-holds-up-the-rest`.
