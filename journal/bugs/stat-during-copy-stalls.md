# A `stat` waited for the whole of a `cp`

**Found by** the first hunt, at ae38934.

**How it showed.** A `stat` of a file that `cp` was filling waited until it had finished, or failed with `ESTALE`.

**Cause.** One COPY_FILE_RANGE can copy 4 GiB, and the kernel takes none of the target's attributes until it is answered. A `stat` that saw
a new size waited for the kernel to take it.

**Fix.** A copy ends with a short count as soon as a request is waiting for the target's attributes. Its wait for the source no longer
counts towards a deadlock.

One large synchronous write did the same, and cannot be cut short. So a size that a write under way has staged no longer counts as a change:
the kernel takes it by itself when the call ends.

**Cost.** More calls for a copy that somebody is watching.

**Test.** `stat-during-copy-stalls`, `stat-beside-slow-sync-write`.

**Attacked.** Beside `copy_file_range` of 100 MiB, a read, `sendfile`, a listing, `access` and a `stat` after another mount's `touch` each took under
40 ms. The copies were exact.
