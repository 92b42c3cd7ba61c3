# A `write` from a mapping waited for the whole of an outage

**Found by** a tester who was checking the promises, and first recorded in ecb61d41.

**How it showed.** In an outage of 55 s, a `write` whose buffer was a mapping waited for 53 s, and so did a `sendfile` of the same page.

**Cause.** A fault on a [revoked](stale-pages-after-stall.md) page waits without limit, to spare its program `SIGBUS`. But the kernel made this fault inside a call, which can simply fail.

**Fix.** A fault whose thread is seen to be in a `write` or a `send` has that call's deadline, as one in `sendfile` had already. The call fails with `EFAULT`. Programs that were waiting for the same page then ask for it themselves, and go on waiting.

**Cost.** Such a call fails in an outage of over 40 s, where it used to succeed afterwards. A daemon that cannot see its callers still waits.

**Why no fix is possible** for a call behind a program's own fault. The READ keeps the page locked, and `filemap_splice_read` waits for that lock with no request. Only a reply frees it, and there are no bytes to reply with.
`filemap_fault` (`mm/filemap.c`) tries a failed read at most once more, and then gives `SIGBUS`. So the choice is between a late `sendfile` and a dead program.

**Test.** `waiting-fault-outwaits-deadline` and `failed-write-spares-a-waiting-fault`. `sendfile-behind-a-waiting-fault-outwaits-deadline` is expected to fail.

**Attacked.** With `pwrite`, `writev`, `send`, `sendmsg` and a write to a pipe, each from a mapping, in an outage of 54 s. Each ended after 40 s, and the mappings read right afterwards.
