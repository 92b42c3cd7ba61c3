# A commit destroyed what another mount had confirmed after its calls

**Found by** the first hunt, at ae38934.

**How it showed.** With no fault, closing a file that had been opened with `O_TRUNC` erased what another mount had since written and fsynced. A plain write, or an append
that `fallocate` had pinned, overwrote a later append. And a mount with a staged truncation did not show the appends that its commit would keep.

**Cause.** Staged changes were laid over whatever the file held at the commit. There was one exception, for a truncation followed by nothing but appends, and only the commit knew of it.

**Fix.** A staged change does away only with the bytes that it found (`fs/src/merge.rs`). Each notes the chunks in its way, and a chunk's number says whether it was appended. Later appends go behind
the staged bytes, and later writes outlast a truncation in place. Reads and `stat` use the same merge. If both sides cannot be kept, the commit is refused and [recorded as a loss](fsync-hides-dropped-mapping-stores.md).
An append that has been read must not move, so readers tell the other mounts through the steward (`mount/shown.rs`). Moving the *write* instead would have put its program's next one on top of it.
Committing first would have shown half a rewrite at every `stat`.

**Cost.** A write at an offset takes a shared lease on its file, which is a round trip if another mount has just committed it, and it may wait once for 6.4 s in an outage. A truncation lists the fragments that it removes
at the call too. A read of appended bytes that nobody has read sends one message. The protocol's version rises, and an appended chunk's number takes up to nine more bytes before compression. The stored format is the same.

**Test.** `truncation-erases-later-writes`, `append-overwritten-by-earlier-write`, `append-overwritten-by-pinned-append` and `staged-truncation-hides-appends`;
`posix/turns.rs`; and the simulator, whose reference predicts every byte of a merge, and which refusals are allowed.

**Attacked.** About 3,500 random scripts of writes, appends, truncations, holes, reads and closes on three mounts, with every commit checked, some under daemons in a container. Also writes made while
cut off, killed writes beside appends, and volumes of the previous build. That found [appends that moved after a read](read-append-moves.md), [a count that wraps](truncation-count-wraps.md)
and [a dropped append](rewrite-drops-unseen-append.md). A plain write over a mount's own uncommitted append [moved with that append](write-over-an-own-append-moves-with-it.md).

**Changed test.** The simulator now dates a truncation from its staging, and not from its return. Read by somebody else, that is as strict: the date still lies within the call, and the reference still predicts one exact result from it.
