# A rename publishes zeros in place of stores to a mapping (open)

**Found by** a tester of the clients and connectors.

**How it showed.** A program sized a new file, filled it through a mapping, renamed it over the old one and synced the directory. Another mount read zeros. After a crash the old file was gone, and the new one was all zeros. `link` shows the zeros too.

**Cause.** `Names::rename_if` and `link` commit what is staged, which is the `ftruncate`. The stores are still dirty pages in the kernel, and nothing has them written back first, as `Lmdb::prepare_to_share` does. An explicit unlock without `msync` skips them in the same way.

**Test.** `rename-publishes-zeros-for-mapped-stores`, which is expected to fail.
