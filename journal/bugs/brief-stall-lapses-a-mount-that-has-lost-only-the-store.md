# A brief stall lapsed a mount that had lost only the store

**Found by** a tester of others' leads.

**How it showed.** A mount that was cut off from the store alone was paused for 4 s. It lapsed 30 s later, and lost its unsynced writes.

**Cause.** A suspension ends the link, and a mount dialled only after a read of the head.

**Fix.** While it cannot read the head, a mount with no link dials its last steward once a second, until it hears of a later one (`next_redial` in `coordination/src/election.rs`). That is as safe as a link that never broke, since a replaced steward can give no read lease.

**Cost.** None. If the steward also changes while the mount is suspended, it still needs the store to find the next.

**Test.** `brief-stall-lapses-a-mount-that-has-lost-only-the-store`.
