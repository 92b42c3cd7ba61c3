# A synchronous `writev` was committed in parts

**Found by** the first hunt, at ae38934.

**How it showed.** Under a daemon in another pid namespace, a `writev` of 1,000 small buffers with `O_APPEND` and `O_DSYNC` returned its
full count, but had another mount's appends inside it.

**Cause.** A direct, synchronous piece is committed at once, so it must be its call's last. The daemon could not see the call, assumed that
it had one buffer, and took a short piece for the last. But the kernel also ends a piece after 256 buffers.

**Fix.** After such a piece, one that would continue it is refused, which gives the call a short count. That alone would fail every second
call of a sequential writer with `EINTR`, since the next call looks the same. Queueing for the file's lock does not tell them apart, as the
next call can overtake a waiter. But the kernel raises `IN_MODIFY` at the end of each call, so the daemon watches the file, and accepts the piece if that event has come.

**Cost.** One inotify instance for such a daemon, and 0.1 s for each call that is cut. Linux's AIO raises no event, and a daemon may be unable to add the watch.
An unseen synchronous write that directly follows one of 256 bytes or more (128 KiB with `O_DIRECT`) then fails once with `EINTR`.

**Test.** `sync-writev-split-in-container` and `unseen-callers-meet-no-needless-errors`.

**Attacked.** Synchronous writes by `dd`, Node, 32-bit calls and a random mix, to unlinked files too, met no error under daemons that cannot inspect them.
