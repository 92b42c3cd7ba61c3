# A slow store keeps small writes in memory

**Found by** a run of the POSIX tests on moto, where `small_writes_to_very_many_open_files_do_not_stay_in_memory` saw a peak of 407 MiB against its bound of 350.

**How it showed.** A program wrote 60 kB to each of 7,000 files, and kept them open. About 100 MiB of uncommitted writes should stay in memory. No call failed.

| The store's latency in ms | 1 | 100 | 400 |
| --- | --- | --- | --- |
| A debug build's peak, in MiB | 185 | 181 | 338, and still rising |

At 400 ms, release builds of 8ceece68 and of f13bc70f both reach 250 MiB of anonymous memory after about 5,700 files.

**Cause.** It has not been traced. One guess is in `fs/src/spill.rs`, which lets 192 MiB wait for upload, in place of 8, whenever the files themselves hold under 60 MiB.

On three cores the case held in three runs, with about 165 MiB at most in the samples. With `MALLOC_ARENA_MAX=1` that was 133, and rose smoothly. So a second guess is that glibc's heaps, one for each thread, keep what has been uploaded.

On three cores it later held 20 times of 20, and e47d27c6 peaked at only 146 MiB there. So it cannot be shown on so few, and that proves no fix.

**Still open.** No fix was tried.

**Test.** `slow-store-keeps-small-writes-in-memory`.
