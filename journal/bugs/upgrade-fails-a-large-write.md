# An upgrade fails a large write

**How it showed.** In `no_call_fails_or_takes_effect_twice_while_many_are_under_way`, a `pwrite` of 3 MB gave `EIO`, and no daemon logged anything. On a busy machine that was 20 runs of 130, each of up to 16 upgrades.

**Cause.** The old daemon exited while its threads still read requests. The kernel faults no page in for a dying thread, and if `fuse_dev_do_read` cannot copy a request, it ends it with `EIO`.
So there was nothing to send again. Copying 1 MiB into a fresh buffer takes longest, but any request or reply could meet this. The first guess, that the heir took the write for a possible append, was wrong.

**Fix.** The last step of draining keeps all threads out of the device, and waits for those that are in it. If that takes over 50 ms, the daemon goes on and tries later, since a reply can be waiting for another request.
Side by side, 7 runs of 47 failed without it, and none of 90 with it. Touching the buffers beforehand would cost memory, and a `fork` or swapping would undo it. A kill can still fail a call in this way, as it may.
