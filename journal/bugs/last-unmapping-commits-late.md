# The last unmapping returns before its stores are committed

**Found by** a tester of the clients and connectors.

**How it showed.** A program mapped a file, closed the descriptor, stored, unmapped and ended. Another mount then read the old bytes (3 times in 6 for 4 KiB, always for 8 MiB). A write that it made and synced afterwards was replaced by those earlier stores. And a crash lost them, but kept a stamp that their mount had closed later.

**Cause.** `munmap` has the pages staged, but their commit is left to the RELEASE, which the kernel sends in the background. Until that commit is done, as after the upload of a large file, neither other mounts nor later closes wait for it.

**Fix.** The unmapping cannot be made to wait for the commit. `fuse_vma_close` only writes dirty pages back, and nothing marks the last of those, or says that no mapping is left. So whatever comes next waits instead.

- On the same mount, the close of a writable descriptor, an fsync and an unlock first wait for the releases that have writes to commit (`adapter/releases.rs`).
- Stores that are staged after a close are *announced* through the steward before their write-back is answered, until they are committed or discarded (`mount/late_commits.rs`). The mount then takes the file's lease,
  so that whoever has it next has heard. Another mount's `stat`, open, `read`, lock, change of attributes, close or fsync of that file has this one finish its releases, by the question that locks already use.

Holding the lease until the commit would not do, since a recall must be answered within a second, and an upload can take longer.

**What is not waited for.** A mount that is suspended, and an announcement that could not be completed in 1.6 s, or has yet to be repeated to a new steward. A release that the kernel has not yet queued, as when 256 background
requests are open. And one that is waiting for another program's `write` to the file, with which any user could otherwise stop every close on the mount. A mapping on another mount shows the stores once they are committed, as before.

**Cost.** Two new messages, in version 15 of the protocol. One round trip and a message to each mount for each commit of such stores. While they are staged, those calls on other mounts take a round trip each, wait about 2.5 s for a mount that has stalled,
and wait for up to 40 s if its release cannot reach the store. A close waits for the upload of a file that was unmapped before it. Each `stat` of a file and each `read` makes one more lookup in memory.

**Test.** `last-unmapping-commits-late` and `late-commit-is-overtaken`.

**Attacked.** Both cases fail on 0c457dc2. Two mounts read each other's stores after 5,000 unmappings, beside other calls on those files, and none was stale, against 2 in 5 before. gold, LMDB, SQLite and git ran on two mounts through pauses, an outage and the steward's death, and lost nothing.
But [waiters let each other go early](rival-waiters-overtake-a-late-commit.md), [a mount that polled waited for good](polling-mount-awaits-a-late-commit-for-good.md) and [copies did not wait](copy-overtakes-a-late-commit.md), which are fixed. [A mount without a store still holds the others up](late-commit-without-a-store-holds-up-other-mounts.md). What is not waited for now [has cases](late-commits-that-are-not-awaited.md).

**Since then** the mechanism [has been replaced](../changes-that-no-close-follows.md).
