# An unmount that could not read the head again overlooked a stranded chunk

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 2f2adc3d.

**How it showed.** The last mount closed a volume with a chunk that was [stranded](fork-lacks-a-stranded-chunk.md) in the fast log. Its next read of the head failed, and
`tarn umount` succeeded. The unmount of a read-only mount of that volume then failed, though it had left nothing there.

**Cause.** Every unmount asked the store what state the volume was in. That request can fail, and its answer does not say whose doing the state is.

**Fix.** The daemon looks at the last head that it sent itself. Only the mount that closes the volume sends one without a steward.

**Cost.** None. It saves a read at every unmount of a volume with a fast log.

**Test.** `umount-cannot-reread-the-head`.

**Attacked.** It held when the replies to the closing mount's writes of the head were lost, and three healthy mounts that left at once all succeeded.

**The case sometimes failed to set its scene.** It killed the writer as soon as its close had returned. If the steward had not yet heard that the batch was stored, it stored its own intact copy, and nothing was stranded.
The writer now makes a directory first, whose round trip follows that news. With 15 copies on one or two cores, the scene failed in 8 of 120 before, and in none of 180 after. What the case requires is unchanged.
