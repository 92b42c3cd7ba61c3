# Stalled callers took the threads that other users needed

**Found by** a developer who was working on related bugs, and first recorded in cc48e41e.

**How it showed.** Under a daemon in a container, a user whose `getdents` had stalled could make another user's `stat` fail with `ESTALE`, with one id against the directory's owner and with eight against anybody.
With four ids and stalled writes, another user's `write` after the close of a duplicate gave `EINTR`.

**Cause.** Each request had its own thread wait for the stalled caller's lock, and only shares by user id kept those from the threads that others needed. Such a daemon cannot see whose ids they are.

**Fix.** The shares stay, but much less rests on them.

- A READDIR proves that the directory's lock has changed hands, and a listing can stall only after it has sent one. So no request needs a thread to wait for a stalled listing (`KernelCopy::was_listed_after`).
- The call that gives the kernel a new owner is only a precaution. It has threads of its own, and is done without if it gets none.
- Only an open file can have a stalled writer, so open files have threads of their own too. And one thread waits for each inode, however many requests do (`own_calls.rs`).
- While no thread is left to take a writer's lock, the daemon watches the file for the event that ends each `write` call, as it does for synchronous calls. A close then cuts only a call that is still under way.

**Cost.** The daemon can have 1,024 more threads. While precautions get no thread, an open after a change of owner takes 250 ms, and a call on that descriptor that needs a capability can get `ESTALE` once.

**What was left.** Eight ids with 512 stalled writes could fill the threads for open files. A write stalls before it sends any request, so nothing shows that it has the lock, and no call only tries for that lock.
That has [a fix of its own](stalled-writes-of-many-ids-fail-calls-on-open-files.md).

**Test.** `stalled-listing-takes-the-owners-share`, `stalled-listings-of-many-ids-fail-others-calls`, `stalled-listings-of-many-directories-take-no-share` and `stalled-writes-of-many-ids-fail-others-writes`.

**Attacked.** A directory was listed and had its times and names changed on one mount, while another opened and shut it 2,442 times. No check went by an old mode. With every thread taken, two threads
made 130 writes of 5 MiB beside closes. All were whole, and another mount saw no part of one. Reading showed that a request could keep an inode's turn while it waited for a task that needed it. That is mended, though a stress run never met it.
