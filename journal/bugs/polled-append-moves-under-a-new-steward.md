# A guard outlasted the steward though a mount had polled

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 71e3be2d.

**How it showed.** The steward died, a mount with read-only keys showed a record by polling, and that mount ended before it found the next steward. An earlier write then moved the record.

**Cause.** The writer still had [its guard](crash-fails-a-write-beside-appends.md), and so believed that it had heard of every read. A mount that polls takes no leases.

**Fix.** While there is such a mount, the steward says so to all the others at every welcome. A mount that has once been told counts every open file as read when it has missed reports,
guard or no guard. Nor does a guard count against the suspension of such a mount.

**Cost.** On a volume with such mounts, a write beside unread appends is refused after a steward's crash, as it was before there were guards. No new message.

**What is left.** The silent steward may come back itself ([since fixed](append-moves-after-its-poller-has-gone.md) for a pause), or the mount may never have joined one that the writer knew.

**Test.** `polled-append-moves-under-a-new-steward`.

**Attacked.** A handover, and such mounts coming and going, failed no close. But word of a new one was deferred for up to 0.15 s, and a steward that died just then took it along, so the record moved.
It is now sent at once (`every_mount_hears_at_once_that_one_may_poll`, among the steward's tests).
