# A read-only mount with no steward kept old pages until its next call

**Found by** a developer who was working on related bugs, and first recorded in efaa2ca8.

**How it showed.** A writer mounted a paused volume, rewrote a file and left, between two of the reader's looks at the store. A mapping there showed the old bytes for as long as anybody watched.

**Cause.** Only a steward's alert or welcome brought the kernel up to date, and this mount had met no steward.

**Fix.** Whenever a look finds something new, the mount checks every open file, as it does after a welcome (`coordination/src/mount/polling.rs`).

**Cost.** One more look after each such change, if files are open.

**Second fix.** Until that look, the mapping was out of date although the writer's close had returned, and for good if the reader was cut off. No writer can know of a reader that cannot write, so the cure is blind.
Each look gives the pages the term of a read lease, and they are [revoked](stale-pages-after-stall.md) as it ends. A steward that resumes a paused volume ends no round about an older file until that term is over (`steward/unknown_readers.rs`).
An inode's number tells who made it, so newer files do not wait. A snapshot's pages have no term.

**Its cost.** For 1.65 s after every resume, a close, fsync, unlock or truncation that changes an older file in place waits, as do the closes behind it. Mounting is no slower. The steward has one more message.
A polling mount that is in use, or has a mapping, looks every 0.6 s and not every second. Its faults wait while it is cut off.

**What is left.** A mount also polls while its steward is silent. A successor that waited for it would hold the others up for 2.75 s after a crash, where 2.5 s is promised, so it does not. A steward that wakes [now does](stale-pages-beside-a-silent-steward.md).
The pages are then old for at most 1.6 s. A look that takes over half a second gives a longer term than anybody waits, since each page would otherwise go before the next had come.

**Tried.** Every look was given the usual term, and a fault waited for a look that left some of it. `stale-pages-after-a-slow-look` then held. But with reads of the head that took 0.7 s, a touch of one
mapped page waited for up to 8 s, and at 1 s none came within 10 s. A program that hangs on a working store is worse, so that was undone. A longer term only moves the limit, and every resume would wait for it.

**Third fix.** That trial hung because its looks came one after another, so each term ended before the next began. Every look now gives the usual term, and while looks take over 0.3 s and files are in use,
the head is also read every 0.2 s, without waiting for the last answer. By arithmetic the term is then unbroken up to 1.2 s a read. Beyond 1.4 s no page is given, since it could be old on arrival.

**Test.** `polling-mount-keeps-old-pages`, `stale-pages-without-a-steward` and `cut-off-polling-mount-keeps-its-pages`. Also `stale-pages-beside-a-successor`, `stale-pages-after-a-slow-look` and `slow-looks-keep-a-mapping-readable`.

**Attacked.** A steward that left 0.2 s after resuming did not cut the wait short. Mounting, listings and the logs that stay open were no slower. While one close waited, so did those of new files, on both mounts, and a read of its file on its own.
The wait cannot be confined to some volumes, since any may get such a reader without a trace, and whatever that reader maps needs a term. Nor has any of it provably passed: the last look can begin just before the swap lands.
