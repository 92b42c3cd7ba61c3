# Bugs

One file for each bug that has been fixed, or that a fix was tried for: how it showed, what caused it, how it was fixed, what that
cost, and which test shows it. A file has the name of its case in [tests/reproducers](../../tests/reproducers), or of the first if one bug had several.

Each file says who found the bug. For those from before 0c457dc2, that was worked out afterwards, from the first hunt's lists and the commit that first recorded the bug.

## Still open

These entries have the causes and exact conditions of [the known issues](../../docs/known-issues.md). Any other has its case's name.

| Subject | Entries |
| --- | --- |
| Lost work | [`syncfs`](../syncfs.md), [direct reads into mappings](unseen-read-into-mapping-lost.md), [writes that other mounts miss](../marks-of-unsaved-writes.md#what-is-left), [programs that outlive their writes](../programs-that-outlive-their-writes.md) |
| Wrong answers | [zeros from `sendfile`](chmod-zeros-the-last-page.md), [switched appends](switched-append-shows-the-wrong-record.md), [a new watch](../limbo.md#what-is-left), [SQLite's error](sqlite-calls-an-intact-database-corrupt.md), [`EINTR` in a run](../run-network.md#can-calls-that-never-wait-go-unstopped), [two that were not traced](../hunt-through-the-fixes.md) |
| Waits after a fault | [three rare stalls in the simulator](five-seeds-in-32000.md), [healthy mounts that are blamed](healthy-mount-is-blamed.md) |
| Unmounting | [rival commands](rival-umounts-remove-the-mount-beneath.md), [plain `umount`](plain-umount-race-removes-the-mount-beneath.md), [a frozen command](resumed-umount-removes-a-later-mount.md) |
| A daemon that may not trace | [synchronous writes](large-synchronous-write-is-short.md), [writes at the end](unseen-writes-at-the-end-fail.md), [AIO](sendfile-fails-the-next-unseen-append.md), [moved directories](unseen-rename-in-a-moved-directory-stalls.md), [changed files](unproved-reply-stalls-the-locks-next-holder.md), a hostile user's [delays](stalled-callers-take-the-threads.md) and [errors](stalled-writes-of-many-ids-fail-calls-on-open-files.md) |
| Lapses | [bursts and keepers](../second-copy.md), [`SIGBUS`](stale-pages-after-daemon-ends.md) |
| Outages | [a killed sentinel](killed-with-its-sentinel.md), [unlocks](waiting-unlock-cannot-be-killed.md), [stores](outage-loses-revoked-stores.md), [early timeouts](timeout-fails-a-call-that-has-just-begun.md) and [late ones](../promise-checks.md#runs-after-the-sentinel-took-over-revoking) |
| Waits | [an idle steward](../deaths.md#resuming-after-a-crash), [a lossy one](../fitness.md), [several faults](../going-on-in-time.md#the-waits-that-are-left), [a slow store](slow-store-serves-nothing.md), [mounts that poll](polling-mount-keeps-old-pages.md) |
| A moved directory's lock | [the refusal](left-behind-program-cannot-open-its-directory.md), [`ENFILE`](other-users-guards-leave-a-lock-two-holders.md) |
| Speed and cost | [paths](../cached-names.md#what-is-left), [followers](../followers.md#on-a-busy-machine), [busy workers](../packed-workers.md#the-second-set-of-runs), [renames](../fan-out.md#the-renames), [installs](../run-waits.md#what-is-left), [open files](open-file-keeps-a-volume-busy.md), [watchers](../inotify-by-replay.md#what-it-costs-the-main-job-and-the-busy-workspace), [extreme loads](../limits.md#extreme-loads-that-are-still-slow) |
