# A log in a quicker bucket

**Problem.** A durable close cannot be quicker than a PUT, and 17 of the main job's 30 s were one `tar`
waiting for 500 of them. [Racing](real-stores.md) had little left to give. S3 Express takes a write in about 7 ms
for under a quarter of the price, but it is one zone, and its storage costs five times as much. SlateDB and
WarpStream both put only their newest data there. Our lanes are just that: they are folded within seconds.

## Where the choice of bucket is made

| Option | Why not |
| --- | --- |
| A second `Store` in `Setup`, which each caller picks | The index refers to chunks inside segments, so the reader, its peers, folding and `fsck` would all have to choose too. |
| A backend that routes, beneath one `Store` | One set of timings for both. A write to the main bucket would always look late and be hedged, and an outage of one would be undone by the other's answers. |
| **`Store` routes by key, to a `Store` of its own for the log** | Chosen. |

Only the last was built. The protocol needed no change to be safe: the simulator already had outages of the head alone
and of segments alone.

The store learns of the log by noticing the first head that passes through it. Asking each command to
pass the head back would be plainer, but whoever forgot would read empty lanes from the wrong bucket, with no error. It never
follows a later head to another log. A writer that did would retry its pending segment where there is no seal.

## An emptied bucket

Recovery lists a lane, finds nothing after the last fold, and seals it there. On an emptied bucket every step of that succeeds,
and the volume goes back ten seconds without a word. We considered:

- *Recording each lane's length in the head.* It is up to a second behind, so the last second could still vanish silently.
- *A first object in each lane.* Its absence means nothing unless it is written before its writer registers, which slows every mount.
- **One anchor for the log**, read after any answer that rests on absence. It costs one quick GET in a recovery, and one a second for a
  mount that is committing.

The order matters: a check before the listing misses a bucket that is emptied between the two, and a seal needs its own check after it
has landed. Without these checks, the simulator's test finds a mount that denies a confirmed file.

Two gaps remain. Somebody who deletes a lane's last segments and spares the anchor is not noticed, as in the main bucket. And a
sealed writer's commit could be confirmed if the bucket is emptied in the second after that writer last saw the anchor. We [have since closed the second](bugs/emptied-log-confirms-commits.md).

A mount could put a lost anchor back by itself when the volume is paused. But one that stalled after reading the paused head could then cover up the loss of a later
session. So a new log takes a swap of the head, by `tarn move-log`.

## Taking the anchor off a commit's path

Closing that gap put a read of the anchor after every PUT. On S3 Express it became two, since the client asks again about any empty object whose ETag is no digest, in case it
is a segment that has lost its body. Only the anchor's existence matters, so it is now exempt. Giving it a byte would have done the same for new volumes alone.

The other read guards against two things: a log that was emptied before the commit began, and a seal that is deleted just before the PUT lands in its slot.

| Option | Verdict |
| --- | --- |
| Read while the PUT is on its way, and nothing more | It catches the first, and not the second. |
| Make each slot ahead of time, and commit by `If-Match` | It needs no clock, but twice the PUTs, and every reader, sealer and sweeper of lanes must learn a third kind of slot. Where ETags are digests, a late copy of the placeholder can land in the emptied bucket and let the commit through. Not built. |
| Read meanwhile, and have the sealer look later | Built (58492209, 14ada57a, 8094faee), and undone. It adds no request, and changes nothing that is stored, but needs clocks. |
| **Read once, after the PUT** | Chosen in the end. |

The third worked as follows, and the figures below are its own. A sealer concludes that slot n ends a lane only after slot n - 1 has landed, and so after that left its writer. It then waits 150 ms and reads the anchor. A writer does without a read after its PUT only if slot n has landed within
100 ms of the same moment. If that PUT found the seal deleted, the anchor had gone before the sealer's read, so the sealer fails and nobody acts on the seal. That is the same as a log lost just after the commit. Any later or slower commit reads afterwards, as before.

**This rests on the rates of two clocks**, as read leases do. A false success needs them to differ by half, *and* the log to be emptied between one commit's read and its PUT. A recovery takes 150 ms longer.

Our first sealer added its read to those after its listing and its seal. On a log that crawls, the simulator then found a recovery of 15.6 s, against a limit of 15. The last read is the only one that counts, so the
one after the seal has gone and the other runs beside the listing. A recovery now makes one request fewer in turn than it used to.

Milliseconds for each of `tar`'s 200 files on one mount of a busy machine, in three alternating runs, where a write takes 7.2:

| | a8b8603e | Reading meanwhile |
| --- | --- | --- |
| With the local store's old timer | 22.1 (20.4 to 22.4) | 12.8 (12.7 to 13.6) |
| With [its exact one](between-two-puts.md) | 20.5 (18.3 to 20.6) | 12.0 (11.8 to 12.9) |

[The main job](between-two-puts.md#the-round), with the two builds side by side and the same store program, went from 15.8 s (15.5 to 16.4) to 12.9 (12.2 to 13.3), and its `tar` from 8.4 to 5.6. That is 0.82, and the aim of 0.6 was missed.
The phases other than saving and unpacking take 7 s, mostly of processor time, and 520 writes take 3.7. So no change to a commit can get below 10.7 s on those eight cores.

**Why it was undone.** A machine whose clock does not count a freeze wakes up believing that its last segment has only just left. If the log is then emptied between its read and its PUT, a sealed writer's
`fsync` succeeds. That is remote, but the read after the PUT exists for that very moment, and the fourth promise had rested on no clock. A PUT can be held up for any time, so no read that is sent before
its reply can stand in. The price is one read of the log for each commit. Committing by `If-Match` is the only way that we know to save it.

## Copies of a volume

A copied prefix has the same head, and so would use the same writer ids in the same log. Its recovery would take the original's
segments for its own, checksums and all. The log's directory therefore includes a hash of the volume's URL.

## What the simulator found

- **A handover dropped the log.** To keep format 1's bytes, the head's new field was at first skipped by `serde` and appended by hand. But a steward
  sends its successor the head in a message, so the successor wrote a head with no log, and newcomers committed to the main bucket.
  Seed 2 lost files. The field is now an ordinary one, and format 1 is the encoding without its last byte.
- **A steward that was cut off from the log alone kept the office**, since it could still swap the head. Nobody could be sealed for as long as that lasted.
  We thought of failing its swaps too, which would make two stores behave as one. But in an outage of the whole log nobody could then read,
  and the steward could not fold what it has in memory, just when that is the only copy. Instead it nominates a successor, who accepts only after reaching the log.

One case of that [remains](../docs/known-issues.md): a steward with nobody to nominate.

## Pacing

Segments wait 12 ms for company, and 24 on the shared lane, which begins at 90 commits a second. Those were chosen for PUTs of 50 ms. A lone `tar` on
a fast log makes 100 commits a second, and would have been moved to a lane slower than its own. With a fast log all of these are divided by four, the ratio of the prices.

## Figures

The main job went from 27.8 s to 12.4 on one mount, for a fifteenth of the price ([all the runs](earlier-figures.md#with-a-fast-log)). We had aimed at a third of the
time, which is 9.3 s, and missed. The closes did become three times quicker, but they had been only two thirds of the round.

With the anchor read once, after each PUT, a round takes 0.95 of a8b8603e's time, where the aim was 0.6. This is `tarn-bench resume --cold-only --mounts 5 --target fast-log --resumes 3 --seed 52105`.
Both are release builds with LTO, and 23343817 served both stores. They ran at the same time and not in turns, on eight pinned cores each, while [the loads of deaths](deaths.md#three-times-each) had the other 16. Every answer was right.

| | Round, s | save | unpack | Editor ready | The daemons' processor | PUTs | GETs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a8b8603e | 15.0; 16.1; 15.2 | 0.33; 0.34; 0.35 | 8.36; 8.54; 8.29 | 0.89; 1.27; 1.13 | 13.9; 16.0; 14.3 | 1,174; 1,197; 1,171 | 2,209; 2,267; 2,231 |
| 23343817 | 13.1; 14.5; 14.4 | 0.29; 0.30; 0.32 | 7.04; 7.03; 7.13 | 0.92; 1.09; 1.48 | 14.8; 18.5; 17.4 | 1,159; 1,163; 1,166 | 1,149; 1,182; 1,190 |
