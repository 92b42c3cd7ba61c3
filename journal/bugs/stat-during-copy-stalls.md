# A `stat` waited for the whole of a `cp`

**How it showed.** A `stat` of a file that `cp` was filling waited until it had finished, or failed with `ESTALE`.

**Cause.** One COPY_FILE_RANGE can copy 4 GiB, and the kernel takes none of the target's attributes until it is answered. A `stat` that saw
a new size waited for the kernel to take it.

**Fix.** A copy ends with a short count as soon as a request is waiting for the target's attributes. Its wait for the source no longer
counts towards a deadlock.

**Cost.** More calls for a copy that somebody is watching.

**Test.** `stat-during-copy-stalls`.
