# A mount with read-only keys misses a lone writer's change

**How it showed.** The only writer renames a file, and stalls before that is stored. After a few seconds a mount with read-only keys gives up on
it, polls the store, and lists the old name. The writer comes back and stores the rename, so the reader has seen it late, and nobody lapses.

**Cause.** Such a reader can store nothing, so it was no keeper, and nothing of [the second copy](../second-copy.md) reached it.

**Fix.** It need not store a change to know of it. With no other writer, the steward sends its copies to every read-only mount, and waits for one as its deputy. While such a mount polls, it has no lease on the keys of
the copies that the lanes lack. A call that needs one waits until the batch is stored, its writer is known to be dead, or a steward is back. There is no limit of 30 s, since a writer that is cut off for longer does not lapse.

**Cost.** Beside such a mount, the only writer pays for second copies as it would beside another writer. If its machine vanishes, what it changed in its last 0.7 s gives `EIO` there until the volume is recovered.

| Option | Why not |
| --- | --- |
| The writer waits for the store while such a reader is joined | One PUT for every change. A reader that arrives during the stall is still misled. |
| The reader waits until the writer's lease has ended | All its reads stop for 30 s after every crash. |
| The writer lapses if such a reader may have polled | Every pause of a lone mount could lapse it, to no reader's good. |
| The reader shows its copies | It could not save what it had shown, so the writer's crash would undo changes on a mount that has met no fault. |

**A reader that was sent no copy** was started during the stall, or had several writers beside it. It finds the same objects as after a crash, and we first took that to mean that it cannot tell. But the network can
(`mount/silent_writers.rs`, `late-read-only-mount-misses-an-unsynced-change`). Before it polls, it asks each listed writer:

| The writer | The reader |
| --- | --- |
| Says that it has something to store, or has a read lease | Waits, with no limit but each call's. |
| Says that it has not, is known to be dead, or has a closed port | Goes on. |
| Has an open port, and is silent | Waits for 31 s. A process that is stopped for so long lapses. |
| Cannot be reached | Waits until the head has stood for 31 s, which after an old crash is no wait. |

**What is left** is a writer that is cut off from the store and from the reader, for longer than that or by a firewall that rejects (`read-only-mount-outwaits-a-cut-off-writer`). To the reader that is a crash in every
respect, and to the writer an outage. So one of three things would have to go: reading crashed volumes with read-only keys, outlasting outages, or returning a lone writer's change before its PUT.

Found by a review of the second copy.

**Two of those were built, and taken out again.**

| Attempt | Outcome |
| --- | --- |
| The reader never gives up on a writer that it cannot reach | It gives no wrong answer, but it cannot mount at all, nor could it after any machine has vanished. Two of the simulator's tests of polling failed. A rejecting firewall would still mislead it. |
| A lone writer waits for the store, as when its keeper is missing | 200 `mkdir`s took 10.4 s, and not 0.05. That is 19 changes a second, where a workspace makes 2,000. The case's rename gave `EIO`, and two of the simulator's tests failed. |

The third, lapsing the writer, was not built. It would lose the change in every long outage, whether or not anybody had read.

**Replaced** by [a refusal](../read-only-keys.md).
