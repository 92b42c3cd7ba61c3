# A reader's locks stopped another user's database

**Found by** a tester of the clients.

**How it showed.** A user who may only read a SQLite database takes its 4,096 locks, and the owner's every query fails as locked.

**Cause.** A file's 4,096 locks were counted for all users together.

**Fix.** Each user has [a share](../shares.md).

**Cost.** Many greedy users can give a file 16,384 locks, all of which each change rewrites. A mount of f13bc70f still refuses any lock beyond 4,096 in all.

**Test.** `readers-locks-stop-another-users-database`, and `greedy-users-leave-locks-to-others`.
