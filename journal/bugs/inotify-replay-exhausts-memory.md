# Another mount's changes could exhaust a watching daemon's memory

**Found by** the first hunt, at ae38934.

**How it showed.** A program changed the modes of thirty files with a thousand names each, in a loop. The daemon of another mount,
which had an inotify watch, grew by a gigabyte within a minute.

**Cause.** The feed's backlog is bounded, but the replay spelled all of it out at once, at up to 1,000 changes for each key. Each round
took longer than the last. Apart from that, the table of names kept a digest of every inode that had ever been deleted.

**Fix.** No further batch is spelled out once 32,768 changes are waiting. The rest count as a gap, so the volume is compared with the
table, which reports each name once. Repeated writes and alterations of one name are merged. The batches and changes that are kept for
watches yet to be found are bounded too (`fuse/src/replay/recent.rs`). An inode with no name has no digest.

**Cost.** After such a flood the daemon reads all the names again, and reports its own mount's changes a second time.
During it, the daemon stayed under 60 MB, and the events of another directory came 2 to 7 s late.

**Test.** `inotify-replay-exhausts-memory`, and `an_inode_with_no_name_is_not_remembered` in `fs/src/watch/entries.rs`.

**Attacked.** Somebody who did not write the fix wrote, altered and synced ten files with 900 names of 255 bytes each, in twenty watched directories
of which one kept moving, for 40 s as a user. The watching daemon's whole resident size peaked at 172 MiB.
