# A fragmented file never freed its space

**Found by** a tester of limits.

**How it showed.** Once a file has 524,288 fragments, what is later written to it and then replaced or cut off stays in the store for good.

**Cause.** Beyond 524,288 extents of one file, `Liveness` presumed each further chunk to be wholly in use, at the greatest length that a chunk can have. That limit moved only as the oldest fragments died.

**Fix.** `Walk` reads such a file's extents again for each further range of its chunks, so nothing is presumed. A checkpoint has its changes in memory anyway, and judges them with no limit.

**Cost.** Each pass over the index reads a file's extents once for every 524,288 that it has. That was not measured.

**Test.** `fragmented-file-never-frees-its-space`, and `a_file_with_more_extents_than_fit_in_memory_is_copied_and_purged`.
