# An unlock in an outage of the fast log lapsed a healthy mount

**Found by** a tester of the core.

**How it showed.** A program ended with a shared lock while the fast log was down, and the other holder's mount stalled for 4 s. The first mount lapsed.

**Cause.** The stalled mount's lane could not be sealed, so its lease on the locks could not move. The head was still renewed, so the unlock saw no outage, and took the lease for one that would never move.

**Fix.** An unlock gives up only after a whole wait before and after which the fast log has answered. Otherwise it keeps the lock, and is tried again (`fs/src/locks.rs`).

**Cost.** A mount whose lock really cannot be given up, as beside a damaged lane, lapses 40 s later than it did.

**Test.** `unlock-in-a-fast-log-outage-lapses-a-healthy-mount`.
