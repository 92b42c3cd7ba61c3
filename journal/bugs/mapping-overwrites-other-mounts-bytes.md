# A mapped page was written back whole, over another mount's bytes

**Found by** the first hunt, at ae38934.

**How it showed.** One mount stored into a page through a mapping, and another wrote and synced a different byte of it. That byte went back
to what it had been.

**Cause.** The kernel writes pages back whole, and does not say which bytes were stored to.

**Fix.** The daemon keeps a *twin* of each page that could be stored to, and only bytes that differ from it are stores (`nodes/twins.rs`).
Staging just those would leave a linker's output in millions of fragments. So the gaps are filled from the file as it is then, and that
*filler* gives way, in reads and in the commit, wherever the committed extents under it have changed (`filler.rs`). Past 64 MiB a twin is
only a hash, and a write-back fails if another mount has changed its page.

**Cost.** Twins take up to 128 MiB for a mount, which covers about 2 GiB of pages. A file's filler is tracked in up to 16,384 stretches
between commits. Beyond those bounds [whole pages can still win](scattered-stores-overwrite-other-mounts-bytes.md). A write-back reads
the bytes that it replaces, so it can wait for the store. A store of the value that a byte already has changes only the file's
time.

Filling 256 MiB through a mapping took 1.9 s in a debug build, against 0.75 s in a release build of the old code.

**Test.** `mapping-overwrites-other-mounts-bytes`, `writers-share-mapped-pages`, `large-mapping-overwrites-other-mounts-bytes`.

**Attacked.** With random stores, writes, holes, truncations and drops of pages against a model, from one thread and four, on one mount and
two, with copies and with hashes. Also with gold, SQLite in WAL mode with mappings, LMDB with and without `MDB_WRITEMAP`, and an outage of 8
s. Those held. Aimed cases found `repeated-stores-lost-after-an-error`, `killed-write-takes-mapped-stores`, `same-stores-leave-old-time` and
`scattered-stores-fill-memory`, which are fixed, and `same-stores-mix-with-other-mounts-write`, which cannot be. By reading, one hashed page
in conflict failed every page of its request, and so did a page beyond the end of the file. Now only a page in conflict fails.
