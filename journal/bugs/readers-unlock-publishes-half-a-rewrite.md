# A reader's unlock publishes half a rewrite

**Found by** a tester of stores to mappings and commits at a release.

**How it showed.** A user who could only read a file ran `flock -s FILE cat FILE` while it was being rewritten on that mount. Another mount read the first half, and a crash left that in place of the old bytes. Shared `fcntl` locks and rewrites through a mapping do the same. It is not a regression.

**Cause.** `FileLocks::prepare_to_give_up` commits whatever is staged, whoever wrote it and whatever the lock.

**Tried, and undone.** In 272ad6b2, a lock that was given up through a read-only descriptor left an emptied file alone, unless its user had the file open for writing and it was exclusive or the rewriting process's own.
A tester then handed locks between mounts in 25 ways, and in five [the holder's own rewrite was kept back](unlock-keeps-its-holders-rewrite-back.md) and an update lost. That is worse, since those programs did all that they should.
Nothing tells the daemon whose work a lock guards, and every unlock is promised to commit.

**Fix.** That attempt went by users, which say nothing. But a process that was already rewriting the file when another opened it cannot have inherited that descriptor, and so is no holder of its locks.
An unlock through such a read-only descriptor leaves the file alone, if the rewrite is still all that one process's work and no mapping can have stored to it. An exclusive lock may have been taken on the rewriter's behalf,
so its end commits if anything has been written since the open. So does any lock that the rewriter itself takes or ends through that descriptor (`fuse/src/open_files/onlookers.rs`).

**What is left.** A reader that opened the file before the rewrite began still commits it (`earlier-readers-unlock-publishes-half-a-rewrite`), as does any reader of a rewrite through a mapping or by several processes.

**Cost.** Such an unlock no longer commits the file. Each open and unlock of a file that is being rewritten looks through the mount's handles.

**Tests.** `readers-unlock-publishes-half-a-rewrite` and `only-a-shared-lock-leaves-a-busy-rewrite-alone`. `unlock-keeps-its-holders-rewrite-back` still holds.
