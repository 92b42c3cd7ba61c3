# Writes that are kept without a store fail other closes (open)

**Found by** a tester of releases and unmounts, in an attack on [the fix for unseen exits](long-outage-drops-writes-at-an-unseen-exit-or-an-exec.md).

**How it showed.** A mount was cut off from the store alone, and the close of 6 MiB failed. From then until the cut ended, every close of a small written file on that mount gave `EIO` after 40 s, though such a commit goes through the steward.
In one run a `flock` of the large file waited for 168 s, to the end of the cut (promise 67). Another mount's reads of it did not wait.

On 9335c3d8 the closes fail in the same way after an exit that the daemon sees. After a `dup2`, or under a daemon in another pid namespace, it is a regression: there the writes were thrown away after 80 s, which ended the waits.

**Cause.** The release keeps trying to upload the writes, and a close waits for all of its mount's earlier releases (`Dispatcher::outlast_releases`).

**Test.** `kept-writes-without-a-store-fail-other-closes`, which is expected to fail. Its control is a daemon that sees the `close`.

**Since then** the mechanism [has been replaced](../changes-that-no-close-follows.md).
