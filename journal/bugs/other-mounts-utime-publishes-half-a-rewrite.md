# Another mount's `utime` publishes half a rewrite

**Found by** a reviewer of the promises, by reading. It is still open.

**How it showed.** One mount had emptied a file and written its first half. After `touch -d` on another, that mount read the half.

**Cause.** A chosen time has the writer commit first, since a later commit would replace it. No promise requires that commit.

**Fix.** None was tried. The time could be handed to the writer, and applied at its commit.

**Test.** `other-mounts-utime-publishes-half-a-rewrite`, which holds without the `touch`.
