# A reset link lapsed a mount that had lost only the store

**Found by** a tester of others' leads.

**How it showed.** A mount that was cut off from the store alone had its connections reset for a second. It lapsed 30 s later.

**Cause.** A mount dialled only after a read of the head.

**Fix.** It [dials its last steward](brief-stall-lapses-a-mount-that-has-lost-only-the-store.md) while it cannot read the head.

**Cost.** None.

**Test.** `reset-link-lapses-a-mount-that-has-lost-only-the-store`.
