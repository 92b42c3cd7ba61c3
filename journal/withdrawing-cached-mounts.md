# Should the cached mount stay?

**The problem.** [`--cached`](cached-mounts.md) was to become the advised setup. An independent hunt through e47d27c6 then wrote 23 failing cases for it, two of which lose synced saves with no fault. CI also read zeros that nobody had written, in 2 runs of 12.
A review of the design traced most of them to three causes:

1. A request that no longer comes was also [a signal](signals.md).
2. A LOOKUP's reply takes effect whenever its caller next runs, and taking a name back needs its directory's lock.
3. Whether a call is in its second try was guessed in five places.

**The decision.** The option is gone, with the gate's [hold on input](run-input.md). 0.2.0 never documented it. It is still parsed, so that `tarn mount` and `tarn upgrade` can say why they refuse it.

| Option | For | Against |
| --- | --- | --- |
| Mend each case | Warm `git status` and `rg` keep a third to a half of a plain mount's time. | Lasting names alone need three repairs, and the lock has no cheap one. Each earlier patch had bred more. |
| Keep only the life that a GETATTR gives | In the review's trial, 17 of 21 cases held, with both losses. | It still narrows the promise of fresh answers outside a run, and needs the hold on input, which had two hangs. It is no quicker, as measured below. |
| **Delete it** | About 6,000 lines of code and tests go, and with them a second mode for every test. | The warm reads that it gave. |

## What was left, against a plain mount

The cached column is 65a689fc with lasting names, pages, lives at a first lookup, kept listings and thoroughfares switched off. The plain mount is the same build, with its table. Both are in runs, as an ordinary user, and took turns three times.
They had 4 cores of a machine whose load average was 60 to 270, so **the times are rough**, and the counts are the better guide. Every answer was right.

    tarn-bench resume --mounts 5 --resumes 3 --target run,cached --seed 7601
    tarn-bench tools git-status rg import-pandas walk --target run,cached

| | Seconds: plain | cached | The daemons' processor seconds: plain | cached | Kernel requests: plain | cached |
| --- | --- | --- | --- | --- | ---: | ---: |
| A cold round | **8.39** (8.10 to 9.14) | 8.68 (8.39 to 9.79) | 8.53 | 8.95 | | |
| A warm round | **7.66** (6.93 to 7.66) | 8.79 (7.94 to 9.35) | 6.21 | 8.26 | | |
| Warm `git status` | 1.17 (1.02 to 1.37) | **1.12** (0.88 to 1.12) | 0.83 | 1.09 | 48,659 | 42,239 |
| Warm `rg` | 2.62 (1.79 to 3.08) | **1.54** (1.41 to 2.29) | 3.60 | 2.06 | 137,625 | 89,474 |
| Warm `import pandas` | **0.87** (0.75 to 1.25) | 1.00 (0.91 to 1.29) | 0.39 | 0.45 | 8,469 | 6,497 |
| Warm `find`, of 60,000 files | **2.31** (1.77 to 2.56) | 6.29 (4.93 to 6.59) | 1.39 | 4.60 | 49,654 | 157,219 |
| Cold `git status` | 1.53 (1.46 to 1.63) | **1.34** (1.18 to 1.54) | 1.11 | 1.09 | 53,470 | 42,449 |
| Cold `rg` | 3.63 (3.06 to 3.80) | **2.50** (1.87 to 2.60) | 4.17 | 2.40 | 141,165 | 90,153 |
| Cold `import pandas` | **1.43** (1.42 to 1.92) | 1.67 (1.60 to 1.71) | 0.67 | 0.74 | 8,770 | 6,616 |
| Cold `find` | **3.61** (2.59 to 4.23) | 6.62 (5.45 to 6.63) | 2.47 | 4.75 | 59,357 | 157,220 |

Each cell is the median, with the least and the most. So only `rg` clearly gains, by about a third of its requests. `find` sends three times as many, and the main job is no quicker.

## What it costs

On the whole cached mount, [a warm `git status` took 0.36 s and `rg` 0.37 s](cached-mounts.md#the-tools-rows), where a plain one took 1.16 and 1.18. Small reads of a warm file were 5 to 25 times as quick. A cold round was within its spread.

## Where the code is

Both e47d27c6 and 65a689fc have all of it, and the later one has some more repairs. The commit after 65a689fc adds the hunt's cases, in `tests/reproducers/cases/cached`.

| Mechanism | Files | Its bugs |
| --- | --- | --- |
| Lives from a GETATTR, and their model | `mirror/src/lives.rs`, `mirror/src/mirror/lives.rs`, `mirror/tests/seeds/cached` | A stale second beside a stopped daemon |
| Lasting names | `mirror/src/mirror/{lasting_names,withdrawal}.rs`, `fuse/src/names/restarts.rs` | [Names](bugs/late-lookup-gives-a-moved-directory-a-name-for-good.md) |
| Pages | `may_read_pages` in `fuse/src/files/handles.rs`, `fuse/src/open_files/readers.rs` | [Pages](bugs/cached-read-shows-only-written-bytes.md) |
| Lives at a first lookup | `mirror/src/mirror/first_lookups.rs` | [The rest](bugs/stat-after-a-close-is-stale-on-a-running-cached-mount.md) |
| Kept listings | `fuse/src/names/listing/kept.rs` | The same |
| Thoroughfares | `fuse/src/attributes/thoroughfares.rs` | The same |
| The hold on input | `gate/src/arrivals.rs`, `gate/src/relay/input.rs` | The same |

Twenty of its 50 cases also say something of a plain mount, and now run on one, under the subjects that they belong to. The others need a request not to be sent, or repeat a case that plain mounts already have.

## What we guessed wrong

- We took the kernel's silence for a saving alone. The daemon had come to rely on those requests in over twenty places.
- We expected attributes to be worth keeping by themselves. Without names, each component of a path still costs a LOOKUP, and the table, which a cached mount could not have, saves both.

Only lasting names are worth wanting back. A design for them must first make a late reply harmless.
