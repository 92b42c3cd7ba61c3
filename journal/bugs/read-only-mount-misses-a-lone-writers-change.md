# A mount with read-only keys misses a lone writer's change

**Open.** The only writer renames a file, and stalls before that is stored. After a few seconds a mount with read-only keys gives up on
it, polls the store, and lists the old name. The writer comes back and stores the rename, so the reader has seen it late, and nobody lapses.

A lone writer has no keeper. Such a reader cannot be one: it can store nothing, and shows only what is stored. Nor can it leave word of the keys that
it has read, as a newcomer's steward does. So nothing of [the second copy](../second-copy.md) reaches it. Whatever was synced or closed is not affected.

| Option | Why not |
| --- | --- |
| The writer waits for the store while such a reader is joined | One PUT for every change. A reader that arrives during the stall is still misled. |
| The reader waits until the writer's lease has ended | All its reads stop for 30 s after every crash. |
| The writer lapses if such a reader may have polled | Every pause of a lone mount could lapse it, to no reader's good. |

Found by a review of the second copy.
