# Cold reads that no hint foretold

**The problem.** A trace of every read that waited (`RUST_LOG=info,tarn_chunks=trace`) showed where cold
tools still made trips to the store one after another:

| Work | Trips in series | Why |
| --- | --- | --- |
| 2,000 scattered files, never read before | 70 | One for each megabyte of small files, since the reads touch them all. |
| `import pandas`, the first time | 31 | The same, and half of them are parts of shared libraries. |
| `import pandas`, as last time | 17 | Fifteen chunks were over 256 KiB, so the hint left them out. |
| `git status` after a resume | 4 | The index and the hint's table together; then the hint's first copies; then a ref that was written last time; then git's index, which is over 256 KiB. |
| A walk of 60,000 files | 1 or 2 | Only the index, which read-ahead already covers. |

The index was never the problem: it is two megabytes, and one or two trips.
