# A purge checks what it has left

**The problem.** Five cases had a purge exit with 0 while a removed secret was still stored, each for another reason. Cleanup is built to spare an object whenever it is in doubt, and the purge took "cleanup has finished" for "nothing is left".

**The options.** Only the last was built, and none was measured.

- *The steward fails the purge's compaction when it skips a pack.* The head then says that a purge is pending for as long as the pack is damaged. Every later mount would read the whole volume again and again, and no rollback could run. It also covers only the skips that somebody has thought of.
- *The steward reports what it skipped.* That needs a new field in a message, and has the same blind spot.
- *The command checks the result.* After its mount has left, it lists both buckets. Each object must be empty, a run of the index, pinned, or a pack of which files use every byte, which it reads to see. A listing that fails, or a pin that cannot be followed, fails the purge. This costs a second reading of the volume, and needs no change of format.

**What writing the check showed.** A pack that holds live chunks but is not in the pack table was never scrubbed. A rescued segment was deleted only by the compaction after the purge. A damaged pin, or a fast log that could not be listed, let a purge succeed without deleting. The first two are now removed, and the others fail the purge.

**Fragmented files.** To mark a chunk as only presumed live would have mended the copy, but neither the purge nor the space. Sorting the extents on disk takes linear time, but upkeep runs in the simulator, and on mounts with no disk. So the extents are read again for each range of chunks.

**The hint.** A mount could forget its notes when it sees that the count of purges has risen. But reports also come from read-only mounts and from the last release, which do not see that count. So the steward judges each chunk by the object that it was read from.

**What the check cannot see** is a PUT that reaches the store after it, from a process that stalled before the purge.
