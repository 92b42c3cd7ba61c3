# A mode or a time was shared and stored before the write that it followed

**Found by** the first hunt, at ae38934.

**How it showed.** `cp -p` truncates, writes, sets the time and the mode, and closes. Until the close, and for good after a crash, the file had its old bytes with the new time and mode.

**Cause.** A change of attributes was a transaction of its own, whatever was staged.

**Fix.** It commits the file's staged writes, in the same transaction. Two transactions would have let a crash leave new, private bytes under the old mode.
Staging the attributes instead would have hidden a `chmod` that had returned.

Many programs call `fchmod` or `fchown` between `O_TRUNC` and their first write. That commits nothing, since other mounts would see an empty file, so such a mode
does apply to the old bytes until the commit.

**Cost.** The call waits for a large file's upload, which its close would have waited for, and fails if the commit does.

**Test.** `attributes-overtake-their-bytes`, and `posix/turns.rs` for the empty file.

**Attacked.** Each kind of attribute was set at each stage of a rewrite, by the writer and by another program. The first form of this fix [published empty and half-written files](attributes-publish-half-a-rewrite.md), and missed extended attributes.
