# An open-file-description lock outlived its file

**Found by** the first hunt, at ae38934.

**How it showed.** A program locked byte 0 with `F_OFD_SETLK`, closed the file, opened it again and locked byte 1. About once in a thousand
times, byte 0 stayed locked until the second descriptor was closed.

**Cause.** The kernel names such an owner after the address of the open file, which the next open reuses. A new handle that locked before the old
one's release took over all that was locked under that name.

**Fix.** The adapter remembers through which handle each stretch was locked. A release unlocks all of its owner's bytes but those of other handles.
A lock that was granted while such a release ran is asked for again, since the release may have taken it too.

**Cost.** None.

**Test.** `ofd-lock-outlives-its-close`.

**Attacked.** For 15 s, four programs on two mounts for each kind of lock reopened a file, locked or upgraded, and gave up at random. No lock had two holders, and none was left.
