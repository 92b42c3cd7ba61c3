# A failed purge blocked the rollback of a damaged volume

**Found by** a tester of the fixes to cleanup. It was new in 6b2bfe45.

**How it showed.** A purge failed, and a run of the index was lost. A rollback to a sound snapshot then asked for a purge, which could never finish.

**Cause.** A rollback refused while a purge was pending, since that would take its undo. But the purge has to compact the index that the rollback is to replace.

**Fix.** The rollback still tries to finish the purge. If it cannot, the same swap of the head withdraws it, and the command says to purge again. No purge that is pending has been reported as done.

**Test.** `failed-purge-blocks-the-rollback-of-a-damaged-volume`. `failed-purge-takes-a-later-rollbacks-undo` guards the undo.
