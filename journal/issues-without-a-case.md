# Which known issues have no case, and how do we know of them?

[The known issues](../docs/known-issues.md) say only what can happen. This entry keeps how we know, for those that no reproducer shows, and where the causes of the others are written down.

## Found by reading the code

Nobody has seen these happen:

- A program that has outlived lost writes sees their file without them, through a mapping, `sendfile` or io_uring ([the design](programs-that-outlive-their-writes.md)).
- Writes that an outage has kept do not hold up their directory's rename or `fsync`.
- A purge does not wait for an earlier release ([late PUTs](late-puts.md)).
- The daemon misses a direct read into a mapping, by a program that it may not trace or that has only just opened its source ([the bug](bugs/unseen-read-into-mapping-lost.md)).
- A mapping with hundreds of dirty pages shows old bytes after a long cut.
- A rename gives `ESTALE` when there are two reasons to start it again, or holds up its mount's other renames.
- An LMDB writer waits for ever after a restart.
- A mapping shows the wrong record after [a switch to `O_APPEND`](bugs/switched-append-shows-the-wrong-record.md).
- A full or failing cache disk, a firewall that rejects, and a detached mount without root ([where the documents disagreed](where-the-documents-disagreed.md)).
- A stalled cleanup of a8b8603e defeats a rollback's pin.
- A firewall that goes by cgroup judges a member that has moved by the cgroup of its `tarn run` ([the fix that left that](bugs/guest-gets-round-its-cgroups-firewall.md)).
- [A new watch](limbo.md#what-is-left) hears a made-up name, and one that is sent to another process misses changes.

## Seen and not traced

- `EIO` from files that three untraced mounts of an overloaded machine were writing, a pod of the CSI driver that could not be deleted, zeros from `sendfile` beside a change of attributes, and an rsync that never ended after its daemon had. [The hunt through the fixes](hunt-through-the-fixes.md) has two of them.
- [An earlier check](promise-checks.md#every-profile-and-scenario-just-before-7bab061e) saw an inotify event that never came, a `tarn destroy` that took killed mounts for live ones, and errors on healthy mounts of an overloaded machine.
- [A cached mount](cached-mounts.md) hung as a whole in 1 of 12 runs of a race with watches. The likely cause was mended, and 56 runs then held.
- In three scenes of [an attack](attacks/rejoins-and-merges.md#held), a shell that entered a cut-off mount with read-only keys and ran `cat` had not ended after 100 s.

## Seen by one check only

- A daemon that [waits for its own write-back](attacks/untried-limits.md#a-daemon-waits-for-its-own-write-back) hung in 4 runs of 4. It has no case, since one would have to change the machine's cgroups, and leaves processes that cannot be killed if it is cut short.
- A machine with hundreds of busy mounts for each core was [swamped in one run](packed-beside-disks.md#overload) of ten minutes. That costs only time, so the benchmark shows it, and no case.
- Only [the simulator](last-checks.md#the-simulator) has shown a healthy mount that is suspended after its links are reset.
- The checker's `long-outage` and `long-stalls` can fail on the `fsync` that reports an outage's failed close again.
- The `EIO` from `msync` beside another mount's slow upgrade was seen once, on an overloaded machine.
- The stall of over 20 s among 256 mounts was seen [on separate machines](busy-on-separate-machines.md).

## Where the causes are

An issue that has a case has its cause in that case's text. These entries have the causes and exact conditions of others.

| Subject | Entries |
| --- | --- |
| Lost work | [`syncfs`](syncfs.md), [direct reads into mappings](bugs/unseen-read-into-mapping-lost.md), [writes that other mounts miss](marks-of-unsaved-writes.md#what-is-left), [programs that outlive their writes](programs-that-outlive-their-writes.md) |
| Wrong answers | [zeros from `sendfile`](bugs/chmod-zeros-the-last-page.md), [switched appends](bugs/switched-append-shows-the-wrong-record.md), [a new watch](limbo.md#what-is-left), [SQLite's error](bugs/sqlite-calls-an-intact-database-corrupt.md), [`EINTR` in a run](run-network.md#can-calls-that-never-wait-go-unstopped), [two that were not traced](hunt-through-the-fixes.md) |
| Waits after a fault | [three rare stalls in the simulator](bugs/five-seeds-in-32000.md), [healthy mounts that are blamed](bugs/healthy-mount-is-blamed.md) |
| Unmounting | [rival commands](bugs/rival-umounts-remove-the-mount-beneath.md), [plain `umount`](bugs/plain-umount-race-removes-the-mount-beneath.md), [a frozen command](bugs/resumed-umount-removes-a-later-mount.md) |
| A daemon that may not trace | [synchronous writes](bugs/large-synchronous-write-is-short.md), [writes at the end](bugs/unseen-writes-at-the-end-fail.md), [AIO](bugs/sendfile-fails-the-next-unseen-append.md), [moved directories](bugs/unseen-rename-in-a-moved-directory-stalls.md), [changed files](bugs/unproved-reply-stalls-the-locks-next-holder.md), a hostile user's [delays](bugs/stalled-callers-take-the-threads.md) and [errors](bugs/stalled-writes-of-many-ids-fail-calls-on-open-files.md) |
| Lapses | [bursts and keepers](second-copy.md), [`SIGBUS`](bugs/stale-pages-after-daemon-ends.md) |
| Outages | [a killed sentinel](bugs/killed-with-its-sentinel.md), [unlocks](bugs/waiting-unlock-cannot-be-killed.md), [stores](bugs/outage-loses-revoked-stores.md), [early timeouts](bugs/timeout-fails-a-call-that-has-just-begun.md) and [late ones](promise-checks.md#runs-after-the-sentinel-took-over-revoking) |
| Waits | [an idle steward](deaths.md#resuming-after-a-crash), [a lossy one](fitness.md), [several faults](going-on-in-time.md#the-waits-that-are-left), [a slow store](bugs/slow-store-serves-nothing.md), [mounts that poll](bugs/polling-mount-keeps-old-pages.md) |
| A moved directory's lock | [the refusal](bugs/left-behind-program-cannot-open-its-directory.md), [`ENFILE`](bugs/other-users-guards-leave-a-lock-two-holders.md) |
| Speed and cost | [paths](cached-names.md#what-is-left), [followers](followers.md#on-a-busy-machine), [busy workers](packed-workers.md#the-second-set-of-runs), [renames](fan-out.md#the-renames), [installs](run-waits.md#what-is-left), [open files](bugs/open-file-keeps-a-volume-busy.md), [watchers](inotify-by-replay.md#what-it-costs-the-main-job-and-the-busy-workspace), [extreme loads](limits.md#extreme-loads-that-are-still-slow) |
