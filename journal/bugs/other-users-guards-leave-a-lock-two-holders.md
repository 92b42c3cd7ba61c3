# Under a daemon in a container, one user can use up the guards of all

**Found by** a tester of permissions and moved directories, attacking [the guards](left-behind-program-cannot-open-its-directory.md). The lock had two holders before there were any, too.

**How it showed.** One user opened 64 directories from inside, where it had been left behind. Root then opened another in that way, and its lock had two holders.

**Cause.** Each user has 64 guards (`fuse/src/own_calls/directory_lock.rs`), and all callers that the daemon cannot see count as one. Without a guard, an open goes ahead unless the first node is locked already.

**Test.** `other-users-guards-leave-a-lock-two-holders`. It holds with 60 directories, and under a daemon that sees its callers.
