# When the daemon cannot make a call of its own

After a change of mode, owner or size, a reply waits until [a call of our own](kernel-caching.md) has seen the kernel
take it. Where that call could not be made, we logged it and carried on. Holding one old reply back then let a user
into a directory that another mount had just closed to them, at the first try: on a mount that was out of the tree, and,
without root, below a directory that another mount covered.

## Reaching the inode

| Option | Verdict |
| --- | --- |
| Hold the reply until no older one is on its way | Wrong. The kernel discards a reply if another was taken since it *asked*, however late we answer. |
| Fail the call once, and trust its second attempt | `fstat` and `lseek` have no second attempt, and an anonymous caller's cannot be recognised. |
| Always fail | Every file that had changed would be unusable on such a mount. |
| **Mount the connection again** | Given the descriptor of a live connection, `fsopen` gives the same filesystem. The copy lasts for one call, so it keeps nothing busy. It needs root. |
| **Start where the caller did** | A caller got there from its working directory, a descriptor or a mount in its table, all of which `/proc` shows. A daemon without root admits only its own user, so the same steps are open to it. |

We built the last two, and fail with `ESTALE` if neither works.

## Knowing that a caller has its reply

We had taken 10 ms of processor time as proof. We found nothing in `/proc` that proves it for a thread that keeps
running, so now only its next request, a sleep, or its lock changing hands does. If the call that waits holds that very lock, it
fails after some seconds, and the next one succeeds. Processor time now only decides between waiting and that error.

Reading the kernel's wait loop showed that a sleep was no proof either: a thread passes through that state as it wakes. We never saw
that go wrong, but now also require that it has really blocked.

## No threads

With a limit on its cgroup's processes, a debug build panicked at its first read of the disk cache, and reads of that file hung from then on. A release
build would have aborted. Tokio panics when it can start no thread and its pool for blocking work is empty, and ours emptied after an
idle second. Our own uses could have avoided the pool, but name lookups inside the HTTP client could not.

So one thread stays in it, and work is queued instead. Merely parking that thread would leave the queue unserved, so every two seconds it
hands over to a successor. Calls of our own wait for a thread, where they used to count as having no way in. And `tarn mount` no longer reports
success before it has the threads that read requests.

## Killed while dropping pages

We had only reasoned that killing a daemon and its sentinel together could leave a process that no signal ends. It can, and is worse than we thought. The thread that drops
pages waits for one whose request nobody will read, and its write keeps the connection open. A program that then closes a
file there waits too, and if it does so inside `exec`, `ps` hangs on it.

We did not remove this. Any notification holds the device open. A call of our own does not, and an `open` can drop pages, but it
drops all of them and needs a directory's lock that the caller may hold. Instead the owner's `tarn umount` now aborts the connection, as root's did.
