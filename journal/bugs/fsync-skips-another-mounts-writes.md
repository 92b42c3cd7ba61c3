# An `fsync` skipped another mount's writes

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** An `fsync` succeeded, the other mount was killed, and bytes that it had written 3 s earlier were gone.

**Cause.** The call took the inode's lease, which brings only committed changes.

**Fix.** After its own commit it [recalls the file's write token](../no-success-on-a-loss.md#other-mounts-writes), and then takes that lease.

**Cost.** Mounts that append to one log and sync it now take turns at the token. The journal has the figures.

**Tests.** `fsync-skips-another-mounts-writes`.

**Changed tests.** `histories.py`, behind the `like-ext4` cases, required that a sync or a rename on another mount leave the writer's bytes unseen. It now requires that every mount see them afterwards. It allows no more outcomes than before.
`handed-over-writes-are-as-durable-as-their-close` required that the second mount's write be absent after the first's `fsync`. It now requires that write too, on a third mount and after the crash.
