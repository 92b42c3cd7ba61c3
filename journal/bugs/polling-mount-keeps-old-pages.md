# A read-only mount with no steward kept old pages until its next call

**How it showed.** A writer mounted a paused volume, rewrote a file and left, between two of the reader's looks at the store. A mapping there showed the old bytes for as long as anybody watched.

**Cause.** Only a steward's alert or welcome brought the kernel up to date, and this mount had met no steward.

**Fix.** Whenever a look finds something new, the mount checks every open file, as it does after a welcome (`coordination/src/mount/polling.rs`).

**Cost.** One more look after each such change, if files are open.

**What is left.** Until that look, the mapping is out of date although the writer's close has returned. The reader cannot write, so no writer can know of it, and the kernel [asks nobody](stale-pages-after-daemon-ends.md) about a page that it has.
The only cure is blind: give pages a term from each look, and have every new steward's closes wait that term out. Every resume of every volume would then stall for 1.6 s at its first change to an existing file, whether or not it has such a reader. We have not built that.

**Test.** `polling-mount-keeps-old-pages`. `stale-pages-without-a-steward` is expected to fail.
