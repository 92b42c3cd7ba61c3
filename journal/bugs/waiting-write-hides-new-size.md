# After a stall, `sendfile` stopped at the old size while a longer write waited

**Found by** the promise check (`wires`, seed 832799). 58f9eee7 has it too.

**How it showed.** A mount was paused while a write past a file's end waited for the token. Another mount grew the file by less, and synced it.
Once the first was back, `sendfile` there gave the new bytes cut off at the old size, until the write had returned.

**Cause.** The first page that is read after a stall raises the kernel's size, unless the record says that it is large enough.
The record counts a WRITE from when it arrives, since the kernel zeros no page below its end from then on. But the kernel takes that size only when the call returns.

**Fix.** Raising goes by the size from before such a write, which was already kept for `stat`.

**Cost.** At most one more notification for each version of a stale file that is also being written.

**Test.** `waiting-write-hides-new-size`. A first try began the write during the stall, and showed nothing.
