# A reader of the writer's own user publishes an emptied file

**Found by** the author of an attempt at [a reader's unlock](readers-unlock-publishes-half-a-rewrite.md), which would have left it. Its tester wrote the case.

**How it showed.** Between a program's open with `O_TRUNC` and its first write, `flock FILE cat FILE` made another mount see an empty file. So did `flock -s` under a daemon in a container.

**Cause.** Such a lock may guard the rewrite, so its end commits. Two promises meet here: that an unlock commits the file, and that a rewritten file is never seen empty.

**Fix.** That of [a reader's unlock](readers-unlock-publishes-half-a-rewrite.md).

**Test.** `own-users-reader-publishes-an-emptied-file`.
