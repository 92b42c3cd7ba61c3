# What did the fixes since f13bc70f cost?

f13bc70f and 8ab68d5f ran alternately, three times each, on an idle virtual machine of 32 cores (AMD EPYC). Every answer was right.

    tarn-bench tools git-status --runs 1 --target run

| A warm `git status` in a run: median (range) | f13bc70f | 8ab68d5f |
| --- | --- | --- |
| Requests from the kernel | 314 | 38,951 (38,929 to 38,969) |
| The daemon's processor seconds | 0.06 (0.04 to 0.07) | 1.81 (1.65 to 1.95) |

That is the price of a run that sets nothing for git. Each bug's entry says what else its fix may cost.

## The main job, and a shared log

f13bc70f and 83a3e1e9 ran in the same way, on Linux 6.18. Every answer was right. A first try gave no figures, since its limit of 100 s was too short.

    tarn-bench resume --cold-only --resumes 1 --mounts 5 --target tarn,run --seed 61905

| A cold round on 5 mounts, in seconds: median (range) | f13bc70f | 83a3e1e9 |
| --- | --- | --- |
| By default | 23.25 (22.83 to 23.81) | 23.69 (23.48 to 24.67) |
| The daemons' processor time for that | 15.1 (15.1 to 16.5) | 16.6 (16.2 to 19.0) |
| In a run | 4.71 (4.43 to 4.87) | 5.75 (5.64 to 6.17) |
| The daemons' processor time for that | 8.46 (7.82 to 8.55) | 11.5 (11.1 to 13.3) |
| Its unpacking | 0.674 (0.559 to 0.685) | 1.06 (1.05 to 1.14) |
| Its `git status` | 0.391 (0.374 to 0.485) | 0.565 (0.557 to 0.574) |

So a run takes 22% longer. Which fix costs what was not measured.

25 mounts of the reproducers' rig then each appended 100 bytes to one log and synced it, again and again for 10 s.

| Median (range) | f13bc70f | 83a3e1e9 |
| --- | --- | --- |
| Synced appends a second | 338 (335 to 341) | 310 (295 to 340) |
| Their p99, in ms | 111 (108 to 114) | 115 (104 to 118) |

The brief asks for 300 fsyncs a second, which one of those three runs missed. Its own load has not been timed on this code.

## The main job at 13c57a2b

f13bc70f and 13c57a2b ran alternately, three times each, on an idle virtual machine of 32 cores (AMD EPYC). Every answer was right.

    tarn-bench resume --cold-only --resumes 1 --mounts 5 --target tarn,run --seed 61905

| A cold round on 5 mounts, in seconds: median (range) | f13bc70f | 13c57a2b |
| --- | --- | --- |
| By default | 23.2 (23.0 to 23.3) | 23.5 (23.3 to 24.1) |
| The daemons' processor time for that | 16.2 (15.6 to 16.2) | 16.4 (16.2 to 16.7) |
| In a run | 4.69 (4.67 to 4.76) | 5.54 (5.41 to 5.60) |
| The daemons' processor time for that | 8.31 (8.24 to 8.42) | 10.9 (10.7 to 10.9) |
| Its unpacking | 0.666 (0.660 to 0.733) | 0.943 (0.906 to 1.00) |
| Its `git status` | 0.397 (0.369 to 0.448) | 0.590 (0.544 to 0.629) |

So a run takes 18% longer, and its daemons use 31% more processor time. By default the medians differ by 1%, and the ranges touch.
That is the cost of all the fixes since f13bc70f. A run took 5.75 s at 83a3e1e9, but that commit and 13c57a2b did not run side by side.
Which fix costs what was not measured, and the shared log was not timed again.

## The main job at fae6e847

f13bc70f and fae6e847 ran alternately, three times each and with no warm-up run, on an idle virtual machine of 32 cores (AMD EPYC). Every answer was right.

    cargo build --release --locked --package tarn --package tarn-bench
    tarn-bench resume --cold-only --resumes 1 --mounts 5 --target tarn,run --seed 61905

| A cold round on 5 mounts, in seconds: median (range) | f13bc70f | fae6e847 |
| --- | --- | --- |
| By default | 23.6 (23.1 to 23.8) | 24.2 (23.8 to 24.4) |
| The daemons' processor time for that | 16.7 (15.5 to 17.1) | 18.0 (17.7 to 18.4) |
| In a run | 4.62 (4.31 to 4.79) | 5.80 (5.65 to 5.87) |
| The daemons' processor time for that | 8.09 (7.21 to 8.17) | 11.5 (11.2 to 12.1) |
| Its unpacking | 0.597 (0.579 to 0.685) | 1.07 (1.04 to 1.09) |
| Its `git status` | 0.358 (0.346 to 0.376) | 0.554 (0.550 to 0.640) |

So a run takes 26% longer, and its daemons use 42% more processor time. By default the medians differ by 3% and the ranges just overlap, while the daemons use 8% more.
That is the cost of all the changes since f13bc70f. A run took 5.54 s at 13c57a2b, but that commit and fae6e847 did not run side by side. Which fix costs what was not measured.

## The brief's load at fae6e847

The same commits were built and ran in the same way, on a fresh machine of the same kind. Every answer was right.
25 mounts shared 2,000 changes, 300 fsyncs and 300 reads a second for 10 s, of which the first 3 are left out of the latencies.
The command is that of journal/ten-times-the-fleet.md, with a store that does not sync, as there. But all mounts were on one machine, so these figures do not compare with those in docs/benchmarks.md.

    tarn-bench busy --size small --seconds 10 --hashed-names --target tarn --load 1 --seed 81101 --store-flag=--no-sync

| Median (range) of three runs | f13bc70f | fae6e847 |
| --- | --- | --- |
| Every operation: p99, ms | 157 (157 to 163) | 158 (155 to 161) |
| Metadata changes: median, ms | 2.36 (2.36 to 2.50) | 2.55 (2.54 to 3.18) |
| Their p99 | 7.06 (6.65 to 7.17) | 7.78 (6.97 to 27.3) |
| Open, append and fsync: median, ms | 93.9 (92.7 to 96.2) | 95.6 (92.4 to 97.7) |
| Its p99 | 190 (185 to 192) | 188 (188 to 201) |
| The first mount's daemon, cores | 0.975 (0.958 to 1.01) | 1.05 (1.03 to 1.16) |

The p99 of all operations is unchanged within its range. A metadata change's median is 8% longer, and the first daemon uses 8% more processor time.
The hypervisor withheld 8.8% of the machine's time during the load of fae6e847's second run, which gave the top of each of its ranges. In the other five it withheld about 0.5% or less.
The fsyncs of this load go to many logs. The one shared log was not timed again.

## The main job at 9608238d

The method and the machine were as for fae6e847. Every answer was right.

| A cold round on 5 mounts, in seconds: median (range) | f13bc70f | 9608238d |
| --- | --- | --- |
| By default | 23.04 (23.03 to 23.13) | 23.51 (22.73 to 23.56) |
| The daemons' processor time for that | 15.5 (15.1 to 15.8) | 16.1 (15.9 to 16.5) |
| In a run | 4.49 (4.44 to 4.65) | 5.56 (5.34 to 5.58) |
| The daemons' processor time for that | 7.79 (7.36 to 7.83) | 10.6 (10.5 to 10.9) |

So a run takes 24% longer. By default the ranges overlap.

## The marks, level 2 and the fixes that came with them

8ceece68 and 17bd2074 ran alternately, three times each, on an idle virtual machine of 32 cores (AMD EPYC, Linux 6.18), as root. Every answer was right.

    tarn-bench resume --cold-only --resumes 1 --mounts 5 --target tarn,run --seed 70110

| A cold round on 5 mounts: median (range) | 8ceece68 | 17bd2074 |
| --- | --- | --- |
| By default, in seconds | 23.88 (23.60 to 23.96) | 23.54 (23.54 to 24.27) |
| The daemons' processor time for that | 16.3 (16.2 to 17.0) | 17.0 (16.1 to 18.0) |
| Its PUTs | 4,489 (4,426 to 4,513) | 4,510 (4,441 to 4,536) |
| In runs, in seconds | 5.49 (5.44 to 5.74) | 5.76 (5.63 to 5.94) |
| The daemons' processor time for that | 10.7 (10.6 to 11.3) | 11.3 (11.2 to 11.7) |
| Its PUTs | 204 (184 to 204) | 193 (192 to 202) |

The default is unchanged. A round in runs is about 5% longer, though the ranges overlap. Which change costs that was not measured. Each change now reads `/proc` once more, and each write that extends a file updates the estate.
