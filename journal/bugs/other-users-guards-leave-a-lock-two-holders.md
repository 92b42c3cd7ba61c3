# Under a daemon in a container, one user could use up the guards of all

**Found by** a tester of permissions and moved directories, attacking [the guards](left-behind-program-cannot-open-its-directory.md). The lock had two holders before there were any, too.

**How it showed.** One user opened 64 directories from inside, where it had been left behind. Root then opened another in that way, and its lock had two holders. So had a user's own 65th, under any daemon.

**Cause.** Each user has 64 guards (`fuse/src/own_calls/directory_lock.rs`), and all callers that the daemon could not see counted as one. With none left, an open went ahead unless the first node was locked already.

**Fix.** A caller that cannot be seen is counted by the user id in its request. An open for which no guard is left fails with `ENFILE`, so no use of the guards can give a lock a second holder.
To hold them all on one thread would only have moved the limit to that thread's descriptors.

**Cost.** That open used to succeed. Callers that cannot be seen have 1,024 guards between them, each with a thread, since their ids may all be one user's. So sixteen ids can have other users' opens of such directories refused.

**Test.** `other-users-guards-leave-a-lock-two-holders` and `last-guard-leaves-a-lock-two-holders`.

**Attacked.** Both cases fail on 9335c3d8. Eight threads opened and closed a guarded directory 4,000 times, under both kinds of daemon, and none was refused. Nor was any of 150 opens by the new name.
One move of a tree can reach the limit: of 150 subdirectories that were open already, a program that had been left behind could open 64 in two runs of three.
