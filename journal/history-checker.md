# A history checker that knows nothing of Tarn

## The problem

The model and the simulator share the designers' assumptions, and neither has a kernel in it. We
wanted a test with no such blind spots: real mounts and real faults, judged only by what programs
were told. It was written from the promises, before mounts worked and without reading the source.

## Choices

**Rules for each promise, not a search for a linearization.** Tarn does not promise
linearizability: an unsynced write may be seen and then vanish, and a bare rename may be lost in a
crash. So every write is unique and every 16 bytes name their write. A read is then stale exactly
when its write was over before another began that was confirmed before the read started. That is a
binary search, and it yields three lines of evidence. No general checker was tried.

**Names and logs start afresh every ten seconds.** The presence of a name has only two values, so
one create and one unlink of unknown outcome would excuse every later answer about it.

**A mixture of two writes is a tear only if it stays.** A large read is many requests, and a dead
mount's write may land between two of them. Clients read such files twice.

**Network namespaces, not proxies.** Each mount has its own, and nftables drops packets where they
arrive, so a cut is silent and can be one-way. Each scenario is the first process of its own
namespaces, so the kernel clears away its mounts and daemons however it ends.

**A node's daemon is killed before its programs.** A caller that dies inside `write` leaves part of
it on any filesystem, and its exit would then commit that part.

**A later close answers for earlier changes.** At first a bare rename was owed to nobody once any
fault had come near it, so under constant faults most changes to names went unjudged. But a close or
fsync is documented to save all that its mount did before. The judge now works that out for each
change, which also checks the order of changes to different files, and gives `--async-close` its rule.

**Load by a schedule, not by more threads.** Threads that wait for a durable close made 490 changes
a second on 25 mounts. Eight more on each mount make bare changes when they are due, and catch up
after a stall: 2,358 a second over a 14-minute soak, faults included.

**The kernel touches our mappings for us.** A page that a dead mount cannot supply is a SIGBUS, which
would kill the client's other threads inside their writes and so tear them. `process_vm_readv` on
ourselves makes it an `EFAULT`.

**Programs that print their own pages.** To see what `exec` maps, a file is a 160-byte executable
followed by the usual self-describing bytes, which it writes out. The thread that runs them has a table
of descriptors to itself, since a child's closes would commit other threads' half-rewritten files.

## Checking the checker

Each rule has a hand-made history that passes, and a twin with one wrong answer that must not. Then
the whole rig ran against a stand-in whose "mounts" were bind mounts of one tmpfs. In 3.9 million
operations it drew three kinds of accusation. Two were expected: tmpfs fsyncs after a 40 s pause,
and during a store outage. The third was not: some 600 times, a directory's mtime stayed the same
across a change. The mtimes in the record really were equal, so the rule stayed.

Five sabotaged builds, one for each promise, were each caught at the first try
(`tools/checker/sabotage`). The fifth only just, with 2 violations: once the store is down almost
every call blocks before it gets as far as a close.

## What it found in Tarn

1. **Two mounts both won a rename.** In the first run, with no fault at all, 17 races of
   `rename(a/t, b/t)` had two successes. The loser's kernel had looked up the source before the
   winner's rename and the target after it, found one inode under both names, and returned success
   without asking the daemon. Switching the race to `RENAME_NOREPLACE` confirmed it: the double
   wins became `EEXIST`. Fixed in the FUSE adapter by 5728e28 and c39205c.
2. **A lapsed mount read back part of a lost write.** Once in a soak of a million operations, after
   a 40 s pause, a read returned the 33 whole pages of a write whose close had failed, between the
   old bytes at either end. They were still in the kernel's page cache. That build (cfad9cb) was
   just older than 99684d3, which makes a lapse invalidate them. The `lapses` scenario was added to
   aim at it: 3 violations on the old build, none since.
3. **A killed daemon could stay unkillable**, if one of its threads was inside a notification to
   the kernel. Found by `kills`, and fixed by fd18d52.
4. **Two mounts held one `flock`**, and one update was lost: once in 2.5 million operations at
   1b8528d, on mounts that no fault had touched. One of them had closed the file and locked it again
   10 ms later. Three mounts that increment a counter that way made 784 increments and counted 768;
   with an explicit `LOCK_UN` they lost none of 550. That points to the kernel's RELEASE, which
   arrives after close has returned, and whose lock owner the next open can reuse. Fixed by f43014d.

5. **A visitor's fsync and close failed** with `EIO` when the steward changed, although it had
   nothing to save: 8 times in the first run of `read-only`. The simulator found it at the same time.
6. **A healthy mount was sealed**, and lost changes that it had answered for. It showed once in
   460,000 operations on separate machines, with no fault in force: four calls in one directory stood
   still for 3 s while the mount's other threads ran on. A recall was waiting for a thread that slept
   on the directory's lock, whose holder waited for the lease. On the steward's own mount, which
   nobody seals, it stopped five mounts for 35 s. `crowds` was written to aim at it: three seals in
   100 s, and none on the build before 62fcab9, which had brought it in. Fixed by a06ebe2.
7. **SIGTERM published an empty file.** A program was inside `open(O_TRUNC)`, the open failed, and
   the unmount committed the truncation. Found by `handovers` in CI. A forced stop now commits no
   staged truncation.
8. **A steward that was cut off as it left sealed everybody else.** It took over again before its
   peers did, and sealed 23 healthy mounts as the cut ended. Found by `handovers` and by `full-load`,
   and fixed by 1afff82. `brief-cuts` was written to sweep the length of such cuts, and in one seed
   of four found a second way: a successor, cut off after some joins had arrived, sealed the mount
   whose join had not. Fixed by c24a40a.

9. **`sendfile` sent old bytes, and stopped at an old size**, through a descriptor that had stayed
   open: 181 stale answers in 19,660 calls, in the first run that made any, with no fault needed. The
   kernel serves it from its pages and asks nothing, even where `read` is direct. It was not fixed but
   made a documented limit, and the checker was made to call `fstat` first. Both were later undone: see
   [telling the kernel](telling-the-kernel.md).
10. **It then sent 128 KiB of zeros that the file never held**, 4 times in 70 s of `races`, when
    another mount shortened the file meanwhile. Fixed by 6a18e29.
11. **A takeover on a throttling store sealed a healthy mount**, in two of the seven changes of steward
    in the first run of `throttled`. The simulator found it in the same minute: the mount was busy with
    its own claim, and did not act on the winner's summons. Fixed by 8ac9806.
12. **A reader got the tail of a record twice**, once, in CI's `cuts`, after 18 million operations had
    missed it. It had read an append of its own mount that was not yet committed, and another mount's was
    then committed ahead of it. `logs` was written to aim at that: 7,579 violations in 93 s on that build,
    and none on ff195bc.
13. **The same tear was left in the kernel's pages**, for `sendfile`, by any append that went through
    them: three times in two runs, from descriptors that were switched to `O_APPEND` (fixed by 84eb5a9), and in
    a small program about once in 150 synchronous appends (eb96854).
14. **`sendfile` sent zeros from the last page of a growing log**, twice. eb96854 made that far rarer. What is
    left we take for a race inside the kernel, which reads the size after it has the page.
15. **That fix made `sendfile` fail with `EINTR`** on a file that shrank, about 20 times in each run of `races`.
    The refresh that lowers the size had begun to wait for the read that was waiting for it. Fixed by 105f93f.
16. **A steward that was cut off sealed all 24 healthy mounts**, in `full-load` at 105f93f. The store went down
    1.3 s after the cut, so the steward's time for standing aside ran out while nobody could take over. Fixed by 9962eec.
17. **A `stat` gave `ESTALE` on a directory that had been moved only once**, one time, in the check of 9962eec. Its mount
    was inside an `fsync` of the old parent, for which the kernel holds that directory's lock. So the old name could not be dropped
    within the 50 ms that each of two lookups waits. With a store that takes 300 ms it happens 5 times in 5, on ee1e07f too.
    It was not fixed then, and has been since. The thought at the time was that the lookup could wait for as long as such an `fsync` is being answered, since that never waits for a lookup.

After 12, a page of two-mount cases asked what else a mount's uncommitted writes can race. They found a commit
dated before what another mount had built from the old bytes, and a mapped last page whose zeros replaced a
closed append; both were fixed. They also found that `RWF_APPEND` is not passed on by the kernel, and that the
first fix let a `sendfile` cut a large append short, 4 times in 84 (fixed by bacf583).

One more came from a small program beside the checker, which then saw no permissions.
After c7d20f6, a lookup could be checked against a directory's mode from before another mount's
`chmod`: 44 times in 1.29 million, against none on the build before. None in 1.15 million at a6c1cb0.

## Where it was wrong

- After SIGTERM a mount is detached, and clients that used its path went on working on the local
  disk: hundreds of false accusations. They now work from inside the mount.
- The survey took a hard link's bytes for another file's.
- Once in 3.3 million operations a rename's `ENOENT` was called stale. The mount had lapsed and lost
  its own `mkdir` of the target's directory, so the answer was right, and was not about the source.
- The last kills could leave a visitor with no writer, and its documented `EIO` was counted.
- It ran a program that it still had open for writing, and blamed Tarn for `ETXTBSY`. And it took
  `ENOEXEC` for an empty file, when the daemon had been killed while the kernel read the header.
- Two mounts raced to make a file with `O_CREAT | O_TRUNC`, and it wanted one's bytes alone. But the open that
  makes a file truncates nothing, on a local disk either. That took over 18 million operations to come up too.

## What it missed at first

- Every write was committed at once, and every read of a log began at its start. So an uncommitted append
  lived for a millisecond, and only a reader between two of its `read` calls could see it move. Appends
  now wait up to 300 ms, and followers keep what they have read.
- Every client kept a file open for writing, so every sealed mount lapsed, and the path by which a
  mount with nothing to lose carries on was never taken. This showed only on reading the source for
  the sabotage patches. Mounts that only read were added.
- The benchmark found a read that ended short of the size in `fstat`. The checker had not compared
  the two. Now it does.
- Any pause used to excuse later errors on its mount. A pause of 1 s no longer does.
- On a starved machine `kills` missed the first sabotage: closes were so slow that their PUTs had
  landed anyway. `blackouts` kills mounts while the store is silent, which leaves nothing to timing.
- A directory's mtime was owed only after a close or fsync, even on the mount that changed it. A
  stale `stat` among one mount's threads was so found by other means. With a rule and a load for it,
  `crowds` shows it on that build 3 times in 90 s.
- The store was only ever flaky by itself, or by chance beside another fault, and any cut excused its
  victim's errors. So nothing aimed at a change of steward on a store that is struggling. Three
  scenarios now do, and 10 s without the store excuse nothing.
