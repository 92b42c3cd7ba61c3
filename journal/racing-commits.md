# Racing copies of a commit

**Problem.** At `baseline` the main job was already only 1 to 7% slower cold than warm. Of its 39 s
on one mount, 27 were one `tar` closing 500 files, and most of the rest was other closes. A durable
close cannot be quicker than a PUT, so only the PUT itself was left.

**Options.** A program that closes one file after another waits for the store's *mean* latency, and
the better of several tries is below the mean. A conditional create can be sent any number of times:
one copy wins. Hedging only late requests ([hedging](hedging.md)) mends a heavy tail but leaves the
mean of a 20-80 ms store where it is.

The full-size cold round on one mount, on 8-core machines, one run each:

| copies | unpack | round | PUTs | cost |
| --- | --- | --- | --- | --- |
| one (`baseline`, now `--frugal`) | 27.3 s | 39.2 s | 1,047 | $0.005 |
| **two** | 21.2 s | 31.8 s | 2,007 | $0.010 |
| three (`TARN_EXPERIMENT=three-copies` in 303604d) | 19.0 s | 29.2 s | 3,037 | $0.015 |

Repeated runs are in [the benchmarks](../docs/benchmarks.md).

**First choice.** Two. Half a cent buys seven seconds of a developer and their workers. The third copy
buys a third as much for the same price, and SeaweedFS stalls the losers for a second once three
requests collide.

It was rationed so that it was paid only where it bought time: from the third commit in a row that
follows its predecessor within 60 ms, up to 256 KiB, at most 45 a second after a burst of 400, and
never while the store throttles. The loser runs to its end, because abandoning a request closes its
connection, and the next would pay for a handshake.

**Doubts.** The gain needs two requests' latencies to be independent. They are on the local store,
by construction. On S3 they are only partly so, and colliding conditional writes may both get 409,
which costs a retry. We could not measure that. It also doubles the writes of a resume, which
matters in a bucket near its limit. `tarn mount --frugal` turns it off.

## Four copies, while they help

**The problem, again.** We logged every request to the store, and every request from the kernel that
took over a millisecond, through cold rounds on idle 8-core machines. On five mounts:

| phase | Tarn | a local disk | what it waited for |
| --- | --- | --- | --- |
| mount | 0.31 s | | five requests for the head, in series |
| status | 0.60 | 0.04 | the kernel's round trips, and three cold reads |
| save | 0.95 | 0.01 | 20 fsyncs of 46 ms |
| unpack | 22.3 | 0.02 | 500 closes of 42.9 ms |
| compile | 3.06 | 1.77 | 400 closes of 50 ms, 16 at a time; 30 cold reads |
| link | 0.25 | 0.05 | one close each, and the kernel's round trips |
| test | 0.88 | 0.03 | 100 closes, and 78 cold reads |
| commit | 1.50 | 0.03 | 23 closes of 45 ms, and three cold reads |

We had expected to find 5 ms of our own around each PUT, or closes that wait twice, or waits for
leases. There was none of that. A close took under a millisecond more than its PUT, and a PUT to the
local store 2 ms more than the latency it drew. The compiler closes two files for each object and
the shell closes a test's log twice, and the promise covers each. All leases together cost 0.2 s.
So about 25 of the 30 s were some 600 PUTs in series, and nothing else could matter as much.

| copies (one mount; two rounds each) | a close in `tar`, ms | in theory | unpack, s | its PUTs |
| --- | --- | --- | --- | --- |
| 2 | 42.6, 43.9 | 40 | 22.9, 24.1 | 1,000 |
| 3 | 39.5, 39.2 | 35 | 21.7, 21.4 | 1,500 |
| **4** | 34.9, 36.5 | 32 | 19.1, 20.4 | 2,000 |
| 6 | 33.3, 32.7 | 28.6 | 19.0, 18.6 | 2,930 |

**Choice.** Four. We had compared the third copy with the second and found it poor value. The right
comparison is with the wait: the third and fourth together buy 3.7 s for half a cent, which is $5 an
hour, of a developer and up to 25 workers. Two more buy a second for the same price, and would take a
round past JuiceFS's number of PUTs.

**The doubts became a measurement.** The losers run to their end anyway, so every race shows how far
the winner led them, and from that follows what each copy saves. One that saves under 2.5 ms is not
sent; when none is, every sixteenth write is raced to see if that has changed. So a store whose
latencies are steady, or correlated, pays for one copy: at a fixed 50 ms the last workloads of a run
made 0.96 PUTs a close instead of 1.81.

Our first rule took any late loser for a gain. SeaweedFS keeps the losers of a collision waiting for
a second, which looked like a huge lead: it held four copies for 2,157 of 2,202 commits, and left 5,613
requests hanging. Now a loser that takes ten times as long as the winner counts *against* racing, as does
a race that no copy wins. There, 1,976 of 2,190 commits then went alone. We still have no figures from S3.

A `cargo build` then showed its packs being sent twice. Writes are [hedged](hedging.md) when they are
later than most, and only the winners of races were being timed, so an ordinary write looked late. The
losers now count too.

**Not done.** The local store applies a write halfway through its latency, so polling with GETs, at a
twelfth of the price, would learn of a PUT sooner than its own reply. That would measure our model of
a store and no real one.

## Callers side by side

Segments are acknowledged in order, so 16 callers that close at once each waited for the slowest PUT
ahead of them: 59 ms, against 44 for one caller. The first version (4a60013) gave four copies only to
commits in series, and left that alone. A queueing model said that the same PUTs would buy more as
fewer segments in more copies, and more still if a segment waits a moment for the callers that the
last one released. On a real mount, milliseconds to create, write and close, and PUTs for each; means
of two runs of 4 s, with four mounts and their stores on 8 cores:

| callers, and their pause between files | 1 | 4 | 16 | 8, 40 ms |
| --- | --- | --- | --- | --- |
| 2 copies; 4 segments at once, then one every 6 ms | 43.9, 2.0 | 50.8, 1.9 | 59.7, 0.70 | 52.1, 1.8 |
| the same, but 4 copies in series (4a60013) | 37.4, 4.0 | 51.8, 1.8 | 59.6, 0.71 | 53.2, 1.8 |
| 4 copies every 12 ms | 37.3, 3.9 | 44.7, 2.4 | 51.2, 0.72 | 44.2, 2.6 |
| **the same, gathering for 6 ms** | 39.1, 3.9 | 42.5, 2.3 | 43.9, 0.60 | 44.5, 2.5 |
| 4 copies every 20 ms, gathering | 38.0, 3.9 | 47.2, 2.0 | 49.2, 0.51 | 49.6, 1.9 |
| 3 copies every 12 ms, gathering | 41.1, 3.0 | 44.9, 1.5 | 48.1, 0.44 | 48.4, 2.0 |
| 2 copies every 12 ms, gathering | 45.0, 2.0 | 50.7, 1.0 | 55.4, 0.29 | 50.8, 1.3 |

A lone caller never waits for the pace or the gathering, so the first column's differences at four
copies are noise. The price is on a store where racing gains nothing: at a fixed 50 ms, 16 callers take
61 ms instead of 58, for 0.28 PUTs each instead of 0.99.

Segments that repeat all that is unacknowledged would end the wait in order altogether. That is now
worth about 5 ms of a close, and would change what a seal must cover, so we did not build it.

On an idle 32-core machine, the cold round on one mount with `--archives 16` went from 12.6 s (12.4 to
12.6) to 11.2 s (11.2 to 11.4) in three alternating runs, and from 1,370 PUTs to 1,730.

## What is left

The cold round is now 1 to 2.5 s behind the warm one, in some 25 small waits. Half a second is the
tests' reads of large files, and the rest is mostly files that the last resume did not read. A hint that
also named large chunks could win the first, for 40 MB fetched on a guess; we did not build it. With
mounts on three machines a few milliseconds apart, leases add about a second to a round.

We also ran git, cargo, npm's unpacker, and imports in Python and Node under the same log. The imports
took 0.3 to 0.6 s longer than on a disk. The others' time was their durable closes, in series or nearly:
15 for a commit, 40 for a stash and pop, 400 for a clone, 66 for a small `cargo build`.
