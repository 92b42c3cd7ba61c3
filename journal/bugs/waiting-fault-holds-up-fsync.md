# A fault that waited out an outage held up `fsync` and `read`

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 9fbeeeb7.

**How it showed.** In an outage of 55 s, an `fsync` and a `read` of a mapped file waited to its end, and not for 40 s (`waiting-fault-outwaits-deadline`).

**Cause.** An `fsync` that has failed drops the file's pages, and so waited for the one that the fault had locked. The `read` waited for the `fsync`'s lock on the file.

**Fix.** It drops nothing if the pages have been [revoked](stale-pages-after-stall.md) and the mount still cannot read, since none has been given out since.

**Cost.** None.

**What is left.** An `fsync` that began 1.5 s into the outage has been seen to wait still, and the `read` behind it. The cause has not been traced.

**Why no fix is possible** for two other calls. The kernel keeps a page locked while its READ is open, and `filemap_splice_read` waits for that lock without asking us. Failing the READ would give
the fault `SIGBUS`. A call whose buffer is that page makes such a fault itself, and could only be failed with `EFAULT`, which would be untrue of its buffer.

**Test.** `waiting-fault-holds-up-fsync`. `waiting-fault-outwaits-deadline` is expected to fail.

**Why revoking stays.** A fault in an outage can only wait, kill its program, or give bytes that may be old. Waiting alone leaves the program alive and right.

**Attacked.** In five runs of `waiting-fault-outwaits-deadline`, both `fsync` calls and the `read` failed in time. The kernel's stacks showed only the other two calls waiting, for the page's lock.
Nor did any of 200 more `fsync` calls wait, which began from 0 to 2.4 s into an outage, each beside a fault.
