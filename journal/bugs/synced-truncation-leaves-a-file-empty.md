# A synced truncation gave up its room, and left its file empty

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 198b881d.

**How it showed.** On a volume that was a little over its quota, a program called `ftruncate`, `fsync` and `write`. The write was no larger than the old
contents, and failed with `EDQUOT`. That came with [the lending of room](rewrite-finds-its-room-taken.md).

**Cause.** An `fsync` before the first new write ended the file's claim to its room, even where no ordinary write could have that room.

**Fix.** Such an `fsync` ends the claim only if the old contents would fit under the limit. After `ftruncate`, the file may take the volume back to where it was.
So a rewrite that has the volume to itself always succeeds.

**Attacked.** The first fix kept the claim after every `fsync`. The room of synced truncations then counted towards the bound on lending, and another mount was
refused room on an empty volume, which stopped `quota-evaded-by-ratcheting-rewrites`.

**Cost.** If another program takes the room after the `fsync`, the rewrite gets `EDQUOT` (`synced-rewrite-finds-its-room-taken`). That case contradicts
`quota-evaded-by-ratcheting-rewrites`, in which synced truncations free over twice the quota and the limit still holds. The program has itself saved the empty file by then.

**Test.** `synced-truncation-leaves-a-file-empty`, `synced-truncation-overlooks-another-mount`, `quota-evaded-by-ratcheting-rewrites`.

**Attacked.** By somebody else. The rule left out other mounts' reservations, because those outlasted their commits for a moment. So it cut a rewrite short on a volume that
only uncommitted writes put over its limit. A commit now lowers its mount's reservation in the same transaction, and the rule counts them all.

**Since then** the rule about `fsync` [has been removed](synced-rewrite-finds-its-room-taken.md), and with it that cost.
