# A fast log that had been emptied went on confirming commits

**Found by** the first hunt, at ae38934.

**How it showed.** For up to a second after the log's bucket was emptied, closes and fsyncs succeeded. That included those of a writer whose lane had been sealed, since the seal had gone too.

**Cause.** A commit relies on its slot holding no seal. It looked for the log's anchor only if it had not seen that within the last second.

**Fix.** Every write to a lane is followed by a read of the anchor, like every other answer that rests on absence (`store/src/fast_log.rs`). The memory of the anchor has gone.

**Cost.** With a fast log, each segment costs one GET more, and a close waits for it. With S3 Express's latencies, on a busy machine, the median of 300 small saves went from 11 to 20 ms (the second in a debug build).

**Why no fix is possible** for the other gap, a lane whose last segments somebody has deleted after its mounts have died. A commit is confirmed by one object, so without that object the store is exactly as it would be
had the mounts died just before the commit. A second object would only move the question to whoever deletes both, and in the main bucket it would cost the very wait that a fast log is there to save.

**Test.** `an_emptied_log_confirms_no_further_commit`, in the simulator. `deleted-last-segment-goes-unnoticed` is expected to fail.

**Attacked.** With half the reads of the anchor failing, and then all for 5 s, every save succeeded and no mount lapsed. The first save after the log was emptied failed, after 40 s.
