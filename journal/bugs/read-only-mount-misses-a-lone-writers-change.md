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
| Only a reader that is starting waits so | Not built. The case held with a sleep of 45 s before its reader, since a frozen writer lapses. By the rules a lone writer that is cut off does not, so the bug would stay. The wait also exceeds the manual's 10 s, and a mount's 25. |
| The writer lapses if such a reader may have polled | Every pause of a lone mount could lapse it, to no reader's good. |
| The reader shows its copies | It could not save what it had shown, so the writer's crash would undo changes on a mount that has met no fault. |

**What is left.** A reader that was sent no copy cannot tell: one that is started during the stall (`late-read-only-mount-misses-an-unsynced-change`), or one beside several writers that all stall together.
It finds the same objects as after a crash, and must be able to read a crashed volume. Only a PUT before every change returns would prevent that.

Found by a review of the second copy.
