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

`tarn-bench deaths --target tarn,baseline --seed 7717 --store-flag=--no-sync`, with 50 healthy mounts. The machine was busy, with a load of 80 to 170 on 32 cores, and each load ran once, so
these want repeating on an idle one. Machines vanished for 14 s and not 30, since each kept one of the 128 seats for 30 s.

| | a8b8603e | 2340345b |
| --- | ---: | ---: |
| A calm close: median and p99, ms | 57 and 100 | 58 and 98 |
| Amid 144 kills in 30 s | 1,282 and 1,560 | 60 and 107 |
| Amid 65 vanishings in 14 s | 1,024 and 1,568 | 60 and 135 |
| The longest operation amid those, s | 5.2 | 2.04 |
| The first read after a crash, at once, s (three volumes) | 9.73 to 9.81 | 2.17 to 2.23 |
| The same 35 s later | 1.86 to 1.95 | 0.47 to 0.62 |

Only the two ways of passing were measured apart from the rest.
