# Whom does a dead mount hold up?

**The problem.** With 50 mounts and five deaths a second, the median close on a healthy mount rose from 56 ms to 1,220. Every death cost everybody a read lease.
The roofline is the calm close, one PUT, for a call that needs nothing of the dead. One that needs a lease must wait for the seal, which is a listing, a PUT and a swap, and
if the death is not certain, for the 1.6 s of the read lease too.

## Why everybody waited

| Cause | What we did |
| --- | --- |
| A close waited until every holder of its directory had a *preview* of the new time. Every mount that has walked through a directory is such a holder. | Deleted previews. A program's `stat` of a directory had come to take the lease on its names, which brings every tally, so they protected nothing. Most closes now have no round at all. |
| An alert went to every mount, since any might have the file open. | A mount says which files it has open as it gives up their leases, which any writer must recall. Only those mounts are alerted. |
| Rounds ended in order, and a close waited for all its mount's earlier news. | Each announcement ends by itself, and a close waits only for its own file's, and for new modes and owners. |
| A sentinel's word freed locks, but not the rounds that had begun, and did not hasten an election. | It ends every wait for that mount. The three oldest mounts replace a dead steward at once, and a dead mount is no stray. |
| Readers queued behind a writer that waited for a dead reader. | They pass it (below). |
| Vanished mounts that nobody needed counted in the quorum for 30 s, and each got a fresh grace when it was first needed. | After 3 s of silence, while the rest are heard, one no longer counts. After a whole grace of silence it gets 0.3 s. |
| Each new steward counted a suspended mount's 30 s afresh, so a vanished machine's locks lasted for as long as stewards kept dying. | The head passes on how much is used up. |

To tell the steward of each `open` would cost a message each time, and to take every past holder for a watcher would include everybody, since leases are wide. Neither was built.
A new mode or owner still goes to every mount ([but not a regular file's](fan-out.md)), since the kernel opens a FIFO without asking. One that does not have the inode open is given 0.3 s, once.

## Passing a request that waits for the dead

`tarn-bench deaths vanished --seconds 14`, once each on a busy machine, in ms:

| | Replacing a hot file: median | longest | Reading one: p99 | Saving a new file: longest |
| --- | ---: | ---: | ---: | ---: |
| The request is parked until the silent mount has gone (38bfe9fd) | 1,751 | 6,906 | 1,717 | 4,439 |
| It stays, and whoever passes it is recalled at once | 79 | 2,239 | 184 | 1,802 |

We guessed that parking each request only once would bound its wait. But mounts that had passed it vanished in their turn, and in the simulator jammed mounts starved a healthy one for 28 s.
Now only a request that needs no recall may pass, in the waiter's first 1.5 s, and it keeps its lease for one operation.

## Resuming after a crash

A newcomer that cannot reach the steward must tell a crash from its own firewall, and only a renewal of the head does that. It waited for an idle steward's 6 s and a read lease, and then gave every listed mount 1.5 s to answer.

- The head now says whether its steward is renewing briskly. Such a head need stand for only 1.6 s. A steward that falls idle writes one more.
- A steward whose port is open has only stalled, and may have changes to lose, so it gets its 7.6 s as before. One that is cut off cannot be told from one that has vanished, and does not.
- The newcomer knocks at each machine while it reads the lanes, and seals those that have not taken a connection within 0.2 s.

**The miss.** If the steward was idle, the wait is still what is left of 7.6 s. The roofline is the idle steward's interval at the store, whatever the design. Renewing every 1.2 s would cost five times the
idle PUTs, and having it poll for a newcomer's note a GET as often. To take over on suspicion lets one misplaced newcomer lapse a healthy volume, as [it once did](newcomers.md). We built none of these, since an idle volume should make fewer requests and not more.

## Figures

`tarn-bench deaths --target tarn,baseline --seed 7717 --store-flag=--no-sync`, with 50 healthy mounts. The machine was busy, with a load of 80 to 170 on 32 cores, and each load ran once.
[Later runs](#three-times-each) had a worse tail. Machines vanished for 14 s and not 30, since each kept one of the 128 seats for 30 s.

| | a8b8603e | 2340345b |
| --- | ---: | ---: |
| A calm close: median and p99, ms | 57 and 100 | 58 and 98 |
| Amid 144 kills in 30 s | 1,282 and 1,560 | 60 and 107 |
| Amid 65 vanishings in 14 s | 1,024 and 1,568 | 60 and 135 |
| The longest operation amid those, s | 5.2 | 2.04 |
| The first read after a crash, at once, s (three volumes) | 9.73 to 9.81 | 2.17 to 2.23 |
| The same 35 s later | 1.86 to 1.95 | 0.47 to 0.62 |

Only the two ways of passing were measured apart from the rest.

### Three times each

These are of release builds with LTO, taking turns, with 23343817 first and serving both stores. Each load had eight pinned cores of a virtual machine of 32, whose other cores ran the other loads, and at first
[two rounds with a fast log](fast-log.md#figures). Each run had 50 healthy mounts and 63 to 65 deaths. Every answer was right.

    tarn-bench deaths killed --seconds 14 --target tarn,baseline --baseline OLD --store-flag=--no-sync --seed 52111    # to 52113
    tarn-bench deaths vanished --seconds 14 ... --seed 52121    # to 52123
    tarn-bench deaths resume ... --seed 52106

| ms | Kills: a8b8603e | 23343817 | Vanishings: a8b8603e | 23343817 |
| --- | --- | --- | --- | --- |
| A calm close: median | 56; 56; 54 | 56; 58; 56 | 59; 54; 51 | 55; 52; 56 |
| Its p99 | 91; 98; 85 | 94; 271; 99 | 96; 92; 86 | 92; 89; 85 |
| A close amid deaths: median | 1,179; 1,141; 1,150 | 57; 57; 55 | 1,095; 1,134; 1,091 | 57; 55; 58 |
| Its p99 | 1,571; 1,554; 1,568 | **1,019**; 203; 131 | 1,572; 1,578; 1,558 | **1,479**; 130; **811** |
| Reading a source: p99 | 1,322; 1,366; 1,304 | 204; 93; 24 | 1,292; 1,348; 1,312 | 21; 68; 46 |
| Reading a hot file: p99 | 1,488; 1,350; 1,320 | 243; 108; 83 | 2,241; 1,703; 2,312 | 97; 172; 198 |
| Reading another's file: p99 | 1,387; 1,229; 1,278 | 231; 186; 77 | 1,328; 1,692; 1,671 | 553; 858; 1,549 |
| Replacing a hot file: median | 1,581; 1,381; 1,343 | 65; 55; 56 | 2,811; 2,853; 2,848 | 83; 63; 84 |
| The longest operation | 3,112; 2,810; 2,888 | 1,801; 559; 319 | 6,329; 4,905; 4,716 | 1,768; 3,372; 3,009 |
| A doomed worker's mount: median and p99 of 210 | 132 and 275 | 161 and 609 | 124 and 1,460 | 144 and 584 |

The first read after a crash took 2.15, 2.15 and 2.24 s, against 9.66, 9.69 and 9.66. After 35 s it took 0.47, 0.52 and 0.59, against 1.82, 1.89 and 1.90.

**The medians repeat, but the single run's p99 does not.** In three runs of six, a close's p99 was 0.8 to 1.5 s. Two of those were the first runs, beside the fast log's imports, but the third was the last. We have not found the cause.

Two more runs of `deaths vanished` at d99948a6 logged every request that waited (`RUST_LOG=info,tarn_fuse::dispatch=trace`), and did not show it: a close's p99 was 136 and 150 ms, and the longest 183. The second was confined to four cores.
In the first, only lookups, creates and renames took over 0.3 s. With its create, a save's p99 was 382 and 927 ms.
