# A commit never splits a write() call

**The problem.** A commit must hold every `write()` that had returned and no part of any other. The
kernel sends one call as several WRITE requests and marks neither the first nor the last. `fsync`
takes the file's lock, so it cannot fall between them. `close` does not: another thread, or a child
that inherited the descriptor, gets its FLUSH in anywhere. If FLUSH simply commits, all three racing
tests in `whole_writes.rs` see a torn call from a second mount.

**The wrong guess.** We expected a piece that ends off a page boundary to be a call's last, leaving
only aligned pieces in doubt. On Linux 6.18 the kernel also cuts a call wherever the *caller's
buffer* has to be paged in. One write of 20,000 bytes from untouched memory arrived as

    8092, 100, 3996, 100, 3996, 100, 3616

So the shape of a piece proves nothing. Going by shape passes two of those tests, and fails
`calls_from_untouched_memory`.

**Weighed on paper, and not built.**
- *Direct I/O for every writer.* It cuts only at 256 pages, but a `writev` of 256 single bytes
  counts as that, and direct writes can leave a mapping of the same file stale.
- *Borrowing the kernel's lock on the file*, which a name invalidation aimed at the file would take.
  It is exact, but rests on an accident of the kernel's code, and parks one of our threads unkillably
  behind a writer that is waiting for us.
- *Marking each call's start* with the `security.capability` query that can precede it. That is a
  second round trip for every write, and the last call's end is still unknown.

**What we did first** (until 62fcab9). Writes and commits of a file take turns, so a new call is held off until a commit has
returned. The commit goes ahead once the last piece's call is known to be over:

1. The request that wants to commit proves it: it comes from the same thread, releases that handle,
   or holds the file's lock. This is nearly every close, and costs nothing.
2. The next piece is from another thread or handle, or does not continue the last.
3. `/proc` shows the writer gone, stopped, or blocked in a call that is not a write.
4. Its count of finished writes (`syscw`) has moved. This finds the boundary in an endless stream of
   adjoining writes. Pieces are let through one at a time until then.
5. With no further piece, it has gained processor time on five looks, or slept through 500. Looks are
   counted, not time, so pausing either side proves nothing.

What a close by another process waited, on a filesystem that did nothing else (medians):

| the writer is | wait |
| --- | --- |
| asleep | 0.3 ms |
| writing 10 kB calls without a break | 0.6 ms |
| writing 3 MB calls without a break | 4 ms |
| computing | 51 ms |
| blocked writing to a pipe | 1.1 s |

None of the 1,755 commits made under continuous writers there was torn. SIGTERM uses the same wait,
so an unmount saves whole calls too. The first version could wait for ever on a writer whose own
request was queued behind the close; see [bugs found by real programs](bugs-found-by-real-programs.md).

**What was wrong with it.** Rule 5 is a judgement, not a proof: it is wrong if the kernel spends 50 ms of
processor time, or sleeps for half a second, between two pieces. `splice` and asynchronous I/O do not
move the count of rule 4, so another thread's close waits for a break in such a stream. A writer that
`/proc` hides from the daemon is judged by shape, which is wrong only if its buffer had to be paged in.

That last case is every caller of a daemon in a container, whose requests all carry thread 0. The racing
tests happened to pass there. `a_call_that_stalls_half_way` does not leave it to chance: its buffer is
a mapping of a file on a paused mount, and it failed for the contained daemon.

## Asking the kernel instead

Only the kernel's lock on the file says when a call is over, so now we take it. Rule 1 stays, and rules
2 to 5 are gone. A thread of the daemon calls `chown(-1, -1)` on the file through its own mount
(`fuse/src/own_calls.rs`). The kernel sends that SETATTR with the file locked, which is a documented
rule and no accident. We take the file's turn, and then refuse the request. Nothing is judged or
counted, and a writer that is computing or blocked elsewhere is no longer waited for.

- The thread reaches the file through a name in the root that is too long for any real file, so it
  needs no path and no privilege. A file handle would need `CAP_DAC_READ_SEARCH`.
- A thread that waits for a FUSE reply cannot be killed, and keeps `/dev/fuse` open. Stopping a
  container kills the sentinel too, so the first version could have hung for good. Each such thread now
  closes its copy of the connection first.
- If the mount is out of the tree, the thread opens the writer's own descriptor in `/proc`. Holding the
  root open would make every `umount` fail, and holding a private copy of the mount needs root and would
  keep the daemon alive after one. Root now [makes such a copy for the one call](reaching-inodes.md).
- If `/proc` does not show the writer either, there is no way in. Then we commit, and refuse the next piece with
  `EINTR` if it could be the same call's. That call returns the count that was committed.

A rename commits the file that it moves, and relied on the kernel's having locked it. But another mount
can put a different file under that name after the kernel has looked. If that one has staged writes,
the rename now starts again. We reasoned this, and did not see it.

## One commit cannot hold everything

Reading for limits, we saw that a commit lists every stretch of a file in one batch, and that a frame over
64 MiB is a panic. A million scattered writes and then one `fsync`, as `fio` makes, would get there. In
the test it never got that far: listing them kept the mount locked until the others had sealed it, and
the `fsync` failed. Refusing further writes would keep every rule, but fail programs that work on any
local disk. So a file that has 65,536 stretches waiting is committed at the start of the next call. A
piece that does not continue the last one is always such a start, so this needs no lock.

The same reading found that punching a hole in a log fixed the offset of its uncommitted appends, wherever
the hole was. They then overwrote what another mount had appended and closed meanwhile.

## SIGTERM published half a rewrite

The history checker read an empty file after a SIGTERM. An `open` with `O_TRUNC` had been refused
because the mount was stopping, but its truncation was staged, and unmounting commits everything. The
same went for any program that was cut off between truncating and writing. Now a stopping mount commits
no truncation, and fails the close or fsync that asks for one.

## Reading the call

The daemon now reads every piece's call from its thread, for the sake of [killed programs](bugs/killed-write-is-torn.md) and of `RWF_APPEND`.
That also shows which piece is the last, so the kernel's lock is needed only while a call is really under way, or cannot be read.
