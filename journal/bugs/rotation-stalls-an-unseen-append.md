# Rotating a log held each append up for 2 s

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 4ab0122f.

**How it showed.** A daemon ran in a container without `CAP_DAC_READ_SEARCH`. An append to a log in the root directory took 2 s if that log was being renamed or removed, and so did the other call.

**Cause.** The first unseen append [sets up a watch](sendfile-fails-the-next-unseen-append.md), for which such a daemon reached the file through the root's lock. The `rename` had that lock and was waiting for the file's, which the append had.

**Fix.** If that way is slow, the daemon also tries the file's own name, which the `rename` keeps cached, as it does to refresh attributes. The watch for a synchronous write gains the same.

**Cost.** None. Such an append still waits for 20 ms.

**Test.** `rotation-stalls-an-unseen-append`.

**Attacked.** No append stalled when the log was removed, replaced, moved into a directory, or written with `O_SYNC` in calls of 200 KB.
