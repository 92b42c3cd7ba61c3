# A reader's unlock publishes half a rewrite (open)

**Found by** a tester of stores to mappings and commits at a release.

**How it showed.** A user who could only read a file ran `flock -s FILE cat FILE` while it was being rewritten on that mount. Another mount read the first half, and a crash left that in place of the old bytes. Shared `fcntl` locks and rewrites through a mapping do the same. It is not a regression.

**Cause.** `FileLocks::prepare_to_give_up` commits whatever is staged, whoever wrote it and whatever the lock.

**Test.** `readers-unlock-publishes-half-a-rewrite`, which is expected to fail.
