# After racing appends, `sendfile` ended a record early

**Found by** the first hunt, at ae38934.

**How it showed.** Two mounts appended and synced, and in about 1% of rounds `sendfile` on one of them then stopped short, until the next
`stat`.

**Cause.** The kernel takes an append's offset from its size, and afterwards raises the size to that offset plus the length. If an alert
raised the size in between, the length was never added. The daemon followed the same rule, and so believed the kernel to be up to date.

**Fix.** A writer's close or fsync compares the real size of a file that has been appended to with the kernel's, and brings the kernel up to
date if they differ.

**Cost.** A look at the attributes in each such call, if the file is also open for reading on that mount.

**Test.** `racing-appends-short-sendfile`.

**Attacked.** A close, `O_SYNC`, `RWF_APPEND` and `fdatasync` held, with a separate reader. An append that was committed by an unlock still left
`sendfile` short, in about 2.5% of rounds. An unlock and a close in a batch now make the same comparison (`unlocked-append-short-sendfile`).
