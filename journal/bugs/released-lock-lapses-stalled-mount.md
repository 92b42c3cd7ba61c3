# A stalled mount lapses over a shared lock that it had given up

**Found by** a tester of the core.

**How it showed.** A mount renamed a file of its own, took and gave up a shared lock on another file, and was paused for 2 s. Another mount took that lock exclusively. The first lapsed, and lost its rename.

**Cause.** Giving up a shared lock does not wait for the store, so both changes of the lock are redone, and the first finds the other mount's trace. `Redo::resume` drops the locks that have been given up only if they come before
every other lost change, though nothing was changed under this one.

**Test.** `released-lock-lapses-stalled-mount`. It holds with no lock, and with the lock before the rename.
