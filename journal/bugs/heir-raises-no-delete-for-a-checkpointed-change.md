# An heir raised only ATTRIB for what had been checkpointed

**Found by** the developer who built [the replacing of daemons](../replacing-a-daemon.md).

**How it showed.** If a checkpoint took in other mounts' changes that a daemon had yet to raise, its heir gave every watch an `ATTRIB` and nothing else.

**Cause.** A gap is mended by comparing two tables of names, and an heir had no older one.

**Fix.** The names in watched directories are kept in the estate, as they were last told (`inotify/src/succession.rs`), and the heir compares the volume with them. Writes are found by their change times. So are new names, if no names were left: by an earlier release, or in a gap just after a mount's first watch.

**What is left.** In those two cases a removal still gives only the `ATTRIB`. A writer whose clock is over 2 s behind can have a write missed, and a file's own watch gets no `MOVE_SELF` unless both directories are watched.

**Cost.** A second copy of each name in a watched directory, and a third while the estate is kept.

**Test.** `heir-raises-no-delete-for-a-checkpointed-change`, and `heir-raises-no-create-for-a-checkpointed-change`.
