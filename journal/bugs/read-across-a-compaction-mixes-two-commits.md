# A large `read` showed two commits if a compaction overtook it

**Found by** a developer, as what [an earlier fix](crowded-read-mixes-two-commits.md) had left.

**How it showed.** A `read` of 192 MiB stalled while its file was rewritten and compacted. It began with `old` and ended with `new`.

**Cause.** Its layout's chunks had been deleted, and the later pieces fell back on the latest commit.

**Fix.** The caller is still waiting, and the daemon knows its buffers. So it lays the latest commit out, and replaces the earlier pieces by `process_vm_writev` (`fuse/src/files/read/starting_over.rs`). A `copy_file_range` returns a short count instead, which its callers expect.
To fail the piece gives a short count that a program takes for the file's end. To hold garbage back for layouts would let a stalled program stop cleanup.

**Cost.** Those pieces are read twice.

**What is left.** If the new file ends before the call's place, the call returns the start of the old one, as two calls would. If there is no room for the new layout either, the rest still comes from the latest commit:
to wait for a pass that no commit overtakes would hang the reader of a busy log. And if an outage or a second commit ends the call during the replacing, its short count can cover bytes of both.

**Tests.** `read-across-a-compaction-mixes-two-commits` and `read-across-a-compaction-starts-over`.
