# An unlock failed, and the lock went while its program relied on it

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 35347606.

**How it showed.** An SQLite reader in WAL mode ended a transaction in an outage of 50 s. Afterwards a checkpoint went past its next transaction, which saw half of another's.

**Cause.** [The deadline for unlocks](calls-wait-beyond-40-s.md) failed the call and freed the lock later. SQLite takes a failed unlock to mean that it still has the lock, and does not take it again.

**Fix.** An explicit unlock waits out an outage, as it did before (`fuse/src/adapter/locks.rs`). It holds nothing while the mount is out of reach. A `close` keeps its deadline, since every program knows that it ends the lock even if it fails.

**Not chosen.** Failing and keeping the lock. Many programs ignore the error, and an idle one would block all others for as long as it lived. Nor can it succeed before its file's writes are stored.

**Cost.** An explicit unlock can take longer than 40 s, unless [its program is killed](waiting-unlock-cannot-be-killed.md).

**Test.** `failed-unlock-frees-a-lock-in-use`. `unlock-outwaits-deadline` shows the cost, and is expected to fail.

**Attacked.** An unlock of a `flock` with unsaved writes, in an outage of 98 s, with a handled signal every second. It returned only afterwards, and the writes were stored.
