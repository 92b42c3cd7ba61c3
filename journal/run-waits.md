# The serial waits of a round in runs

A cold round on five mounts [took 5.7 s](run-speed.md), where the aim is 4 and the floor about 2.6: the tools' 1.1 s, three trips to mount, 20 fsyncs at 29 ms, seven barriers,
three waves of reads that nothing can foretell, and the unpack's 9,000 requests. We found the waits with this log, which names each request that waited and each of the store's:

    RUST_LOG=tarn=debug,tarn_store::meter=trace,tarn_fuse::dispatch=trace,tarn_chunks::reader=trace \
        tarn-bench resume --cold-only --mounts 5 --target run --keep

## What each change gains

These are the waits in one traced round before and one after, on a busy machine. Load hardly changes a wait for the store.

| Wait | Cause | Change | Before; after |
| --- | --- | --- | --- |
| 20 fsyncs | A series earns its six copies over twelve commits. | A member's fsync gets them at once. | 811; 621 ms |
| A step's barrier | It left no sooner than 50 ms after any segment, and alone. | A leaky bucket paces only barriers. Four in a burst, and then two a second, are raced. | Up to 50 ms and a PUT of 50; a PUT of 32 |
| The end of `status` and `commit` | Git's index is large enough to leave at once, unraced, and the barrier queued behind it. | A member's large commit waits for the barrier. | Two PUTs; one |
| Git's ref and index | The last commit had replaced them, so no read foretold them. | The hint begins with the last 32 chunks written. | 142 ms; none |
| The editor's first file | The hint's order of mounts was random, and only its first megabyte came early. | The first mount to read comes first, and any four reads fetch the rest. | 44; 3 ms |
| The builders' new sources | All small files were fetched only after 650 ms of waits. | After 16 batches, the steward has the hint fetched, and the small files too if the working set has been drifting. | 950; 119 ms, over 16 jobs |

A round makes about 175 PUTs in place of 125, and fetches the same 169 MB. The price of the last row is that a session which only edits, after one that built, fetches those bytes in vain.

Two other changes came at the same time. [Alerts now go only to mounts that have the file open](deaths.md), which ended 470 waits of 6 ms for a round, and [the table](stat-table.md) took away 40% of the requests.

Wrong guesses: leases and second copies are about 1 ms for each of 600 calls, spread over 16 jobs. The wait of 1.65 s for unknown readers is over before the first old file is rewritten, at 2.0 s or later.
It would bind if the steps before the compile became 0.5 s quicker.

## What is left

These are of all three together, on an idle virtual machine of 32 cores, built without LTO. The rows ran one after another, and not in turns with an older build. Each has too few rounds for a p99.

| Median, s | mount | status | save | unpack | compile | link | test | commit | **round** | editor ready | processor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before, on another such machine | 0.27 | 0.55 | 0.84 | 0.61 | 2.14 | 0.50 | 0.55 | 0.36 | 5.7 | 0.80 | 26.4 |
| Four rounds | 0.25 | 0.40 | 0.77 | 0.73 | 1.50 | 0.25 | 0.47 | 0.28 | **4.71** (4.70 to 4.95) | 0.64 | 24.6 |
| Four with `--same-paths`, traced | 0.29 | 0.20 | 0.74 | 0.76 | 1.60 | 0.26 | 0.50 | 0.29 | 4.75 (4.71 to 4.78) | 0.49 (0.48 to 0.55) | 25.6 |
| Three without followers | 0.26 | 0.90 | 0.80 | 1.27 | 1.53 | 0.36 | 0.47 | 0.45 | 5.97 (5.94 to 6.09) | 1.15 | 26.0 |

The benchmark mounts at a new path each time, so git drops its cache and lists 670 directories. `--same-paths` spares that, as a platform would.

| `tarn-bench tools`, s: one run on 8 cores, beside other jobs | `git clone` | `git switch` | `pnpm install` | `uv pip install` | `npm ci` | `./configure` |
| --- | --- | --- | --- | --- | --- | --- |
| A disk | 0.78 | 0.44 | 1.40 | 0.24 | 7.17 | 17.2 |
| A run | 6.04 | 2.82 | 6.83 | 8.06 | 13.7 | 21.1 |
| Ratio; the aim | **7.7**; 6 | **6.5**; 6 | 4.9; 6 | **34**; 6 | **1.9**; 1.5 | 1.2; 1.5 |

That build was d34118d7 with the followers' constants made settable, and none set. On the disk, uv only links to its cache, and here it must copy. Its requests cost the daemon 150 µs each, twice as much as the others', and we have not found why. On a machine too busy for followers they cost 40 µs, so followers may lose against its many threads.

**Nearly all that is left is the price of a request.** Without followers one takes about 115 µs on that machine, since it wakes two idle processors. The profile of the daemon is flat: in `tar x`, second copies are 14%,
`/proc` 7% and zstd 4%. We removed three needless copies (of keys, of each request's future, and in reading `/proc`), each a few percent of the profile, and did not time them alone.
A new file's 14 or more requests cannot be fewer without [caching that leaves a hole](kernel-caching.md). Even a reader's FLUSH must stay, since only it ends `fcntl` locks.
At the 10 µs that a followed request costs at best, a clone's 133,000 would be 3.5 times a disk.

Followers answer 94% of `tar`'s requests, so tuning them gained nothing. Unpacking 1,500 files took 2.3 to 2.4 s, and 1.9 to 2.6 with a slower escort, more patience, or 300 µs of lingering.
On a lone mount it took 1.4 s, so **second copies are 40% of the unpack's time**. Following a thread after 24 requests in place of 256 gave rounds of 4.35, 4.37 and 5.05 s. That had no control, and [had cost more on packed cores](followers.md), so we left it.

Git's parallel checkout took a clone from 6.56 s to 4.76, for 12% more of the daemon's processor time (one run each), so a run turns it on.

Not built: racing the swaps that list newcomers would save about 25 ms of the mount. The gate makes one barrier at a time, so a key can wait for two PUTs, and overlapping them would cost more PUTs.
During an install, on a busy machine, the p99 of 200 echoes went from 170 to 137 ms on a terminal, and from 150 to 144 by TCP. A PUT took 52 ms, and 78 at worst.

## A hundred rounds

These are of 23343817 and a8b8603e, both release builds with LTO, on one idle virtual machine of 32 cores (AMD EPYC). The newer build served every store, and its `tarn-bench` drove both.
The commands ran in this order, and the targets of each took turns. No round is left out, and every answer was right.

    tarn-bench resume --cold-only --mounts 5 --target run --resumes 50 --seed 52101
    tarn-bench resume --cold-only --mounts 5 --target tarn,baseline --baseline OLD --resumes 3 --seed 52102
    tarn-bench resume --cold-only --mounts 5 --target run --resumes 50 --seed 52103
    tarn-bench resume --cold-only --mounts 1,5,25 --target run,disk --resumes 3 --seed 52104

| 100 rounds in runs, s | mount | status | save | unpack | compile | link | test | commit | **round** | editor ready | processor | the daemons' | PUTs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Least | 0.21 | 0.33 | 0.65 | 0.53 | 1.39 | 0.21 | 0.38 | 0.23 | 4.19 | 0.59 | 21.9 | 6.83 | 151 |
| Median | 0.27 | 0.42 | 0.73 | 0.64 | 1.55 | 0.25 | 0.44 | 0.29 | **4.58** | 0.68 | 24.4 | 7.80 | 176 |
| p99 | 0.33 | 0.50 | 0.82 | 0.85 | 1.74 | 0.31 | 0.52 | 0.36 | **5.08** | 0.79 | 26.9 | 8.63 | 183 |
| Worst | 0.34 | 0.50 | 0.82 | 0.85 | 1.77 | 0.33 | 0.55 | 0.37 | 5.11 | 0.80 | 26.9 | 8.69 | 184 |

Not one met the aim of 4 s. In order, they took:

    4.63 4.37 4.35 4.23 4.60 4.33 4.42 4.32 4.60 4.90 4.66 4.83 4.85 4.75 4.51 4.46 4.35 4.35 4.34 4.54 4.36 4.58 4.46 4.58 4.61
    4.87 4.73 4.95 4.84 4.68 4.52 4.54 4.90 4.93 4.55 4.60 4.63 4.63 4.85 4.71 4.55 4.43 4.19 4.23 4.26 4.34 4.29 4.42 4.39 4.42
    4.78 4.41 4.46 4.50 4.49 4.57 4.49 4.52 4.57 4.60 5.08 5.03 4.66 4.55 4.80 5.11 5.06 5.07 4.91 4.89 4.86 4.90 4.87 4.91 4.76
    4.98 4.94 4.87 5.02 4.83 5.00 4.63 4.76 4.68 4.52 4.47 4.42 4.64 4.52 4.28 4.47 4.60 4.65 4.47 4.64 4.45 4.22 4.27 4.43 4.25

| Three rounds each | Round, s | Editor ready | The machine's processor | The daemons' | PUTs |
| --- | --- | --- | --- | --- | --- |
| By default on 5 mounts | 23.3; 23.3; 23.3 | 0.88; 0.82; 0.91 | 38.8; 38.3; 40.8 | 15.5; 15.4; 16.4 | 4,382; 4,295; 4,451 |
| The same at a8b8603e | 22.6; 24.0; 23.1 | 0.93; 1.02; 0.92 | 39.2; 40.7; 37.9 | 13.7; 15.7; 14.7 | 4,389; 4,432; 4,294 |
| A run on 1 | 4.97; 5.15; 5.24 | 0.59; 0.58; 0.54 | 18.9; 20.0; 19.6 | 4.52; 4.77; 4.77 | 151; 156; 159 |
| A disk | 1.88; 1.84; 1.80 | 0.03; 0.02; 0.02 | 13.6; 13.3; 13.1 | | |
| Runs on 5 | 4.36; 4.55; 4.28 | 0.56; 0.61; 0.59 | 23.4; 23.6; 22.8 | 7.37; 7.48; 7.17 | 176; 177; 169 |
| A disk | 1.06; 1.01; 1.09 | 0.02; 0.02; 0.03 | 13.9; 13.5; 14.1 | | |
| Runs on 25 | 4.01; 3.96; 3.97 | 0.70; 0.77; 0.77 | 31.8; 30.6; 30.5 | 12.3; 11.6; 11.9 | 211; 213; 203 |
| A disk | 0.68; 0.67; 0.69 | 0.02; 0.03; 0.03 | 16.0; 15.4; 15.8 | | |

By default the round, its processor time and its PUTs are all within a8b8603e's range. The unpack is still most of it: 16.2, 16.1 and 16.1 s, against 15.5, 16.2 and 15.9.
The editor was ready 0.1 s later in the series of fifty than in that of three. We have not looked for the cause.

## Four more tries

Commit d800bc9a has each behind a variable or a build setting, and `trial.sh` has the commands. They took turns in a random order on an idle machine of 32 cores. Each figure is the median of three cold rounds on five mounts, with a new seed.

| | Round, s | The daemons' processor, s | Verdict |
| --- | --- | --- | --- |
| As it is | 4.40; 4.22; 4.41 | 7.7; 6.8; 7.5 | |
| Fat LTO and one codegen unit | 4.36; 4.27; 4.24 | 7.2; 7.1; 7.0 | Within the range, and a build takes 530 s in place of 163. |
| mimalloc, preloaded | 4.29; 4.71; 4.54 | 7.5; 8.2; 8.0 | Slower, though the allocator heads the profile. |
| Two copies of every awaited read | 4.64; 4.51; 4.56 | 7.9; 7.5; 7.8 | Slower. It added only eight GETs, so nearly every wait is for a read that was begun ahead. |
| Following a thread after 24 requests | 4.42; 4.16; 4.10 | 7.7; 7.0; 7.0 | The tests gain 60 ms each time. Left, since it [cost processor time on packed cores](followers.md), where the p99 is made. |

## Followers on packed workers

Three rounds at once shared eight cores, which they saturated, three times over. Another eight cores did the same at the same time without `CAP_SYS_NICE`.

| Nine rounds | Round, s | Editor ready | The daemons' processor, s |
| --- | --- | --- | --- |
| With followers | 13.4 (12.7 to 15.7) | 0.78 (0.74 to 1.06) | 12.4 (11.3 to 14.2) |
| Without | 14.3 (13.2 to 16.1) | 1.35 (1.15 to 1.41) | 12.5 (10.0 to 14.1) |

They win for the editor, and draw on the round and the processor. On an idle machine they save a fifth of a round, and a clone takes 6.6 s against 15.8. **So they stay.**

## A prompt that polls `git status`

`git status` holds `index.lock` while it looks for untracked files. With one a second in Django, 2 of 50 `git add`s failed on a disk, 4 in runs at one path, and **16 by default** (one run each, on a busy machine).
In a run the hook and git's cache spare that look. Outside one, the daemon could only hold the second git until the lock had gone. But the kernel has the directory locked by then, so on one mount the holder could not remove it.
