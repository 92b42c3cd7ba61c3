# Somebody with many user ids could hold up others' closes

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 777c8680.

**How it showed.** Six ids kept a hundred writes stalled each. Another user's `close` beside their own `write` then never returned.

**Cause.** Such a close waits for a thread that takes the file's lock. Each id had a share of those, and four shares were all that there were.

**Fix.** No close depends on such a thread any more. While all are taken, it goes ahead when the call's last piece has come, or when pieces have stopped coming. A call that turns
out to have more is cut short, and so is not torn (`fuse/src/write_calls.rs`). And a process in a user namespace counts against the user who made the outermost one, for these threads
and for those that inspect callers or search for watches.

**Cost.** While all the threads are taken, a close can wait about 5 s, and an uninspected `write` that follows it can return a short count or `EINTR`. Each look at a process reads one more link.

**What is left.** A daemon in a container cannot see whose ids they are, and no call only *tries* for an inode's lock. Where a refresh needs that lock, the only way to do without a thread would be
to let the kernel go by an old mode. So eight ids could still make such a call fail ([since narrowed](stalled-callers-take-the-threads.md)).

**Test.** `many-user-ids-hold-up-other-users`, `stalled-writes-of-many-ids-hold-up-unseen-closes` and `containers-ids-take-many-shares`.

**Attacked.** With every thread taken, eight programs made writes of 1 kB to 30 MB beside closes. No call hung, and each file had the size that its writes had returned. But even small
writes got `EINTR` ([since fixed](stalled-callers-take-the-threads.md)), where they hung before.
