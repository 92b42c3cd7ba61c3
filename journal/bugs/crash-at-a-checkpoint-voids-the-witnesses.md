# A steward that crashed as it recorded a checkpoint lapsed a stalled mount

**Found by** a developer who was working on related bugs, and first recorded in 279b12ad.

**How it showed.** In the simulator, in 9 of 150 seeds. A mount stalled with an unsaved rename, and the steward that had suspended it crashed. It lapsed, though nothing conflicted.

**Cause.** A [witness](steward-change-lapses-without-conflict.md) counts only if it knows the index that the head names, and mounts were told of an index only once that swap had returned.
A crash in between left no witness. A steward checkpoints straight after a recovery, so two changes of steward made that likely.

**Fix.** While a writer is absent, the steward also tells the mounts of an index before it swaps the head. A mount that has heard that has heard of every batch in it, so its testimony is good for either index.

**Cost.** One more message to each mount for each checkpoint or compaction during an absence. A new kind of message and a new last field of the join, within protocol version 14.

**Test.** `a_change_outwaits_a_waiting_maker_whichever_mount_takes_over`.
