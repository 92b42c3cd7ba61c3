# One user could take all the threads that others' calls need

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 777c8680.

**How it showed.** A user kept 600 appends stalled half-way. Another user's `close`, made during their own large `write`, then never returned.

**Cause.** The daemon has a thread wait for the kernel's lock on each such file, and the limit of 512 was for all users together.

**Fix.** Such a thread counts against the writer's user, who has a share of 128 (`fuse/src/threads/shares.rs`). A user with four ids can still take
them all (`many-user-ids-hold-up-other-users`, [since fixed](many-user-ids-hold-up-other-users.md)).

**Cost.** One read of `/proc` for each such thread. Callers that the daemon cannot see have one share between them.

**Test.** `stalled-writers-hold-up-other-users`.

**Attacked.** Under a daemon in a container, where all callers have one share, the other user's close returned beside 140 and 600 stalled appends.
