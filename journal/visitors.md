# Mounting with keys that cannot write

**Problem.** The first mount of a paused volume becomes its steward, by swapping the head. A mount
whose keys may only read cannot, so at first it could not mount at all. Beside other mounts it
seemed to work, but could be handed a batch to carry, or the office of steward, and would have hung.

It also cannot leave word that it exists. So a writer that arrives later will never recall anything
from it, and whatever it caches can be stale.

**Options for a paused volume.**

| | An operation costs | Others pay |
| --- | --- | --- |
| Read the head for each operation | one or two requests' wait | nothing |
| Poll the head, and have every new steward confirm no write for 250 ms | nothing | up to 200 ms on the first close of *every* resume |
| Serve a snapshot | nothing | nothing, but promise 2 is gone |

The second is exact, and tempting. It taxes the main job for the sake of a rare mount, so it was
never built. We chose the first. Operations that arrive together share a read, and an idle visitor
makes no requests. Reads are told apart by number and not by time, because in the simulator a read
and an operation often begin at the same instant.

**Finding out.** A refusal could be handled when it first comes, but by then the mount may have
granted a lock that it can never store. So `--read-only` starts with one write whose condition
cannot hold: 412 means that it may write, and 403 that it is a visitor.

**Beside a steward** it is an ordinary member, with three exceptions. It takes no locks. When its
link ends it drops the batches that it carries, which is safe because it has made nothing that
depends on them; it must then drop its leases too, or it would hold keys whose last write it has
forgotten. So that it never shows what is then lost, each answer waits until what it carries is
durable, and is [worked out again](bugs-found-by-simulation.md#visitors) otherwise. And it cannot succeed the steward. We planned a message that dismisses visitors,
then saw that none is needed: the steward stops renewing them, waits out their three seconds and
closes the volume.

## A crashed volume

At first a visitor refused one, and gave `EIO` if the last writer died under it, since it cannot seal
a lane and so cannot know where one ends. But it need not know. The gap-free prefix of a listed lane
is durable whether its writer is dead or not, and `export` already read lanes that way, so the two now
share `upkeep/src/tails.rs`. A look lists the lanes until it finds nothing new, and then counts only if
the head is unchanged. A paused volume is the case with no lanes. No clock is involved, and a zombie's
late PUT is simply found by the next look.

A clock does decide *when* to stop waiting for the steward, because the store does not show a rename
that nobody has synced. After four seconds of a still head, no writer has validity and each has had
its second to store what it did.

Once the head has stood for a whole lease, no writer can acknowledge anything, so the lanes need not be
listed again. We left that out: it would make freshness rest on one more clock, to speed up a state
that one `tarn gc` ends.

**The model found a batch that could be shown and then lost.** A mount asks to leave, a grant crosses
that message and hands it a batch to carry, and it stores the batch in a slot beyond where the steward
has just ended its lane. A visitor reads it there; then the head records the end, and the steward dies
with the only other copy. We had suspected it, and the search gave it in 15 steps. A mount that has
asked to leave now carries nothing more.

The simulator's judge of answers had one tree for all, in which a change appears when it is made. A
visitor that reads lanes may rightly lack a change that a stalled writer stores later. So it logs how
far it has read each writer, and the judge checks that all of that survives, that it has all that was
acknowledged, and that its answers are those of exactly these batches.

A steward that had lost only the store then kept its visitors from reading it: each vigil dropped the link,
the steward summoned the missing mount, and that ended the vigil before its first look. One random seed
showed it. A summons now only prompts a look.

**Still open.** Nothing keeps a file for a visitor that opened it with no steward. Polling the head
while it has files open would only narrow that, since a writer can come, delete, sweep and go between
two polls, and an idle visitor would no longer be free. We [later made a new steward wait for such polls](bugs/read-only-open-file-reclaimed.md).
