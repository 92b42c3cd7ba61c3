# A removed file that another mount held did not count

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 777c8680.

**How it showed.** A user opened each file on one mount and removed it on another, and so kept any amount of data readable under a quota.

**Cause.** Only the mount that removed a file, and those that wrote to it afterwards, charged for it. A reservation was one sum, so if readers
had charged too, a file would have counted once for each of them.

**Fix.** Every mount that holds a nameless file charges for it, and its reservation lists the 1,024 largest by inode, so that each counts once
(`fs/src/quota/nameless.rs`). A mount learns of the removal from its feed. Its kernel takes such a file for one with a name, and keeps it cached. So the mount
asks five times a second whether the file is still held, as a compaction would (`fs/src/quota/following.rs`).

**Cost.** Under a quota, a mount has its kernel evict the files that others remove. A read-only mount can store no reservation, so what it holds still does not count.

**Test.** `quota-evaded-by-reading-on-another-mount` and `quota-evaded-by-holding-on-another-mount`.

**Attacked.** Watches on files that another mount removed or replaced got the same events of removal with a quota as without. Two gaps have cases:
`quota-evaded-by-reading-on-a-read-only-mount`, and [one that came with this fix](many-nameless-files-count-twice.md). [Both are closed](thousands-of-nameless-files-count-twice.md), and reservations list no files any more.
