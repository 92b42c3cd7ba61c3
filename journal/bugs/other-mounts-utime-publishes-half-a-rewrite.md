# Another mount's `utime` published half a rewrite

**Found by** a reviewer of the promises, by reading.

**How it showed.** One mount had emptied a file and written its first half. After `touch -d` on another, that mount read the half.

**Cause.** A chosen time had the writer commit first, since a later commit would replace it.

**Fix.** A rewrite marks its file as both new and overwritten, which 0.2.0 reads rightly, so no level is needed. A mount that chooses a time takes the first of those marks away, and recalls nothing. The commit then keeps that time, unless a write has found the mark gone, and so has come later.
For any other unsaved writes the token is still recalled. To infer the choice from the attributes [was wrong](touch-and-chmod-date-a-later-commit-back.md).

**What is left.** A second chosen time still commits the rewrite. So does the first, if the rewrite is through a mapping, or follows a shell's `>`, whose truncation is committed already.

**Test.** `other-mounts-utime-publishes-half-a-rewrite`.
