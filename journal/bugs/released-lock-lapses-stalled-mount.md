# A stalled mount lapsed over a shared lock that it had given up

**Found by** a tester of the core.

**How it showed.** A mount renamed a file of its own, took and gave up a shared lock on another file, and was paused for 2 s. Another mount took that lock exclusively. The first lapsed, and lost its rename.

**Cause.** Giving up a shared lock does not wait for the store, so both changes of the lock are redone, and the first finds the other mount's trace. `Redo::resume` dropped the locks that had been given up only if they came before
every other lost change, though nothing was changed under this one.

**Fix.** It drops a file's locks if all have been given up, and no other lost change was made while any was held (`unused` in `mount/redo/locks.rs`). A change by any program on the mount counts, since
a lock does not say what it protects.

**Cost.** None.

**Test.** `released-lock-lapses-stalled-mount`. `change-under-a-released-lock-is-not-redone-over-a-rival` shows that a true conflict is still refused.

**Attacked.** With a change under a second taking of the lock, under another range of it and under a stored lock, and with a lock that is taken again and kept. Each still lapses the mount. A change under another file's lock does not.
