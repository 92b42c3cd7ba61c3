# A watch was deaf if its sender ended at once

**Found by** a developer who was working on related bugs, and first recorded in 839aa954.

**How it showed.** A helper added a watch, sent its descriptor to an old process and ended. That process heard nothing of other mounts until it made a call on the mount itself.

**Cause.** The daemon [sweeps all processes](inotify-watch-of-a-stranger-goes-deaf.md) only for a watch that it has found and lost. This one was gone before the first look.

**Fix.** The daemon reads `/proc` for a thread's first GETATTR since the last look. It now also notes there whether the call is `inotify_add_watch`. If such a thread has ended by the next look, that one is a sweep (`fuse/src/replay/lookout.rs`).

**Cost.** One more read of `/proc` for each thread that uses the mount, at most ten times a second.

**Still open.** A sender that has just made another call on the mount is not caught (`inotify-watch-of-a-brief-sender-that-looks-first-is-deaf`), nor one that closes the watch and lives on.
The kernel's only request for a watch is a GETATTR like any other. To catch them all, the daemon would have to read `/proc` for every GETATTR, or read every descriptor on the machine whenever programs have used the mount.
Every user would pay for either, so neither was built.

**Test.** `inotify-watch-of-a-brief-sender-is-deaf`.

**Attacked.** A watch on a subdirectory was heard when it was added by a second thread, by another user, through an inherited descriptor, or by a sender that was killed or not reaped.
One that is still in the socket during the sweep was deaf, which has [been mended](inotify-watch-that-is-received-late-is-deaf.md).
