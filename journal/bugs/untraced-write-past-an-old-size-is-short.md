# A large write that could not be inspected stopped at another mount's bytes

**Cause.** Its first piece ended beyond the size that the kernel knew. So the second began just where a new call with `RWF_APPEND` would, and was [refused like one](unseen-writes-at-the-end-fail.md).

**Fix.** If the file is longer than such a piece's end, the kernel is given the true size before the piece is answered. The writer has the file's lock, so no later append can begin there, and the next piece is not in doubt.

**Not chosen.** Telling the calls apart by `IN_MODIFY`. Linux's AIO raises none, so its append would overwrite.

**Cost.** One look at the file's attributes for each such piece that may extend the file and does not begin at its end.

**Test.** `untraced-write-past-an-old-size-is-short`.
