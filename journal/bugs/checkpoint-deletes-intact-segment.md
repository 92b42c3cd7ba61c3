# A checkpoint deleted a segment that it had failed to read

**Found by** the first hunt, at ae38934.

**How it showed.** For a second the steward's reads of a segment were damaged, or said 404. The file in it was then lost for ever, though the object had been intact.

**Cause.** A checkpoint leaves out a chunk that it cannot read, so that one lost object does not stop all upkeep. The chunk's place still
named the segment, but the steward listed every checkpointed slot as garbage.

**Fix.** A segment that the new index refers to is *stranded*, and is not garbage (`steward/chores/garbage.rs`). The checkpoint first tries such chunks three more
times, and fails if a segment that was not found is in a listing. Every compaction tries them again, and one is due at once. When the last has been moved, the segment is collected as a leak.

A fork does not inherit segments, so it [copies their chunks](fork-lacks-a-stranded-chunk.md).
A fork that reads the lanes itself, and finds a chunk damaged, now fails.

**Cost.** A checkpoint that meets a lost or damaged chunk takes 3.5 s longer, and each compaction makes one more pass over the index for as long as
a file has such a chunk. The format is unchanged.

**Test.** `checkpoint-deletes-intact-segment`, `checkpoint-outlasted-by-bad-reads`, and `crates/upkeep/tests/upkeep/damage.rs`.

**Attacked.** With bad reads that outlast a compaction too, the segment was kept and `tarn gc` saved the file. But a fork and a snapshot [lacked it](fork-lacks-a-stranded-chunk.md).
