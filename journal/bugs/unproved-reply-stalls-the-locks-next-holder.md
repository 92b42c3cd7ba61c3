# Calls stalled for 9 s, and failed with `ESTALE`, for want of proof that an earlier reply had been taken

**Found by** a developer who was working on related bugs, and first recorded in e3799721.

**How it showed.** This mount set an inode's mode or times, and another then changed it. A `bind`, `mkdir`, `link` or `fsetxattr` then stalled, if the first caller had only computed since, or the daemon could not see its callers.

**Cause.** The kernel takes the reply to a SETATTR or a LINK however late, so newer attributes must wait until it has. The proofs were a sleep of that caller, and the inode's lock changing hands. But the waiting call held that lock.

**Fix.** The daemon looks at the kernel's copy, which `statx` shows without any lock (`fuse/src/kernel_cache/stamps.rs`). Such a reply brings a new change time, its *stamp*. A reply that only repeats it is voided, so that nothing else can
put it there. One with news waits for the proof, for 250 ms at most, so that nothing replaces it unseen. A daemon without privilege now also reaches a file by its caller's descriptor, when the root's lock is taken.

**Cost.** Until a reply is known to be taken, each LOOKUP and GETATTR of that inode costs one more system call. The first after a further change costs a look at `/proc`, or one call of the daemon's own.

**Still open.** A reply that changes a file's size has no stamp, since `fuse_do_setattr` in `fs/fuse/dir.c` cuts off the pages after it has set the times, and could cut off newer ones
(`unseen-truncation-stalls-fsetxattr`). Nor has a `chown`'s, if another call has seen the new owner first.

**Test.** `bind-beside-a-directory-chmod-stalls`, `unseen-directory-chmod-deadlock`, `fsetxattr-stalls-behind-a-spinner`, `unseen-makers-file-stalls-calls`, `unseen-unprivileged-link-stalls`
and `unprivileged-link-by-descriptor-stalls`.

**Attacked.** Four or five processes set times, owners and extended attributes, and made links and directories, while another mount changed the mode or size and this one checked it at once: under an ordinary daemon, one in a container,
one without `CAP_DAC_READ_SEARCH`, and one with both limits. No answer was stale. In a container, a `chown` of a directory still stalls it (`unseen-chown-of-a-directory-stalls-calls`), and `fsetxattr` beside links, new times and a watch failed once in each of two runs. Both did before.

**Since then.** A directory's reply always has a stamp. If its change time has been shown already, it shows one a nanosecond later, which only `AT_STATX_DONT_SYNC` can reveal, until the next call. That ends the stall
behind a `chown` (`untraced-chown-of-a-directory-stalls-calls`). The caller's next request would have been proof for a `chown` by path, but not for a loop of `fchown`.
