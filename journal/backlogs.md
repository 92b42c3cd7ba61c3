# Surviving a backlog

**Problem.** When the steward of a wide, busy volume fell silent, each successor was deposed in its turn. An overloaded volume replaced healthy stewards, and a throttling store was sent a hundred times the usual requests.

All the figures are rough: single runs of `tarn-bench busy --direct --hashed-names --drop-backlog`, with every daemon on the same three cores of a machine whose speed varied by half. The counts of messages compare well, and the times do not.

## The chain of stewards

With 128 mounts at half the design load and the steward paused, there were **31 new stewards, no recovery in a minute, and 20,327 calls failed**. Counting the messages showed that the volume did almost nothing but send welcomes, at 11 MB a second.

| Cause | Change |
| --- | --- |
| A selective mount throws its view away at a join, and was sent every batch since the checkpoint. That is the mounts times the load, for each steward. | It is selective from its welcome on, which has only excerpts. Welcomes fell to 0.5 MB a second. |
| The lease table compares each request with all the others. No writer is served just after a takeover, so thousands gathered there. | They wait in a plain queue, and enter 128 at a time. |
| The outcome of a swap of the head waited behind every mount's messages, and the next swap for that. | It passes them. |
| An answer that was still in the steward's own queue counted against its sender, and a late heartbeat against the steward's links. | The steward knows how far behind it is, and takes that off every wait. |

Those four together left three new stewards, no error, and a longest call of 15 s. We did not run each alone. Two of the three came from "its own mount is stuck": that mount stores every batch, so it is the first to fall behind, and its successor is no better off.
While the lane is shared, it now counts as stuck only if it has stopped taking messages in.
Our first rule was that it had stopped answering recalls. But it is asked few, and each waits behind its whole backlog, so that still left two new stewards.

Under overload the steward also kept changing its deputy, since any keeper is then 100 ms late now and then. Each new one had to catch up with every batch, which was 0.5 MB a second among 25 mounts. A suspected deputy now gets 300 ms.

**Keeping the partial view across the join** was our first design, since a mount has all that it holds already. But a new steward does not know what it has been told, and would send a file's old changes over its newer ones. Reads that take no lease could see the mixture.
Starting from the index costs each mount its own share of the tail, and needs no new rule for the view.

**A slice is a limit on requests in service, and not on those that wait.** Requests for a silent mount's keys would otherwise fill it. So one that has waited for 100 ms no longer counts, and nor does a postponed reader.

On 32 idle cores, [256 mounts then needed one new steward](busy-workspace-on-32-cores.md).

## A store that throttles

With 64 mounts at 0.4 times the load, and 10 writes and 20 reads a second allowed for 10 s, the store refused 17,282 requests. Every mount read the head twenty times a second, and after a second turned to its own lane.
Now a mount that is throttled and still hears its steward backs off from the head, unless it is among the three oldest, and leaves its offers to the shared lane for 15 s. The store then refused 4,564. The longest call was about 12 s, and there was one new steward, both times.

If the steward and the three oldest all fail during the throttling, the rest notice up to 6 s later.

**Tests.** `mounts_stay_selective_when_a_busy_volume_loses_its_steward_or_their_links` and `mounts_leave_a_throttling_store_to_their_steward` in the simulator, the step `Rejoin` in the model of selection, and four in `steward/tests.rs` and `steward/table/tests.rs`.
