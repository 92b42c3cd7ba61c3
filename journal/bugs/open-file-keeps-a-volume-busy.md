# An open file made an idle volume swap its head ten times as often

**Found by** a developer who was working on related bugs, and first recorded in 0103f74a.

**How it showed.** An idle volume made a PUT every 0.6 s while a program had any file open for reading.

**Cause.** [Pages last no longer than the read lease](stale-pages-after-stall.md), and a mount kept one for every such file. But `read` makes no pages, and most files never have any.

**Fix.** A mount keeps a read lease only while a file that is open for reading has had pages. The others count as stale once the lease has run out, so their first page raises the size first, as after a cut.

**Cost.** Another mount's close of such a file waits for an idle mount to get a read lease again, as it did before pages had a term. When an idle mount is next used, it checks each of its open files once.

**What is left.** A mapped file still keeps the volume busy. The daemon cannot tell an idle mapping from a busy one, since a page that is mapped is read without entering the kernel. Without a lease it would have to take
the pages of a program that only computes every few seconds, or let them go out of date in a cut. Freshness wins over the count of requests.
An idle steward could instead give the read leases of 10 s that a slow store gets. But a mount that then stalled or died would hold the others up for 10 s and not 1.6, and so would a new mount after a crash. That was not built.

**Test.** `open-file-keeps-a-volume-busy`, and `first-sendfile-after-a-stall` for the size. `mapped-file-keeps-a-volume-busy` is expected to fail.

**Attacked.** With files that were open and idle for 6 s: only read, read ahead with `fadvise`, mapped but untouched, or given their first page just before the fault. Another mount rewrote them while theirs was cut off or paused. Mappings and `sendfile` gave the new bytes each time.
