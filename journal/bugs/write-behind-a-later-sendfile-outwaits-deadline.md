# On a mount that was cut off, a write waited for 46 s behind a later `sendfile`

**Found by** a tester who was checking the promises, and first recorded in a878157c.

**How it showed.** A write at the end of a file waited 6.4 s for [its guard](crash-fails-a-write-beside-appends.md), and was staged. Meanwhile a `sendfile` had asked for the same page, and the write returned only when that failed.

**Cause.** A write returns once the kernel has dropped the pages beneath it. A READ keeps its pages locked, and had a deadline of its own. Any write that waits to see its file could meet this, with a guard or without.

**Fix.** A write whose time is running out in an outage makes the reads that hold its pages give up too, if their callers are seen to be in a call that can fail (`hurry_readers`).

**Considered.** The write could stop waiting, but recent kernels drop the same pages again after the reply (`fuse_direct_write_iter` in `fs/fuse/file.c`).
It could do without the guard once the read lease has ended, but then a close just after a steward's crash would lose its writes again.

**Cost.** Such a `sendfile` fails once the write has waited for about 39 s, which can be before its own 40 s are up.

**What is left.** A program's own fault [cannot be failed](waiting-fault-outwaits-deadline.md), and under a daemon that cannot see its callers every read of a page may be one. A write behind that waits for the whole outage.

**Test.** `write-behind-a-later-sendfile-outwaits-deadline`.

**Attacked.** No write or `sendfile` failed through a cut of 30 s, nor when the daemon was paused for 35 s in a longer one. In a lasting cut, with one `sendfile` for each of 30 files, no call waited over 41 s.
With two for each, **the first waited for 73 to 77 s in about one file in eight**, in the kernel's second try at its page. Before this fix the longest wait was the write's 46 s, and at 71999aae none was over 41 s. That has [been mended](two-sendfiles-beside-a-write-outwait-deadline.md).
