# A rename publishes zeros in place of stores to a mapping

**Found by** a tester of the clients and connectors.

**How it showed.** A program sized a new file, filled it through a mapping, renamed it over the old one and synced the directory. Another mount read zeros. After a crash the old file was gone, and the new one was all zeros. `link` shows the zeros too.

**Cause.** `Names::rename_if` and `link` commit what is staged, which is the `ftruncate`. The stores are still dirty pages in the kernel, and nothing has them written back first, as `Lmdb::prepare_to_share` does. An explicit unlock without `msync` skips them in the same way.

**Fix.** Every request that commits a file without the kernel's knowledge first has the kernel drop its pages, which writes the dirty ones back (`kernel_cache/dirty_pages.rs`): a rename, a link,
giving up a lock or making it shared, and a change of attributes. It holds no page or turn meanwhile, and gives up at its deadline in an outage, where a waiting fault can keep a page locked. An unlock then goes on as after any outage.
If pages are refused, as beyond a quota, a rename or link fails with that error until an `fsync` has reported it or the descriptor has gone. It would otherwise replace a good file with zeros.

A truncation is left out, since the kernel writes nothing back during one. So are SQLite's shared memory and its shared locks on a database, which it gives up at each query.

**Cost.** Those calls drop the pages of a file that is mapped and open for both reading and writing, so they are read again. Dirty ones come back one at a time.

**Test.** `rename-publishes-zeros-for-mapped-stores`, and `commit-skips-dirty-pages` for the other calls and the quota. `waiting-fault-holds-up-a-write-back` guards the deadline.

**Attacked.** Both cases fail on 0c457dc2. Two mounts raced renames, unlocks, truncations, fsyncs, changes of attributes and unmappings on one mapped file: no call took over 0.3 s, and a counter under `flock` lost nothing. A [reader's unlock](readers-unlock-publishes-half-a-rewrite.md) commits half a rewrite, as it did before.
