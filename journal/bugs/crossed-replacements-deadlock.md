# A commit waited for a lock whose holder waited for that commit

**Found by** a tester who was attacking [the fix for crossed renames](crossed-renames-deadlock-in-the-root.md). f13bc70f does not show it.

**How it showed.** Two mounts each renamed the other's file onto the one that they were writing by `sendfile`. Both waited for 40 s, and one or both gave `EIO`.
Two untraced mounts that appended to one file and set its time kept stopping for 5 s, and lost their tokens.

**Cause.** A recall waits for the kernel's lock on its file, to learn that an unseen write is over. A rename has that lock on its target, and a `futimens` on its file, while they wait for another mount.
The `futimens` had shown that the write was over, but nothing told the waiting recall. The rename showed that only for its source.

**Fix.** Any request whose caller has the lock ends that wait, and a rename counts for both of its files.

**Cost.** None that we know of.

**Tests.** `crossed-replacements-deadlock`, `setting-a-time-stalls-unseen-appends`.

**Attacked.** Writes of 2 MiB beside the lock's holders, and 40 killed writers, were never torn or short.

**Still open.** The kernel takes a rename's two locks in the order of their addresses. So one can hold its target's while it waits for its source's behind an `fsync`, and has then sent no request (`crossed-replacements-behind-syncs-deadlock`). No fix was built.
