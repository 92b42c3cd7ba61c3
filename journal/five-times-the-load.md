# Five times the load

**Problem.** At five times the brief's load, 25 machines fell seconds behind, and the steward's
machine sent 250 to 300 MB a second. We had twice guessed why. This time we counted.

The runs are `tarn-bench busy --load 5` for 20 s, one each, on virtual machines some 2 ms apart. Their
hypervisor took up to half of some machines' time, so bytes and counts compare well from run to
run, and tails do not. The tool now reports that share for each host. We replaced three of the worst
machines along the way.

| What the steward sent, MB/s | before | after |
| --- | --- | --- |
| its segments, to peers that read a log | 130 | 2 |
| packs that it had just folded, for the same reads | 24, and 16 of read-ahead | 1 |
| durable batches, to all 24 | 30 | 38 |
| batches to carry, about a third to its own mount | 17 | 22 |
| new runs of the index | 13 | 19 |
| previews of tallies | 5 | 6 |
| grants and recalls | 1 | 0.4 |
| all that left its machine | 253 | 102 |

The rows that grew did so because the load was now being served.

**Reads (10cf753).** A log's last 16 records lie in 16 segments, between other mounts' files, and
each miss fetched 128 KiB to use 270 bytes. Guessing pays when a miss costs 50 ms at the store, not
2 at a peer. Now a small chunk is asked of its author by exact range, if it is in a segment or is only
part of its file. A whole small file in a pack still brings its neighbours, which the main job needs.

**That was not the limit**, which we had expected it to be: with 60% of the bytes gone the middle
mount's p99 was still 1.3 s. The tunnel's processor time hardly moved, since it goes by packets. So
we did not compress the batches either. The limit is round trips: the kernel lets a mount make one
rename between directories at a time, and holds that lock while Tarn asks for the new name.

**One trip for a new name (447f0e8).** The kernel looks a name up before it makes it, which was a
request for a shared lease and then one for an exclusive lease. In a contended directory, a name
that nobody else holds or wants is now granted exclusively at once. Grants fell from 7,300 a second
to 5,200, and the median create from 4.0 to 2.6 ms at the brief's load. The steward then no longer
sees who writes, so it learns that from the previews.

**Recalls from mounts that did not care (b4a0a51).** A reader is granted all that is free, and a
writer asks for one inode. So the first write to each old file was a recall from up to 24 mounts:
47,000 of them in one run's first five seconds. A
reader that is recalled now gives up the whole idle part of that lease: 3,200. Having readers ask
for less was the alternative; `git status` would have paid for it.

**Folds (4ba6dd6).** A timer in the steward's process was 30 to 80 ms late after every fold, and every
mount held its state locked for 11 to 20 ms. Most of that was freeing what had been folded, and the
rest a fold that never yielded. Both now go a little at a time.

| | p99 of every operation, ms | the middle mount's own p99 | stolen from the steward |
| --- | --- | --- | --- |
| before | 21,700 | | |
| exact reads | 12,700 and 4,100 | 1,270 in the second | 11% in the second |
| and one trip for a name | 13,100 and 8,700 | 230 and 2,140 | 16 and 21% |
| and fewer recalls, and gentler folds | 2,960, 128 and 120 | 115, 118 and 106 | 5, 8 and 1% |

The last row also had a quieter steward. Where the two p99s differ, a few machines fell behind alone. At seven times the load the middle
mount still had 243 ms, and the slowest 11.7 s.

To take the machines out of it, the old and the new code ran in turn with all 25 mounts on one idle
machine of 32 cores, for 15 s, three times each. With no real network the old code mostly keeps up too.

| p99, ms | metadata changes | create, write, close |
| --- | --- | --- |
| 17ca631 | 3,076, 121, 92 | 1,257, 167, 157 |
| c24a40a | 66, 32, 19 | 144, 125, 109 |

**Not built:** growing a lease across the gap between two names of one mount. Each worker of this
benchmark starts its names with its own prefix, so that would remove nearly every round trip here,
and few where names are hashes.

## On one machine

Later code, whose kernel caches nothing, falls seconds behind at five times the load when all 25 mounts share 32 cores.
Renames go first. Each mount has 8 ms for one, half of them ask for a new name, and that took 11 to 12 ms on average
where the network accounts for 2. At 7,500 fsyncs a second it took 4.4. We tried four suspects, in runs of 12 s.

| suspect | test | a new name's lease, mean ms |
| --- | --- | --- |
| the steward's three threads | six | 12.3, against 12.1 |
| the one thread that delayed all its packets | four (17e5e71) | 11.6, with 16% of the machine stolen |
| the delay itself | none | 11.0, likewise |
| BBR, this kernel's congestion control | Reno, at four times the load | 8.0 and 8.3 for any lease, against 7.1 and 8.7 |

None was it. Stamping one request in 16 at each step, on a machine that other work had filled, showed no one queue:
4.0 ms to reach the steward's process, 1.6 to be handled, 4.0 to be granted, recalls included, and 3.2 to come back. At twice
the load each was a quarter of that or less. The steward's own task used a quarter of a core. Most of the time goes in steps
that only wake a thread, so we take the limit to be the machine's scheduler, with two thirds of its processors busy in
bursts that every publication sets off on all mounts at once. **That is an inference**: it needs separate machines to test.

The design that would remove the round trip is still the one above that we did not build, and for the same reason.

## A hot file replaced by rename

On these machines, slower than the last, it collapsed again: p99 5.2 and 5.7 s. A turn took six
round trips, as the writer and then the readers each got the name, learned its file, and asked for
that. Now the steward adds to a request the file that the name's newest offer leads to, and a mount
that gives up a name which it has only just set gives up the file too (447f0e8). That makes two.
The p99 was 301 ms, then 2.7 s with a quarter of the steward's time stolen, and 199 ms with the
other changes above.

## Two outliers

**A stall of 6.5 s with the steward paused** came back, as 5.5 to 9.8 s after pauses, kills and cuts;
the code from before these changes took 4.8 s after a kill. Service resumes within 4 s. But the new
steward is whichever mount wins, here on 2 cores, of which the brief's load alone takes about half.
A profile showed them 92% busy with the backlog, nearly a third of that in the tunnel, and no hot
spot in Tarn. In that run every other kind of operation was done within 4.0 s, while some 80 renames
on each mount went one at a time at the slower round trip, and took 5.6 s. Keeping leases through
the change did not mend it (7.4 s after a cut), nor did fewer recalls as well (5.6 s after a pause
and after a kill). Starting the new term with the lane still shared (7d201b5) spares a burst of small
segments, each relayed 24 times: two kills then took 4.6 and 3.7 s.

**A run whose closes alone stalled for a second** did not come back in some fifty runs of all kinds, so its cause
is still unknown. A close waits until every mount shows the directory's new time, and pausing one mount
for a second does stall all closes (p99 957 ms). The steward now logs a mount that is so slow.
A mount with no lease on that directory need not be waited for, but we did not build that. We counted
15 holders of a previewed directory on average, half of the changes are in directories that all 25
use, and a close also waits for its mount's earlier changes.
