# An unmount after an outage dropped a finished rewrite

**Found by** a test of [writes that outlast an outage](long-outage-drops-an-exiting-programs-writes.md), whose program opened its file with `O_TRUNC`.

**How it showed.** A program rewrote a file and exited with status 0 during an outage. `tarn umount` came just as the store was back, and succeeded, but the file kept its old bytes (promise 81). So it did after SIGTERM.

**Cause.** A daemon that stops gives up every staged truncation, since its program may have been cut off before it could fill the file again. That included those whose release was only waiting for the store.

**Fix.** A rewrite is spared if the release of every handle that made it had begun before the daemon began to stop, and no `close` had reported its failure (`Commits::is_abandoned`). The unmount then commits it, or fails.

**Cost.** If the outage goes on, the unmount [waits 40 s for each such file](umount-in-an-outage-waits-for-each-file.md), as for any other.

**Test.** `umount-after-an-outage-drops-a-finished-rewrite`, which also checks that an unfinished rewrite keeps the old bytes.

**Attacked.** The case fails on 9335c3d8 and holds now. A rewriter that SIGTERM cut off kept the old bytes, even beside an earlier writer of that file whose release was waiting, in four orders of events.
If that release is still in its first 40 s when the store returns, it commits the half, as it did on 9335c3d8.
