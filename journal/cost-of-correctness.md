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
