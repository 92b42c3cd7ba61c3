# A restart took an empty lock file for lost writes

**Found by** a tester of the clients. It shows on f13bc70f too.

**How it showed.** A program held a lock on an empty file that it had opened with `O_TRUNC`. After a kill, others' locks gave `EIO`, its batch gave 125, and its directory could not be renamed.

**Cause.** The truncation stayed staged for as long as the lock was held, and so counted as lost.

**Fix.** A request for a lock first commits its handle's truncation, if that is all that is staged and the file was empty. Another mount's open would have done the same.

**Not chosen.** Not to record such a truncation as unsaved. Its change of the file's times would be lost in silence.

**What is left.** A truncation that comes after the lock, or cuts bytes off, is still a write that a kill loses.

**Cost.** That commit comes before the lock, and not at its end. It does not wait for the store.

**Test.** `restart-takes-an-empty-lock-file-for-lost-writes`.
