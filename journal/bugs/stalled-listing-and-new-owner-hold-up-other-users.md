# Two kinds of thread were not shared out among users

**Found by** a developer who was working on related bugs, and first recorded in a348e050.

**How it showed.** Under a daemon in a container, a user kept a directory locked, changed its group on another mount, and opened it 600 times. Another user's `stat` then failed
with `ESTALE`. And a user's stalled writes to 140 files that another mount had resized held up another user's close for good.

**Cause.** The threads that impose an inode's attributes under its lock had no shares. Those that outlast appends after a change of size had one share for
everybody, and a file's close waited behind its request for one.

**Fix.** Both count against the inode's owner (`fuse/src/own_calls.rs`).

**Cost.** The 65th such refresh of one user's locked inodes waits for one of the others.

**Test.** `stalled-listing-and-new-owner-hold-up-other-users` and `stalled-writes-and-new-sizes-hold-up-others-closes`.

**Attacked.** A user who locks somebody else's directory uses up that owner's share, with 100 opens where it took over 500 before ([since fixed](stalled-callers-take-the-threads.md)).
