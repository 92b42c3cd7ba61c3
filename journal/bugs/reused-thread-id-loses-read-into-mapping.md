# A thread with a reused id lost a `read` into a mapping

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in bf66863b.

**How it showed.** A thread without a mapping read from the mount and ended. A later one with the same id read into a mapping, whose pages
were dropped meanwhile, and the file never got the bytes.

**Cause.** [The look at a reader](read-into-mapping-lost.md) was skipped for threads that were known to have no mapping, and those were
known by their ids alone.

**Fix.** Each is also known by the number of its inode in `/proc`, which a later thread does not share. The set of files that may be mapped
is now weeded out as it grows, too.

**Cost.** While any file may be mapped for writing, every read costs one `stat` in `/proc`.

**Test.** `reused-thread-id-loses-read-into-mapping`.

**Attacked.** Beside a program that kept mapping the file, 600 reads into new mappings all arrived: from a thread that had just read without one, from
a new thread, and from a child.
