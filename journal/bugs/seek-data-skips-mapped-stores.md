# `cp` copied zeros in place of mapped stores

**Found by** the first hunt, at ae38934.

**How it showed.** A program filled a sparse file through a mapping and kept it mapped. `cp` on the same mount made a copy of zeros, and
succeeded.

**Cause.** The kernel writes dirty pages back before a READ, but not before an LSEEK or a GETATTR. So `SEEK_DATA` and `st_blocks` described
the file without them.

**Fix.** While a file has pages and a handle that could map them for writing, it is reported to have no holes, as is one with staged writes.

**Cost.** A copy that is made meanwhile may be less sparse than the file.

**Test.** `seek-data-skips-mapped-stores`.

**Attacked.** `cp` in four ways, `tar -S`, `stat` and `SEEK_DATA` saw the stores, also after the descriptor was closed, after an `msync` and after
another mount's `touch`. The holes are reported again once the file is closed.
