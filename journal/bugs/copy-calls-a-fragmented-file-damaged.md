# A copy called a fragmented file damaged

**Found by** a tester of limits.

**How it showed.** `tarn copy` cannot back up a sound volume that has one file of over 524,288 fragments: it says that an object is damaged.

**Cause.** Beyond 524,288 extents of one file, `Liveness` presumed each further chunk to be wholly in use, at the greatest length that a chunk can have. The copy took any shorter chunk for damaged.

**Fix.** `Walk` reads such a file's extents again for each further range of its chunks, so nothing is presumed. A checkpoint has its changes in memory anyway, and judges them with no limit.

**Cost.** Each pass over the index reads a file's extents once for every 524,288 that it has. That was not measured.

**Test.** `copy-calls-a-fragmented-file-damaged`, and `a_file_with_more_extents_than_fit_in_memory_is_copied_and_purged`.
