# Letting the kernel cache, without a stale answer

**The problem.** With every cache time at 0, a `stat` six levels down is 13 round trips, and
`git status` on 10,000 files is 179,000. But whatever the kernel repeats by itself, it repeats without
a lease check, even while the daemon is paused.

**What is cached.** Names of directories for 300 ms, and attributes for 4 ms. Never the name of a
file or a missing name: withdrawing a name needs its directory's lock, which a caller may hold while
it waits for the very mount that wants the name. Each answer is registered under its key before it is
sent, and withdrawn before that key's lease moves. `--no-kernel-cache` is the reference.

One mount, medians of two runs. The machine's load was over 100 on 32 cores, so trust the request
counts, and the times only to a factor of two.

| | cold walk of 60,000 files | `git status` | `stat` of a file | of a directory | mkdir | rename | rmdir |
| --- | --- | --- | --- | --- | --- | --- | --- |
| nothing cached | 19.2 s, 227k requests | 3.8 s, 179k | 574 µs | 515 µs | 183 µs | 289 µs | 374 µs |
| **as chosen** | 7.5 s, 78k | 1.3 s, 30k | 57 µs | 1 µs | 239 µs | 402 µs | 369 µs |
| attributes for 300 ms | 7.3 s, 77k | 1.1 s, 27k | 58 µs | 1 µs | 307 µs | 458 µs | 381 µs |
| READDIRPLUS | 6.9 s, 77k | 1.2 s, 29k | 73 µs | 1 µs | 262 µs | 370 µs | 390 µs |
| both, and names of files (unsafe) | 1.5 s, 13k | 1.1 s, 25k | 2 µs | 1 µs | 224 µs | 256 µs | 145 µs |

READDIRPLUS saves nothing while each file needs its lookup anyway. The last row is what caching the
names of files could win at best: five times on a walk, and little on `git status`, which meets each
name once. It would put a blocking withdrawal in the way of every save by rename, so it stayed a
throwaway patch.

Those rows used four dispatch threads. With 1, 2, 4 and 8 the walk took 4.3, 5.8, 7.5 and 7.0 s, and
eight callers together made 60k, 73k, 82k and 69k stats a second. We kept two, so that one slow request
does not stop the mount.

## A paused daemon

A cache time runs from when the kernel takes the reply. A daemon that checks its validity, is stopped
for a minute and then writes, plants a stale answer. So each replying thread has a `CLOCK_BOOTTIME`
timer, set at most 50 ms ahead, whose signal handler answers the request in progress with an
uncacheable twin. A waking thread runs the handler first, and its late write finds the request gone.
We first meant to set the timer to the end of validity. That is not enough: a shorter pause would
let a reply outlive its registration, and escape the next withdrawal.

`pauses.rs` forces the pause into that window with a preloaded `writev`. With the signal blocked, the
same test gets the stale name. In a separate run of 138 random pauses of 0.2 to 6 s, half of them
stopping the callers too, 1.58 million checks found nothing stale.

## Two races inside the kernel, both found after we thought it was done

**Attributes are marked valid just before they are stored.** The first version (`df70a63`) kept them
for 300 ms, and a test of them failed once on an overloaded machine. We lost the failing assertion
and could not repeat it, so we went looking in the source. The kernel clears an inode's
"invalid" mark, and only then copies the new fields in, while `stat` reads them with no lock. An attack
with racing readers got 3 stale answers in about 100,000 changes, one of them lasting 20 µs. Now a
changed attribute always arrives uncacheable, and may be cached only once that thread has asked again.
A notification leaves the old expiry time standing, so withdrawing a directory or an open file also
waits that out, about 12 ms. That is why attributes live for one tick; the table shows what little it
costs. The attack found nothing afterwards, but made only 9,000 changes: the argument carries this one.

**A reply's attributes are discarded if anything touched the inode meanwhile.** `fstat` still shows
them, but `read` stops at the old size: on a file that many mounts appended to, a read below the size
just seen came back short. Direct I/O for everything would cure it, at the price of the page cache
(389 µs against 258 to open and read a small file). Instead a file that is changing is read directly,
and under a descriptor that does use the cache we drop the pages and raise the size ourselves. Only a
STORE notification sets the size unconditionally, and it must carry a byte, so we send one that cannot be
read. Without that, `so_is_one_that_grows_under_an_open_descriptor` fails.

Direct I/O also doubled large writes to a store with no latency (1.4-1.9 GB/s against 0.75-0.95). We
left it off except for appends: it can leave a mapping of the same file stale.

## A change on the same mount

We trusted the kernel to look after its own changes, and every test made the change elsewhere. It does
drop a directory's attributes after a `mkdir`, but it then accepts a reply that was already on its way.
With four threads calling `fstat`, 64,930 of 71 million answers had an old link count. Now the daemon
withdraws them too before it replies, which voids such a reply, and 1 of 64 million did. That one is the
instant described above. Waiting it out would add 12 ms to every change, so it is a stated limit.

That fix (c7d20f6) broke something else: a voided reply can be the one that brings another mount's `chmod`.
We saw that it might, and wrongly judged it too narrow to matter. An attack got 44 wrong
verdicts in 1.3 million. The cure is at the end of this page.

## A starved caller

We had assumed that an answered caller runs within 700 ms, and let registrations expire by the clock.
Which pauses break that? We looked at the kernel stack of a caller that had been answered:

| Pause | Where it stops |
| --- | --- |
| cgroup freezer, v1 and v2 | In `get_signal`, on its way out of the kernel, with the answer taken. |
| a quota of 2 ms a second | On its way out too, in 39 looks of 40; the other had no stack to show. Older kernels throttle anywhere. |
| `SCHED_IDLE` beside four busy threads | Before taking it, for seconds. `starvation.rs` got a stale name in its first round. |

Never letting a registration expire would keep a lease on every directory's name that was ever used.
Instead each thread's last answer stays registered until it is known to be taken: the thread asks again,
or `/proc` shows it asleep, gone, or 10 ms of processor time further on (`cache/receipts.rs`). If the
mount's validity runs out first, we withdraw the answer unasked. A caller that cannot be seen gets
nothing cacheable. What is still assumed is in [reliability.md](../docs/reliability.md#what-the-kernels-cache-assumes).

The first version (62fcab9) took only a light sleep as proof. But a thread that goes on to wait for a
directory's lock sleeps deeply, so its answer never expired, the lock's holder waited for another mount,
and that mount waited for the name. The history checker saw healthy mounts sealed within minutes.

Its crowded directories also showed how often a withdrawal has to wait a name's life out: about one
removal in ten. With receipts that wait could go from 1 s to under half of that, and for 10 s after one
withdrawal we cache no name in that directory.

## Zeros

We had reasoned that a shortened file might read as zeros through an open descriptor, and had never
seen it. Five readers against a file that another mount cut and refilled saw it within seconds, whole
pages of it. The kernel pads a short READ with zeros, and lowers its size only if nothing has touched the
inode meanwhile, which our own notifications do. No notification lowers a size.

Direct reads would cure it, but every private mapping of such a descriptor drops the file's pages, for
all the programs that are running from it. So they are only for `--no-kernel-cache`, and for unseen
callers. Otherwise a short READ waits until a call of our own has seen the kernel's size come down
(`adapter/read.rs`). Each run of the attack is 500 cuts:

| Change | Runs with zeros |
| --- | --- |
| The size comes down before a short READ is answered | 1 of 3 |
| A raise that was planned earlier is capped, and our own call cannot raise it | 2 of 18 |
| A raise waits for whoever was sent a short page, since a reader gets its pages first and looks at the size afterwards | 2 of 56 |
| It waits for every reader that we have heard from | 2 of 84 |
| It remembers them for a second, on a busier machine | 11 of 120 |

Only then did we print *where* the zeros were, which should have come first. All that were left ran from
the cut to the end of its page. The kernel clears that stretch in place when it takes a smaller size,
under the hands of a reader that is copying. The same attack on ext4 gave about 3,000 such reads in 15
million. So the last three rows may have been measuring that, and the waits that they added rest on the
argument. The test now excuses that one page, for a read that overlaps a change, and passed 30 runs of 30.
It still fails at once on the old code. A second test, of a file that only grows, passed 40 runs of 40
on the old code too: that race has never been seen.

## An old mode

A discarded reply also leaves the old mode, and that is what the kernel checks `open` against. Every
write makes it discard the replies on their way. With a program writing to the file on one mount and
`chmod` on another, 809 of 1,520 opens that should have been refused were allowed, with no cache involved.
Only the reply to a SETATTR is never discarded. So after a change of mode or owner, the next GETATTR waits
for a `chown(-1, -1)` of our own, which we answer with the true attributes: 0 of 960.

A directory cannot be given the second name that our calls go through. Beside a loop of `mkdir`, 38 of 1,318
opens below it got the wrong verdict. There the replies were voided by our own notifications, after each
local change. Now those are left out until the kernel is known to have the new mode, and nothing is cached
meanwhile: 0 of 6,642. A withdrawal for another mount must still void them, which 1,312 opens did not catch.
