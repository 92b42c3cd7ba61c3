# A daemon that was stopping accepted `fallocate` and `O_TRUNC`

**Found by** [the promise check](../promise-checks.md), where a program punched a hole after SIGTERM's commit.

**How it showed.** While the daemon waited for a stalled call on another file, writes were refused, but `fallocate` zeroed a file and that was committed. An open with `O_TRUNC` failed, and yet its file lost an earlier write.

**Cause.** Only WRITE asked whether the file's writes had been stopped. The open was refused after it had staged its truncation, and a stopping daemon discards unfinished rewrites.

**Fix.** Both fail with `ENOTCONN` before they stage anything, and the judge's allowance for the first has gone. `ftruncate` is still accepted, since it has a file that is being rewritten keep its old bytes.

**Test.** `stopping-daemon-accepts-changes`.
