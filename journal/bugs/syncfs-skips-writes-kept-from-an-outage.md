# `syncfs` skipped the writes that were kept from an outage

**Found by** a review of the design, at f13bc70f.

**How it showed.** A program exited in an outage. `syncfs` then succeeded at once, and a crash lost the program's writes.

**Cause.** `sync_all` went through the kernel's open handles. A handle whose release is waiting out an outage is not among them.

**Fix.** It also commits every file that has staged writes in the filesystem's own table.

**Cost.** Such a `syncfs` waits for the store, and fails after 40 s.

**Tests.** `syncfs-skips-writes-kept-from-an-outage`.
