# A daemon's budget of memory

**Problem.** The limit on handles reckoned each at a kilobyte, and each kind of buffer had a fixed room of its own. One user with 160,000 different files open took a daemon beyond 1 GiB, and the limit allowed three times as many.

What one more costs, from the daemon's resident memory between 15,000 and 30,000 of them:

| Bytes for each | Before | After |
| --- | --- | --- |
| Handle on a file that is open already | 950 | 990 |
| File that is open for reading | 5,900 | 5,200 |
| The same with a `flock` | 8,300 | 7,200 |
| File with a byte written over | 7,900 | 6,900 |
| New file with a byte written | 9,300 | 8,100 |

## Options

| Option | Verdict |
| --- | --- |
| Make 524,288 files fit. | That needs 1,500 bytes for each. A heap profile shows two dozen allocations, of which the largest is an eighth. Making three of them lazy or exact gave the gain above. The rest needs an idle file's state to be dropped in three layers. |
| Commit small writes early. | It would save under a tenth. |
| Have an open wait. | A program that holds its files would wait for ever. |
| A separate limit of 100,000 files. | Built earlier, and taken out (a14f243a), since it lowers a documented limit. It also left handles, files and buffers to add up. |
| Count different files against the limit on handles, and have buffers make way. | Chosen. It too lowers that limit, which the changelog lists as a withdrawn promise. |

The budget is counted in handles (`fs/src/limits.rs`). A different file counts four more, but for the first 4,096, so that a program with many handles on a few files has all that it had. Users share it as they [shared handles](shares.md).
The room for waiting reads, writes and uploads is divided by one more than the number of times that 65,536 has been counted. They wait or go to the cache's disk, and never fail.

## What it does not do

- It is an estimate. A file that is written, locked and mapped takes more than its count, and so can two users who fill the reserve.
- The caches of the index and of chunks, and the kernel's inodes that nobody has open, have bounds of their own or none.
- It does not count the record for an heir, [with which a daemon passed 1 GiB](loads-run-again.md#what-is-left), and does not follow a cgroup's limit.
