# LMDB lost keys when its lock file was a link

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in ae3305e7.

**How it showed.** `lock.mdb` was a symbolic link to a file of another name. Two mounts used the database at once, and up to a third of the committed keys went missing.

**Cause.** The [rule for LMDB](lmdb-two-mounts.md) applied only to files with a lock file's name, and the kernel resolves a link without telling the mount which name led there.

**Fix.** The magic number alone marks a lock file.

**Cost.** Any program's shared lock on exactly the first byte of a file now reads that file's first four bytes, and drops its cached pages if the program had a lock on it already.

**Test.** `lmdb-lock-file-is-a-link`.

**Attacked.** With a link at either file, a process that did not sync [gave up its lock before its data was saved](lmdb-data-outlasts-its-lock.md).
