# An `exec` told of a lost close

**Found by** a tester of the clients.

**How it showed.** The end of ETXTBSY tells an outsider of a run's close that a crash then loses.

**Cause.** The kernel counts a file's writers itself. A program that had been synced had no unsaved change, so nothing held the outsider's open.

**Fix.** A member's close of an executable that it had open for writing waits for the run's last close, unless that is the file's own.

**Cost.** One wait for the store, for such a close.

**Test.** `exec-tells-of-a-lost-close`.
