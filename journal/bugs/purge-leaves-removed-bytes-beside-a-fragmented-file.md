# A purge left removed bytes beside a fragmented file

**Found by** a tester of limits.

**How it showed.** `tarn history --purge` succeeds but leaves removed bytes in the store, if the volume has a file of over 524,288 fragments.

**Cause.** Beyond 524,288 extents of one file, `Liveness` presumed each further chunk to be wholly in use, at the greatest length that a chunk can have. Scrubbing then called the pack damaged, and the purge's second try left it out.

**Fix.** `Walk` reads such a file's extents again for each further range of its chunks, so nothing is presumed. A checkpoint has its changes in memory anyway, and judges them with no limit.

**Cost.** Each pass over the index reads a file's extents once for every 524,288 that it has. That was not measured.

**Test.** `purge-leaves-removed-bytes-beside-a-fragmented-file`, and `a_file_with_more_extents_than_fit_in_memory_is_copied_and_purged`. `a_file_with_too_many_extents_keeps_every_chunk_in_use_within_bounded_memory` asserted the presumption. Its replacement, `a_file_with_too_many_extents_is_judged_exactly_within_bounded_memory`, asserts each chunk's exact use, and the bound after every key.
