# A second stall lapsed a mount that had just redone a create

**Found by** a tester of the core.

**How it showed.** On a volume of 10,000 names, a mount made a symbolic link and was paused twice, the second time before its redo was stored. It lapsed, though nobody had changed anything.

**Cause.** `Redo::log` gives the redone transaction a premise for the new inode's key, which is no longer fresh. That key has been written and never read, so its block of the index may not be in memory. The premise is then
`Unknown`, which never holds.

**Fix.** The redo reads the attributes' key of every inode that it writes, so that its premise can be noted (`mount/redo/replay.rs`).

**Cost.** A redone create may read one more block of the index.

**Test.** `second-stall-lapses-on-a-large-volume`. It holds with one stall, and with 100 names.

**Attacked.** With two stalls over new trees, renames, links, removals, extended attributes, a touch and a lock on a new file. No mount lapsed, and no name was lost.
