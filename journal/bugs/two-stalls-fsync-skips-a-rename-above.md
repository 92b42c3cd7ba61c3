# After two stalls, an fsync succeeds without a rename above its file

**Found by** a tester of the core.

**How it showed.** The steward renamed `draft` to `final`, and died. Another mount had made `final/inner/file`, and stalled for 2 s. Its fsync and close then succeeded, and the file was at `draft/inner/file`.

**Cause.** A suspended mount drops the batches that it carries, and raises doubts only about the inodes that it has open (`mount/doubts.rs`). The redo's premises cover only the file's own directory. So `Mount::settle_paths`
finds nothing to wait for, and nothing says that the path has been lost.

**Test.** `two-stalls-fsync-skips-a-rename-above`. If the writer does not stall, the path is saved.
