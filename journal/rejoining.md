# A mount that comes back from a lapse

**The problem.** A lapsed mount fails every later fsync, as promised, until it is mounted again. On
a worker full of programs, that means stopping them all. `--rejoin` lets it write again, and must
still give no false success. The mount already registers again in order to read, so the work is all
in what must go on failing.

**Options.** Only the last was built.
- *Wait until every lock and writable descriptor from before is gone.* It is the simplest and the
  safest, but one language server with an open log would keep the mount lapsed for good.
- *Give old and new descriptors separate state for the same file.* The kernel has one set of pages
  for an inode, and writes mapped ones back through any descriptor that has mapped it. The lost
  writes could be committed by the new writer.
- *Count the mount's lives.* Handles, staged writes and locks carry the life that they began in, and
  fail in any other. A file that still has a writer from an earlier life takes no new one.

Close and fsync check the life *after* they have waited, since a lapse and a revival can both fit
between a commit and the wait for it. A lost rename has no descriptor to fail, so the inodes that
lost changes are remembered, and the first fsync of each fails.

**A bug that the test found**, in every lapsed mount and not only with the flag: a new open read the
lost bytes. They were in the kernel's pages, and the file's version, size and time were what they
had been before the write, so nothing said to drop them. A lapse now changes every file's version
as the kernel adapter sees it.

**A wrong turn.** With that fixed, the test still failed. It ran `tarn status` between the write and
the pause, the child closed its copy of the descriptor, and that close committed the write, as it
should. Once the test really lost its write, it failed without the fix and passed with it.

## Rejoining on request, and descriptors that have lost nothing

**The problem.** A platform had to choose `--rejoin` at mount time or stop every program. And after a rejoin every old descriptor failed, so a
dev server died at its next line of log, though all that it had written was stored (`rejoin-kills-a-logging-server`).

`tarn rejoin` allows one revival, over the daemon's socket, which hears only root and the owner. Any mount may now rejoin, so every mount
counts its changes in flight, and looks at a caller's descriptors while a lock is lost.

**Options for the descriptors.** Only the last was built.
- *Resume them all as the mount revives.* A write that arrives just then races with that, and a program that has lost a lock on another file could write through its old descriptors.
- *Resume none while any lock is lost.* One idle language server would still kill the dev server.
- *Resume a file's descriptors at their next use, and vet each write through them while a lock is lost.* A write that finds the mount about to rejoin waits for that, since a
  busy server's next line is usually the one that the pause held up.

A file is resumed only if it has no staged writes from before, lost no commit, and has no lost lock. The record of lost commits used to be
dropped by the first fsync that reported it, after which a descriptor that had lost one would have looked clean. It is now kept
(`rejoin-resumes-a-descriptor-that-lost-a-commit`). Stores to a mapping name no caller and cannot be vetted, so a descriptor that may have made any
is never resumed, and one that could be mapped waits until no lock is lost. A directory is never resumed: its fsync vouches for all of its mount's changes.

A daemon that may not read a caller's descriptors cannot tell it from a lost lock's holder, and refuses it. That was listed as a bug, and is now the rule
(`untraced-callers-wait-for-a-lost-lock`): the only other answer loses data.
