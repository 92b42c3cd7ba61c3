# A reader's unlock publishes half a rewrite (open)

**Found by** a tester of stores to mappings and commits at a release.

**How it showed.** A user who could only read a file ran `flock -s FILE cat FILE` while it was being rewritten on that mount. Another mount read the first half, and a crash left that in place of the old bytes. Shared `fcntl` locks and rewrites through a mapping do the same. It is not a regression.

**Cause.** `FileLocks::prepare_to_give_up` commits whatever is staged, whoever wrote it and whatever the lock.

**Tried, and undone.** In 272ad6b2, a lock that was given up through a read-only descriptor left an emptied file alone, unless its user had the file open for writing and it was exclusive or the rewriting process's own.
A tester then handed locks between mounts in 25 ways, and in five [the holder's own rewrite was kept back](unlock-keeps-its-holders-rewrite-back.md) and an update lost. That is worse, since those programs did all that they should.
Nothing tells the daemon whose work a lock guards, and every unlock is promised to commit.

**Test.** `readers-unlock-publishes-half-a-rewrite`, which is expected to fail.
