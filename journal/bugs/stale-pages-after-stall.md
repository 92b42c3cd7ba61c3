# A mount that was cut off went on showing its kernel's old pages

**Found by** the first hunt, at ae38934.

**How it showed.** After another mount's close, a mapping and `sendfile` on a mount that was cut off or paused gave the old bytes.

**Cause.** Only an alert dropped pages, and nobody waits for a silent mount beyond its read lease. An idle mount had no read lease at all.

**Fix.** Pages last no longer than the read lease. A mount keeps one while [an open file has pages](open-file-keeps-a-volume-busy.md), revokes the pages 200 ms before it ends, and
gives out none in that time. The kernel drops pages in order and waits for a locked one, so each request that holds pages drops those behind them.
The first page that is read afterwards raises the size first, or `sendfile` would cut the new bytes off at the old end. A fault on a revoked page
waits without limit, since `SIGBUS` would kill programs that used to outlive an outage. A running program's own file keeps its pages.

**Cost.** Meanwhile the head is swapped every 0.6 s, not every 6 s. In an outage, a program stops at its next touch of a
mapping or a shared library on the mount, where it used to run on from cached pages. No message has changed.

**Why no fix is possible** for the rest. A daemon that is paused or has ended has [an entry of its own](stale-pages-after-daemon-ends.md).
*The old end:* `filemap_splice_read` and `fuse_direct_IO` (`fs/fuse/file.c`) return 0 at the kernel's size, with no request. Raising that size would make them
ask, but `FIONREAD`, `statx` with `AT_STATX_DONT_SYNC` and the offset of an append take it as it is, and would give one that the file never had. The true size is what
a mount that is cut off cannot know, so every value is wrong for some call. We keep the one that was true.
*A removed file:* the others reclaim it once this mount has been cut off for 30 s, and a fault then gives `SIGBUS`, where the old pages used to serve. Another mount may have written to it first,
and nothing is left to say so. So the only other answer would be bytes that may be old. Nor can such a file keep its pages: a mount is not told whether others have it open for writing.
Revoking stays, since old bytes went unnoticed on any file after 2 s, while this needs a removed file and 30 s, and is noticed.
A mount that is cut off just after the removal does not even know of it, so only keeping every file's pages would do, and `stale-pages-after-stall` forbids that.

**Test.** `stale-pages-after-stall`, `cut-off-mount-keeps-no-page`, `outage-spares-mappings` and `waiting-fault-holds-up-sigterm`. `old-end-on-a-cut-off-mount`
and `long-cut-kills-mapper-of-a-removed-file` are expected to fail.

**Attacked.** A program, a shared library, git's packs, SQLite with mappings, LMDB and private copies went through cuts of 5 s and 45 s, an outage of 60 s, a lapse and a rejoin. No rewrite was published half-way.
That found [lost stores](outage-loses-revoked-stores.md), [programs that could not be killed](waiting-fault-cannot-be-killed.md), [too slow a revocation](many-mappings-outlive-the-read-lease.md) and the removed file above.
A store that takes 700 ms costs mappings nothing. At 900 ms they stall for half the time, and at 1.3 s nearly always.
A second attack found [a `stat` that brought `SIGBUS`](stat-makes-a-fault-impatient.md). A running program whose own file had been replaced outlived a cut of 45 s.
