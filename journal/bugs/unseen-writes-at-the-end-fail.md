# Under daemons in containers, the later of two plain writes at the end of a file fails (open)

**Found by** a tester who was checking the promises, and first recorded in a442557c.

**How it showed.** Two mounts wrote the same range at the end of a file, and the later close gave `EIO`. The checker's `contained-logs` can meet this when several mounts first write an empty file.

**Cause.** Such a write is [in doubt](rwf-append-overwrites.md), and replaces none of another mount's bytes.

**Why no fix is possible.** `unseen-appends-at-the-end-overwrite` makes the same calls with `RWF_APPEND`, and there the later commit must not replace the earlier. For that flag `generic_write_checks` only puts the kernel's size
in place of the offset, and `fuse_write_flags` passes on no flag of the call but `O_SYNC` and `O_DSYNC`. Both kinds of call extend the file, and so take the same lock (`fuse_dio_wr_exclusive_lock`, which is in `fs/fuse/file.c` too). The caller's pid is 0. So the daemons get
the same requests in both cases, and must give one answer. An error that loses nothing confirmed wins over the silent loss of a closed record.

**Considered.** Keeping both sides gives the plain writes a longer file than either wrote. Keeping the kernel's size false, so that the two calls differ in their offsets, falsifies `lseek`, `sendfile` and the file position, and any `stat` undoes it.
Failing each such write once with `EINTR`, to see where it comes the second time, would break every program that extends a file and does not retry.

**Test.** `unseen-writes-at-the-end-fail`, which is expected to fail.

**Attacked.** The kernel's source bears this out, and `fuse_direct_write_iter` asks for no attributes first. But a write-only descriptor also failed with no race at all, [which is mended](unseen-write-after-growth-fails.md).
In true races 11 of 120 `>` beside a `>>` still fail, 5 of 60 pairs of `cp` that make one file, and 55 of 60 such pairs of `dd conv=notrunc`. To take a file's maker for a rewriter would end the second, but let more appends overwrite.
To move the other mount's record behind the write would end the first, but is in the wrong order whenever that mount's close has given up waiting for this one.

**Since then.** With the write token, such a write fails once with `EINTR` and loses nothing. A shell does not try again (`untraced-slow-redirection-gets-eintr`).
