# A reader's unlock publishes half a rewrite

**Found by** a tester of stores to mappings and commits at a release.

**How it showed.** A user who could only read a file ran `flock -s FILE cat FILE` while it was being rewritten on that mount. Another mount read the first half, and a crash left that in place of the old bytes. Shared `fcntl` locks and rewrites through a mapping do the same. It is not a regression.

**Cause.** `FileLocks::prepare_to_give_up` commits whatever is staged, whoever wrote it and whatever the lock.

**Fix.** A lock that is given up through a read-only descriptor leaves an emptied file alone, unless it may guard that rewrite (`Locks::author`). It may if its user has the file open for writing, and it is
either exclusive or the rewriting process's own. So a parent that holds `flock` for its child still hands the child's writes over. By the same rule `flock FILE cat FILE` by the writer's own user still commits, and so does that
user's shared lock under a daemon that cannot see its callers.

**Cost.** A rewrite that is still open when such a lock ends is committed by its close, and not before.

**Test.** `readers-unlock-publishes-half-a-rewrite`, and `unlock-commits-only-a-rewrite-that-it-may-guard`.

**Attacked.** Both cases fail on 0c457dc2. Locks were handed between mounts in 25 ways, with and without a container. Shells' redirections, `flock FILE COMMAND`, exits and kills held.
But [a holder's own rewrite can be kept back](unlock-keeps-its-holders-rewrite-back.md), which is a regression. What the fix leaves [has a case](own-users-reader-publishes-an-emptied-file.md).
