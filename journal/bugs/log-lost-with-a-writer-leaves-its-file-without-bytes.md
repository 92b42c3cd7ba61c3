# A log that was lost with a writer left its file without bytes

**Found by** a developer who was working on [a related bug](dead-bystander-keeps-a-lost-logs-tail-from-its-checkpoint.md).

**How it showed.** A mount saved an old file afresh, and was killed as the log was lost. The steward lived on. After `move-log --accept-loss` the file gave `EIO`, so the volume was not consistent, and bytes that had long been safe were gone.

**Cause.** The steward had the batch, and only the dead mount had its chunk. A checkpoint goes on past a chunk that it cannot read, and leaves it *stranded*, so that one damaged segment does not stop a volume. A mount that merely stalled through a checkpoint had its chunks stranded too.

**Fix.** While the whole log is missing, such a checkpoint fails, and the next ends just before the first batch that lacks its bytes (`steward/chores/checkpointing.rs`). The rest is tried again for as long as the steward lives, so a stalled mount's files are saved when it wakes.

**What was weighed.** Leaving out only the batches that depend on the lost one. A batch records what it changed and not what it read, so those cannot be told.

**Cost.** The survivors' commits that follow the lost one are no longer saved. They are within the ten seconds that a fast log may lose, and those mounts' unmounts now fail to say so.

**Tests.** `log-lost-with-a-writer-leaves-its-file-without-bytes`, and `a_checkpoint_stops_short_of_bytes_that_went_with_the_log` in the simulator.
