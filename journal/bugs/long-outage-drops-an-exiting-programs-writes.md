# A long outage drops the writes of a program that exits

**Found by** the author of [the fix for exits](exit-frees-a-lock-before-unattributed-changes.md), and traced further by its tester.

**How it showed.** Programs ended 8 s into an outage, with files open. The mount never lapsed, but 80 to 160 s later it threw their writes away, and only its log said so. 0c457dc2 does the same.

- One had exited with status 0, and `tarn umount` later succeeded.
- The next holder of a lock found the old bytes, with `flock` and with `fcntl` on a lock file, and with `flock` on a second descriptor of the file itself.
- SQLite in WAL mode with `synchronous=NORMAL` lost a committed transaction.
- SQLite with `synchronous=OFF` kept 288 of the 300 rows that an unfinished transaction had changed. The database's writes were committed, and its journal's were not.

A file that was written and locked through one descriptor was safe, and so was SQLite with `synchronous=FULL`. So was everything in an outage of about a minute.

**Do the promises allow it?** No. It breaks 56, and 53 for the locked file itself. By 81 `tarn umount` succeeds only when everything is saved, and by 68 a mount outlasts any outage.
67 lets a close fail, but no program is told that it did. Only the file that a lock file guards is outside them, since 53 asks for that to be closed or synced.

**Cause.** A release waits out an outage only if no close of its handle has failed, since that is taken to have reported the loss. The kernel discards the errors of an exit's closes.

**Fix.** A close that fails to a thread which is exiting, or being killed, does not count as a report. So the release keeps the writes until the outage is over, as it does [a mapping's last stores](outage-loses-stores-at-the-last-unmapping.md).
Nor does that close undo an earlier report, so writes that have failed to a living program [still end with their descriptor](failed-close-writes-come-back.md).

**Cost.** The writes stay in memory for as long as the outage lasts. A failed close reads `/proc` twice.

**What was left.** The closes of `exec`, and exits that the daemon cannot see, have [an entry of their own](long-outage-drops-writes-at-an-unseen-exit-or-an-exec.md).

**Test.** `long-outage-drops-an-exiting-programs-writes` and `exit-revives-a-failed-closes-writes`.

**Attacked.** In outages of 100 and 175 s, the next holder on another mount found the writes in all 28 scenes: `flock` and `fcntl`, a lock file opened first or last, and an exit, a second thread, `abort`, `SIGKILL` or `SIGTERM`, also amid a `close`.
On 3f2acc65 the longer outage lost them. The kept writes never replaced a later, synced write, from either mount. If their mount is cut off as the outage ends, a reader that takes no lock still finds the old bytes, as it did before.
