# After a crash or a stall, a write beside unread appends was refused

**Found by** a developer who was working on related bugs, and first recorded in 56ca0900.

**How it showed.** A mount had staged a write at the end of a log, and others appended there. If the steward then died or stalled, or an appender did, the close failed with `EIO`, though nobody had read the records.

**Cause.** The failed mount [might have read them](handover-fails-a-write-beside-appends.md) and told nobody. The lease that it would have read with is the one that appending and `stat` need too, so leases proved nothing.

**Fix.** A lease of its own, the file's *guard*. The first staged change beyond the committed end takes it exclusively, and whoever reads a file's appends needs it shared. Leases outlast a steward and other mounts' suspensions,
so a mount that still has the guard knows that it has heard of every read. A steward's own mount that is replaced and suspended keeps that knowledge, since it is sent all its successor's reports.
A mount that [polls](../../docs/architecture.md#failure) takes no leases, so it now names what it has shown when it joins, and that counts in spite of any guard.

**Cost.** Protocol 14. A round trip at the first write beyond the end of a file that other mounts hold, in each commit, and one more for the next mount that reads its appends. Either waits for a stalled holder, as other calls do.

**Test.** `crash-fails-a-write-beside-appends`, `stall-fails-a-write-beside-appends`, `polled-append-moves`, and `read_appends.rs` in the simulator, with the guard and without.

**What is left.** The guard is lost to a mount that reads the file while it is blank or ends in an append, to another that writes beyond its end, and by the suspension of a holder that is not the steward. Word of reads then decides, as before
(`crash-fails-a-write-to-a-followed-log`). To do better, every read of a new record would have to wait for the store.

A steward that stalls together with another mount has no guard by the time it hears that its successor has suspended that one (`two-stalls-fail-a-write-beside-appends`). Its old guard would
do only if that mount had never joined the successor, and the report does not say so.

A mount that has polled, and stalls or ends before it has joined a steward, leaves no sign anywhere, since its keys cannot write ([more on that](append-moves-after-its-poller-has-gone.md)). That was so already if the silent steward came back.
If it is replaced, [only a mount that had never joined](polled-append-moves-under-a-new-steward.md) goes unnoticed. It takes a volume whose head has stood still for 2.6 s. To allow for it would refuse these writes after most crashes again, on volumes that have no such mount.

**Attacked.** Four mounts appended, read and wrote beyond the ends of two logs for 80 s, with pauses of up to 5 s. No call took over 5.5 s, no mount lapsed, and with one such writer for each log none of 2,624 records was lost.
With four, one of 1,716 was overwritten. We then timed every call of four such writers for each log. In every overwrite the plain write had returned after the append began, and 71999aae showed the same.
When no seek and write overlapped an append or a close, none of 8,607 records was lost. When they could overlap the writers' closes, 7 of 3,137 were: a size from `lseek` does not count as a read, so a record can move to where
another writer is about to write (as at 71999aae, and [since fixed](write-at-an-old-size-meets-a-moved-append.md)). To count sizes would refuse the earlier write after any `ls -l`.
The guard [did hide a poller's read](polled-append-moves-under-a-new-steward.md), which is mended.
