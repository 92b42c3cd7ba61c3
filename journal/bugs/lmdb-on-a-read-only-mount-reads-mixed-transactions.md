# LMDB on a read-only mount reads mixed transactions

**Found by** a tester of the clients.

**How it showed.** A second mount with `--read-only` does not refuse an LMDB database that another mount is using. One read transaction there silently gives missing keys or later transactions' values.

**Cause.** LMDB takes `EROFS` from its lock file to mean that nobody can write. So it never asks for the lock by which other mounts are refused.

**Fix.** A read-only mount knows such a reader by the length and the magic number of its first read, and by the lock file beside the data (`fuse/src/programs/lmdb/lockless.rs`).
That read gives `EBUSY` while the lock file is locked. If the data changes later, the mount refuses its pages until that reader has closed it, which brings `SIGBUS`.

**What is left.** A later writer [is now refused](lmdb-reader-on-a-read-only-mount-dies-between-transactions.md), unless the reader has read-only keys. A read-only bind mount of a writable mount is not covered.

**Cost.** With those, a reader is killed by a later commit even between its transactions. A read-only mount keeps each file's name, and looks through its handles for each READ of pages.

**Tests.** `lmdb-on-a-read-only-mount-reads-mixed-transactions` and `lmdb-on-a-read-only-mount-mixes-in-a-later-writer`.

**Replaced** by [a refusal](../read-only-keys.md).
