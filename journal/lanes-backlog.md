# Bounding the lanes

**Problem.** A commit of up to 4 MiB travels in its segment, and one steward must move all such bytes into packs. Many mounts can add them faster than that. A commit waited ten seconds for a checkpoint and then went ahead, so each writing thread could add 4 MiB in that time for ever.
An independent hunt found 930 MB in the lanes of 25 mounts, `EIO` with no fault on slow links, and a volume that could not be mounted after a crash.

The figures here are rough: single runs, with every daemon on the same four cores of a busy machine.

## Room, or a pack

| Option | Verdict |
| --- | --- |
| Wait for as long as it takes. | Not built. A stuck checkpoint would fail every close after 40 s. |
| Give each mount a fixed share of the limit. | Not built. It needs no news of the others, but the one busy mount among 25 would get 2.5 MiB for each checkpoint. |
| Have the steward grant room. | Not built. It takes a message that the last release lacks. |
| Go by the backlog that the mount knows of, and keep what it has added since within a window. | Chosen. |

An answer to a heartbeat comes after the news of every batch that the steward had by then. So it serves as the acknowledgement, and a mount whose window is a quarter full sends one early. A selective mount is told the weight at the steward's next review, which can be 17 ms later.

A commit that gets no room puts its bytes in a pack, as a larger file does. One under 1 MiB first waits 2 s, since a pack each would multiply the requests and leave a compaction as many packs to gather.
An unmount's small commits are let in regardless. They are made in turn, and are at most the 64 MiB that a mount keeps staged.

## The bound was not enough

Eight mounts with twelve threads each saved files of 3 MiB over links of 80 Mbit/s.

| Build | Outcome |
| --- | --- |
| A limit of 64 MiB, with parts and a short recovery | `EIO`, with only 78 MiB in the lanes. |
| And the steward's mount sends one pack at a time while a mount is suspended | `EIO`, with 90 MiB. |
| And while a checkpoint is 5 s late, with a limit of 16 MiB for commits of 1 MiB or more | No error in one run, with suspensions of up to 15 s. `EIO` in the next, after one of 30 s. |
| And a mount that is sending packs puts every commit of 1 MiB or more in one | No error in four runs of five. In the other a mount waited 39 s with 3 MiB in the lanes, which was too little to make packs give way.  |
| And packs give way whenever a mount has asked to resume, whatever the backlog | No error in six runs. |

We had guessed that the size of the backlog was the whole trouble. But one part of 32 MiB took **66 s** beside its own mount's twelve uploads, and 8 s once they made way. A suspended mount waits for that. The third build's two changes were not run apart. It still refilled the lanes after every checkpoint, so that a mount could have to wait for two, and a change of steward.

**Still there:** links that are full and drop packets lose heartbeats too, so a run has up to 13 stewards. With files of 900 KiB, one run of two still gave `EIO`, with 114 MiB in the lanes (`files-under-a-mebibyte-fail-their-closes-on-full-links`). Such calls [now wait](bugs/slow-checkpoint-fails-a-suspended-mounts-save.md).

**Not built:** letting a suspended mount resume before its bytes have moved, by listing its segments as stranded. That would end the wait, but forks, points and a fast log all treat a stranded segment as a rare mishap.

## Parts

A part is a prefix of the tail, and so is a checkpoint that might have begun earlier, but for two things. A recovered tail is not in the order of time, so [its parts make no points](bugs/point-made-after-a-crash-has-a-later-fsync-without-an-earlier-one.md). And a batch can be in two lanes, and a mount may be reading its chunks from the copy that the steward ignored. So a part keeps every slot with any copy of a later batch (`steward/ledger.rs`).
The model has the rule as `KeepSlotsOfLaterParts`. It has no chunks, so the reason for keeping second copies rests on a unit test.

A part ends with a segment. If it still strands one that it does not wholly cover, the next checkpoint takes the whole tail.

## Recovery

A segment begins with the length of its metadata, so a ranged read is enough, and a second if that is long. A lane's first reads share 1 MiB. So the usual short lane is still read whole, and its files are in the cache for whoever resumes.

A mount gives up 25 s after its recovery last read a later slot. Counting requests would not do, since a damaged lane is read again every second.
A mount that is waiting for another's recovery sees none of that, and gives up as before. Commands that read the lanes without a steward, such as `tarn fsck`, still read segments whole.

A volume that e47d27c6 had left with 1,581 MiB in its lanes was mounted in 1.0 s over a link of 80 Mbit/s.

## What it gains and costs

The store answered in 20 to 80 ms. A peak counts segments that were about to be deleted.

| Load | Build | Lanes' peak | Saved | Median close | Largest daemon |
| --- | --- | --- | --- | --- | --- |
| 25 mounts of 14 threads, files of 1.6 to 3.3 MB, for 25 s | Before | 1,531 MiB | 108 MiB/s | 8.0 s | 1,049 MiB |
| | After | 121 MiB | 359 MiB/s | 2.1 s | 234 MiB |
| 4 mounts of 8 threads, files of 0.1 to 0.9 MB, for 15 s | Before | 292 MiB | 92 MiB/s | 0.11 s | 230 MiB |
| | After | 242 MiB | 77 MiB/s | 0.13 s | 226 MiB |

So a flood of files under 1 MiB is a sixth slower. It goes at the pace of checkpoints, and we suppose that each part's own run and swap are the cause. A commit that goes in a pack takes one more round trip, and a compaction later gathers the packs under 2 MiB.

## In the simulator

Its files are too small to reach any of these limits. So a patched build also ended a part at every segment, read 40 bytes of each at first, and for 1,000 seeds divided the limits by 8,192.
Five of those seeds failed, and seven of some 600 more without that division, all because an unmount took too long. In the two that we read, it was going through over a hundred parts. No other judge failed.
