# A stalled mount's room was given out twice

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in ea4be821.

**How it showed.** A program emptied files with `O_TRUNC`, and its mount stalled. Another mount gave their room to new files, and the rewrites then had it too.
Each stall added a quota. The same went for writes that were staged when the mount stalled.

**Cause.** A reservation counted only while its writer was live. But a suspended mount comes back with all that it had staged, and all its promises.

**Fix.** A reservation counts for as long as its mount may resume (`fs/src/quota/reservations.rs`). Meanwhile it gives no room, since its staged truncations may never be committed.
The roster says which suspended mounts have crashed, so that their room is free as soon as before, and the mounts tell a new steward of those. A mount that lapses drops the charges of what it has lost.

**Cost.** The roster has a new field, so the protocol has version 14. When a whole machine dies, and so no port refuses the steward, its uncommitted writes count for 30 s and not for 2.
A firewall that rejects connections makes a mount look crashed, and its room can then still be given out twice.

**Test.** `stalled-rewrites-take-a-volume-over-its-quota`, `stalled-writes-take-a-volume-over-its-quota`, and `quota-follows-a-model`, which takes another seed from `SEED`.

**Attacked.** That model found that a crashed mount's room was taken again if the steward changed within 30 s, since the next did not know of the crash.
Crashes of a lone mount and of a peer freed their room within 2 s, and dead machines and long stalls within 33 s, be that the steward's or not. Each new steward begins that wait anew,
so a dead machine's writes go on counting while mounts of under 30 s follow each other without a pause.
