# A failed restore of the root had replaced half of it

**Found by** a tester of backup and restore.

**How it showed.** A user's `tarn restore --replace` of a whole mount fails at a read-only directory, when it has already replaced and deleted the names before it.

**Cause.** Only a directory that the caller may write can change its parent, and the exchange moved both trees. At the first failure the scratch directory was removed, with the newer files that were in it by then.

**Fix.** Each copy first moves to a spare name beside its place, while it is writable, and is exchanged within that directory. A failure takes the earlier names back. That goes by inode numbers, so that only copies are removed, and the message says where the old trees are if it fails too.

**Cost.** One more rename for each name.

**Test.** `failed-restore-of-the-root-replaces-half`.
