# A removal that was made again took a file that was written after it

**Found by** the first hunt, at ae38934.

**How it showed.** A mount ran `rm out` or `mv dir dir.old`, and stalled before storing that. Another then opened the old file, wrote and
synced it. The first came back, made its change again, and the file was gone from its path with no error anywhere.

**Cause.** A change's premises are the keys that it read. An open for writing changes no key, and a write changes none of the directories above.

**Fix.** The roster lists a writer as absent until its redone changes are durable. Meanwhile the other mounts report the files that they
open for writing, and the directories above whatever they write (`mount/uses.rs`). The steward passes that on ahead of any grant. Taking
a name from such a file, or moving such a directory, is a conflict (`mount/redo/meanwhile.rs`).
Touching those inodes' attributes would have needed no message, but every unsaved create in those directories would then have conflicted.

**Cost.** Protocol version 12. While a writer is absent, which is 30 s after a crash, each mount reports each inode that it uses once. Those
conflicts lapse the mount that resumes. A change of steward [no longer does](steward-change-lapses-without-conflict.md).

**Test.** `resumed-removal-takes-a-later-file`, and `tools/simulator/src/tests/absences.rs`.

**Attacked.** On real mounts: a swapped symbolic link, a lock file that is opened for reading, a redo between a lookup and its open, and a thousand lookups in between.
All four broke it, and are mended ([links and locks](resumed-swap-takes-a-later-file.md), [opens](resumed-change-overtakes-an-open.md)). So is [a redo earlier in the path](resumed-move-overtakes-a-path.md).
A steward that stalls after its own move does not lapse (`stalled-steward-keeps-its-move`).
