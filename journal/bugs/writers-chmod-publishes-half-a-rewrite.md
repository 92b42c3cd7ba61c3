# A `chmod` that only took permissions away published half a rewrite

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 5826feac.

**How it showed.** A program made a file private between two writes of a rewrite, and other mounts saw the first part alone. Under a daemon that cannot see its callers, such a `chmod`
failed with `EIO` if a lapse had lost the file's writes.

**Cause.** The writer's change of attributes was [always part of the commit](attributes-publish-half-a-rewrite.md), so that it would not describe the old bytes.

**Fix.** A mode that grants nothing new is as true of the old bytes as of the new: it exposes nothing, and makes nothing look up to date. So it is treated as another program's change is, whoever makes it.

**Cost.** One more look at the inode, for a change by the writer during a rewrite.

**Test.** `writers-chmod-publishes-half-a-rewrite` and `unseen-lost-writes-refuse-attributes`.

**Why no fix is possible** for the rest. Once a change of attributes has returned, no mount may see the old attributes. That leaves a choice of bytes to show with the new ones.
Before the first write it is between an empty file, which a rewrite must never show, and the old bytes (`attributes-overtake-an-unfinished-rewrite`).
After a write it is between the old bytes and those written so far. `writers-widening-chmod-publishes-half-a-rewrite` asks for the first and `widening-chmod-exposes-old-bytes` for the second, after
the same calls. The second wins, since it keeps private bytes private and `make` right. Other mounts could only be made to wait for the close, which may never come.
To stage such a mode with the writes would satisfy both open cases, but only by hiding a `chmod` that has returned, for as long as the file stays open, and losing it with the writes. That breaks a promise as firm as the other two.

**Attacked.** 80 rewrites with an `fchmod` in the middle or at the end, with and without set-id bits, by root and by the owner, all left the mode and bytes that a local filesystem leaves.
