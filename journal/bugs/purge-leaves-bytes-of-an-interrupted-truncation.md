# A purge left the bytes of an interrupted truncation

**Found by** a tester of limits.

**How it showed.** After a daemon has died in a large truncation, bytes that are later overwritten in that file survive `tarn history --purge`.

**Cause.** A wholesale change stores the extents that it keeps under the next generation, ahead of its commit. Upkeep took those for live for ever, though the commit never came.

**Fix.** Only the writer that began a generation may finish it. A compaction drops every unfinished generation if no listed writer has a batch in the index, as is so in a purge, or in `tarn gc` on a paused volume. A copy never sends one.

**Cost.** None.

**Test.** `purge-leaves-bytes-of-an-interrupted-truncation`, and `an_unfinished_generation_stays_only_while_its_writer_is_listed`.
