# A small read through io_uring mixes two commits

**Found by** a tester of the clients, at 9335c3d8.

**How it showed.** While another mount kept rewriting a file, one `read` by Node.js with `UV_USE_IO_URING=1` gave all of a short version and then the end of a long one. With files of 100 and 200 bytes,
2 of 1,137 reads through io_uring that followed an `open` did so, and no `pread` did.

**Cause.** As far as the results show, io_uring reads on after a short count from a regular file. That second request starts at the old end and sees the next commit. It looks just like a new call,
[as the later pieces of a large read do](large-read-mixes-two-commits.md).

**Test.** `small-io-uring-read-mixes-two-commits`, which is expected to fail.
