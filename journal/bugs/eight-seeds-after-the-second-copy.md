# Eight seeds of the simulator that failed after the second copy

**Found by** [114,000 fresh seeds](../second-copy.md#the-checks). They had four causes.

| How it showed | Cause | Fix | Test, in the simulator |
| --- | --- | --- | --- |
| A rewrite was refused after its link had broken twice during a recall. | After two joins the steward no longer believed that it was yielding, however close together they came. | Joins within 1.5 s of the first now count as one. A mount that can dial but never answers is still suspended 0.5 s after its first. | `a_rewrite_keeps_its_recalled_token_though_its_link_breaks_twice` |
| A collection lapsed a mount that had been cut off for seconds. | It advertised the steward's host and its port was closed, so it passed for dead. | That counts only when a seat is needed, or crashes have left a compaction overdue. A real death is told by the sentinel, or found by the newcomer that takes over. | `a_mount_that_passes_for_dead_outlasts_a_collection` |
| A read-only mount waited for 15 s. | It polled if its steward was silent or gave no read lease, but not if that was too slow to welcome it. | It polls after 5.2 s without a welcome too. | `a_read_only_mount_does_not_wait_for_a_successor_whose_store_crawls` |
| An unmount failed 0.1 s after a new steward had taken over. | Its 10 s had gone on an outage and on two takeovers. | It gets another 10 s if the steward has changed meanwhile, up to 60 s. | `an_unmount_outlasts_a_takeover_that_comes_late` |

**Cost.** If a daemon and its sentinel are both killed beside a working steward on one machine, a collection now spares orphans for their 30 s, as it does on two machines.
