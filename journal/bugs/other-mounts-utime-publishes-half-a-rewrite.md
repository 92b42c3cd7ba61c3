# Another mount's `utime` published half a rewrite

**Found by** a reviewer of the promises, by reading.

**How it showed.** One mount had emptied a file and written its first half. After `touch -d` on another, that mount read the half.

**Cause.** A chosen time had the writer commit first, since a later commit would replace it.

**Fix.** Each write looks at the committed attributes already, so the commit can tell that another mount has chosen a time since the last, and keeps that. No clocks are compared.
The other mount must know that there is a rewrite, whose writer does so. That marks the file as both new and overwritten, which 0.2.0 reads rightly, so no level is needed. For any other unsaved writes the token is still recalled.

**What is left.** Setting the time that the file has already still commits, since the writer would see no change. So does a rewrite through a mapping, and one that follows a shell's `>`, whose truncation is committed already.

**Test.** `other-mounts-utime-publishes-half-a-rewrite`.
