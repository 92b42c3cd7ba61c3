# Eight seeds of the simulator that failed after the second copy

**Found by** [114,000 fresh seeds](../second-copy.md#the-checks). They had four causes.

| How it showed | Cause | Fix | Test, in the simulator |
| --- | --- | --- | --- |
| A rewrite was refused after its link had broken twice during a recall. | After two joins the steward no longer believed that it was yielding, however close together they came. | Joins within 1.5 s of the first now count as one. A mount that can dial but never answers is still suspended 0.5 s after its first. | `a_rewrite_keeps_its_recalled_token_though_its_link_breaks_twice` |
| A collection lapsed a mount that had been cut off for seconds. | It advertised the steward's host and its port was closed, so it passed for dead. | That counts only when a seat is needed, or crashes have left a compaction overdue. A real death is told by the sentinel, or found by the newcomer that takes over. | `a_mount_that_passes_for_dead_outlasts_a_collection` |
| A read-only mount waited for 15 s. | It polled if its steward was silent or gave no read lease, but not if that was too slow to welcome it. | It polls after 5.2 s without a welcome too. | `a_read_only_mount_does_not_wait_for_a_successor_whose_store_crawls` |
| An unmount failed 0.1 s after a new steward had taken over. | Its 10 s had gone on an outage and on two takeovers. | It gets another 10 s if the steward has changed meanwhile, up to 60 s. | `an_unmount_outlasts_a_takeover_that_comes_late` |

**Cost.** If a daemon and its sentinel are both killed beside a working steward on one machine, a collection now spares orphans for their 30 s, as it does on two machines.

**Three more** failed among the fresh seeds that followed.

- With a fast log, 821000433: a newcomer waited for [a recovery on a crawling log](../fitness.md#a-slow-route).
- Contested, 851002972: a steward that was cut off for 0.8 s suspended a token's holder, which still had only the 0.5 s of a mount that has just joined again.
  One that has said on its new link that it is yielding now has the usual grace, and so the steward must first find that it is not cut off itself.
- 841000335: the only writer died in an outage with no sentinel, and read-only mounts [refused what it had not stored](read-only-mount-misses-a-lone-writers-change.md). That is the new rule, so the last survey now allows it while no writer is alive.
