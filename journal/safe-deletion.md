# How does cleanup avoid deleting what is needed?

**The problem.** Testers found eight ways in which a rollback, a fork or a detach lost a volume or an undo. All were slips in bookkeeping or races of pins, and most showed only long after their command.
The model has a rollback's rules but not its steps, and the simulator's plans had no rollback beside another command.

## The audit

| Option | Outcome |
| --- | --- |
| `<=` for `<` in the rollback | It made the case hold, in three runs of three. It does nothing for a volume that has been rolled back already, or for the next slip. |
| Merge each point's index before each deletion | Not built. A busy day has some hundred points, and each would cost a pass over the index. |
| Read only each point's pack table | Not built. The table lacks the packs of a writer that died before it handed them over. |
| Read each *run* once, and note the objects that it mentions | Chosen. Runs never change, and points share most of them. Only if a doomed object is mentioned is that index merged, to see whether the entry counts. |

A thinning audits what it is about to give up. While there is an undo it audits all that is retained, so one `tarn gc` takes f13bc70f's wrong entries off the list before an old daemon can act on them.
A compaction checks its garbage against the entries that it has just written. After a rollback, a deleter also checks packs against the index, since an old steward may have listed them.

**It costs** one read of every distinct run of the history in each steward's term, at the first thinning that gives up a pack. An unmount waits for a thinning, so a short session on a volume with a long, much compacted history can end later. That was not measured.
If a point's run cannot be read, no pack that its horizon covers is deleted until that point has gone. At first we kept all that was retained, which [stopped all freeing](bugs/one-damaged-point-stops-all-freeing.md).

## Pins

`upkeep/src/pins.rs` states the rule. The hard part is a rollback's proof that its pin was never lost.

- **That the pin is present** proves nothing: a renewal wrote it again, and so can a late copy of the first PUT.
- **That the head still lists the target** would do, but with the history off, the rollback's own recovery drops the latest point.
- **That the target's objects are all listed** does not stop a deleter that has stalled after looking for pins.
- **Chosen:** a point's pin is rewritten with one more byte, under `If-Match`, before its check. Only that form counts. To bring it back, late copies of both requests would have to land in order, over 90 s late.

For deleters of a8b8603e, a pin that lasts a day was the first idea. It would have kept purged bytes, held up a detach and a destroy, and failed for a longer stall. A pin that only earlier builds heed has none of those faults.

## The undo

A time in the point cannot settle its day, since either machine's clock may be wrong. The store gives every object's age, and a rollback already leaves a fence. So the undo goes only when both agree, which needs no new field.
Other points still expire by the steward's clock alone.

## What the simulator finds

It now runs the commands themselves. Its first 200 seeds found [a hang](bugs/gc-never-ends-after-a-rollback.md) and [a false alarm](bugs/fsck-calls-a-half-detached-fork-unpinned.md).
We expected random commands to find the old races too, but each needs one command to stall at one request. So `pairs` stalls each command at every request for a head or a pin.

| The fault that was put back | Random commands, for two minutes of one core | Another test |
| --- | --- | --- |
| A rollback leaves its own number's packs retained | Seed 769 | `pairs` |
| An undo is dropped for room | Seed 7 | Not tried |
| The second listing passes over fences | Missed | `pairs` |
| A fork overlooks a snapshot's new ancestors | Missed | `pairs` |
| A fork deletes its pin between attempts | Missed | `pairs` |
| A pin's presence counts as proof | Missed | `scripted`, once that also stalled the rollback *after* its check |
