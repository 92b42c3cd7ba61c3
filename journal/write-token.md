# A write token in place of merging commits

## The problem

Any mount could stage writes with no lease, and its commit then merged them with whatever others had committed meanwhile. The order of commits is not
the order of calls, so the merge had to guess: it moved later appends behind an earlier write, unless a read had shown them, which every mount reported to every other. It
remembered old sizes, marked each chunk with the kind of call that wrote it, and kept a bitmap of the *filler* between a mapping's stores, to take out or refill.

Each fix taught it one more case, and 15 were still open. With no fault at all, a close could overwrite part of a closed append. Of 200 random histories of 30 calls
on three mounts, 112 met an error, and 76 more ended differently from ext4.

## The decision

Order the changes when they are called. [The five rules](../docs/architecture.md#the-write-token) do that with one lease for each file, and one new message. All 200 histories now end
byte for byte as on ext4 (`like-ext4`). The two commits that made the change removed 2,677 lines and added 1,110.

**Only order rests on the token.** Each change adds the extents that it replaces to a sum of hashes, each weighted by its length, so that the sum does not depend on how extents are cut up. A commit that
finds another version of the file computes it again. That is eight bytes, where the merge kept a set of chunk names, and it also sees a hole, which the set did not. So no timer in the handover bears on confirmed bytes.

## The options

The rates here are from a prototype, in single runs on four cores of a busy machine. The prototype bypassed the merge, and is not in the history. The merge is a8b8603e.

| Option | Outcome |
| --- | --- |
| Go on mending the merge | The open cases went from 72 to 137 in two rounds. |
| An exclusive token for appends too | 25 mounts made 770 appends/s to one log, at 31 ms each, with an extent for each record. The merge made 75,600, and a shared token 73,500. |
| Hand over at once | Two mounts in one file made 1,365 writes/s of 4 KiB and 18 of 1 MiB. With turns of 100 ms they made 19,200 and 106, and the merge 39,500 and 180. |
| No second for a rewrite | 52 of 175 reads beside two rewriters were mixed, and with it 0 of 396. On ext4 604 of 919 are. |
| No deadline for the holder | A holder that was cut from the store failed a healthy mount's write. |
| Tokens for ranges | Not built. The file's size would be shared state again, and no load of ours needs them. Leases are ranges of keys, should one ever. |
| A token at each page fill | It hangs the kernel: invalidation waits for a locked page whose fill waits for the token. And a page that was filled for a reader can be stored to with no request. |
| Readers recall too, as in CephFS | Not built. Any `git status` would make half a save durable. |
| The token and the attributes in one request | That request queues ahead of the holder's own commit, which needs the attributes. |

## What it costs

`tarn-bench micro shared-log shared-file --target baseline,tarn --baseline OLD-BUILD`: three alternating runs on an otherwise idle virtual machine of 32 cores, whose hypervisor withheld 2 to 7% of the time.
A cold mount checked every byte. Each cell is the median and the range. a0ce6e50 has the second copy too.

| | Token (a0ce6e50) | Merge (a8b8603e) |
| --- | --- | --- |
| 25 mounts on one log, appends/s | 135,700 (131,300 to 152,700) | 145,300 (111,200 to 146,500) |
| Two mounts in one file, writes of 4 KiB/s | 9,020 (8,930 to 9,180) | 25,650 (25,590 to 25,700) |
| The longest of those, ms | 265 (259 to 270) | 4.1 (2.7 to 4.3) |
| Writes of 1 MiB/s | 114 (106 to 126) | 618 (572 to 641) |
| The longest of those, ms | 375 (372 to 379) | 31 (29 to 35) |

The log keeps 0.93 of its rate, against a limit of nine tenths, but the ranges are wider than that margin. Two earlier runs of 6a674fda gave 126,300 and 166,700, against 142,400 to 168,700.
The main job was timed only [with the second copy](second-copy.md#the-main-job). On one mount, which makes no copies, it takes 26.4 s (26.2 to 26.7) against 26.3 (25.8 to 26.3). What the token alone costs it on several is not known.

**Two writers of one large file lose two thirds of their rate, and four fifths with large writes.** Only one writes at a time, and neither does while its packs are on their way. Longer turns would win some of that back, and lengthen every wait.
A new file's maker has the lease already, so for one writer the token is an entry in a map.

A rewrite that another mount has waited a second for is committed half done. And a stalled mount's write that another has since covered fails, where it used to replace synced bytes.

## Wrong guesses

- **That the holder's five seconds could be counted by the clock.** An outage of ten seconds then took the token from a healthy holder, whose close failed. They now count only while it has a read lease, no pack
  lands, and its commit is not waiting for the steward. That also spares a `write` of 2 GiB, which cannot be committed until it ends. And the store takes 6 s to resend a pack whose reply is lost, so a holder resends after 2 s.
- **That a long call shows its progress by its packs.** A `cp` from a cold file on a slow link made none for 5 s, lost its token with no fault, and failed. Any piece now counts, though a `write` whose buffer stalls for 5 s still loses it. A commit cuts a `copy_file_range` short
  and does not wait for it (`slow-call-costs-a-healthy-writer-its-token`). To have the copy look for a recall between its pieces failed in one run of three, since one read can take the 5 s.
- **That a commit which is made again after a stall needed no token.** It landed beneath a healthy mount's staged writes, and failed them (`redone-commit-fails-no-healthy-writer`).
- **That a mount with no read lease could not ask for a token.** It wrote without one after 6.4 s of any outage, and then conflicted with the holder. Leases move without the store, so it now asks whenever the steward answers
  (`outage-fails-no-writer-of-a-contested-file`).
- **That without filler, scattered stores would have to wait out an outage.** The bytes between them were read moments ago, so they are nearly always in the cache. They are now read as the mount last knew them,
  and the baseline checks that version like any other.
- **That every `O_TRUNC` begins a rewrite.** `exec 9>lock; flock 9` would cost each contender a second. So asking for a lock, with nothing written, ends the grace.
- **That 16 bits were enough to count truncations.** A test makes 65,536 within one stall.

## What went with it

**A new file's time.** git records it just before the close, and `make` needs it to be later than any other mount's look at the empty file. The reports of reads told the two apart only if that look was a read,
and then git lost. To have the look commit the file would end both bugs, but would make half of any new file durable. Instead a `stat` of a new file with staged writes takes the attributes' lease as a token, and
dates the writes afresh if another mount has looked. Later looks wait up to 100 ms for the close, or 1 s once it has begun. If it does not come, they go ahead, and the commit takes a new time.

**Very many fragments.** A commit had to list either what it removed or what it kept. To defragment first would fill holes, and could not help a sparse file. Instead what is kept is copied to the next generation
of extents in steps, which count for nothing until the commit names that generation. So no call is refused, and a write can use it too.

**A write that may be an append**, under a daemon that may not trace its callers. The first bytes after `O_TRUNC` were taken for a plain write, which lost a record written with `RWF_APPEND`. The two send the same requests.
A quick rewrite now never finds another mount's bytes in its way, so the rare slow one can be asked to try again, with `EINTR`, and nothing is lost.

**A mode that grants access** now commits even an empty rewrite. Other mounts see the empty file, as they would on a local disk, and never the old bytes under the new mode.

## Attacked

Three mounts ran shells' appends, `dd` with `O_SYNC`, `cp`, gold, mappings, SQLite and git on shared files, for 45 s a run. Six of eight runs had pauses, cuts and outages, and one of those a kill. No confirmed byte was lost and no call torn.
Three of the six left out the programs that lock, since those lapse a stalled mount. No look, lock, rename or collection on another mount committed a rewrite, nor did 70 s of rest or a new steward cost it its token.
A commit of 263,000 fragments in steps was whole or absent after kills and stalls.

It found the slow copy above, and a cost. Two mounts that store to every page of one closed file of 16 MiB took about 20 s, where a8b8603e took 3, in one run each on a busy machine. We suppose that each page which the kernel
launders is a commit. At 96 MiB they also lost stores, by the older limit of `large-mapping-loses-stores-beside-a-write`, which a8b8603e did not meet in that run.
