# What have the fixes since e47d27c6 cost the main job?

**Nothing that three rounds can show.** ae99cf92 has the recovered work on speed, the stop after lost writes, runs' new membership and the bound on the lanes, so this does not tell their costs apart.

The two builds took turns three times on a fresh virtual machine of 32 cores (AMD EPYC, Linux 6.18.44), which ran nothing else. Both had ae99cf92's harness, and the tools ran as an ordinary user. No run is left out, and no answer was wrong.
During e47d27c6's first turn the processors waited 50 s in all for their host, against 2 to 7 s in the others.

    tarn-bench resume --cold-only --resumes 1 --tarn BUILD --mounts 1,5,25 --target run,disk
    tarn-bench resume --cold-only --resumes 1 --tarn BUILD --mounts 5 --target tarn

| A cold round, seconds | e47d27c6 | ae99cf92 |
| --- | --- | --- |
| In runs, 1 mount | 7.28; 5.36; 5.48 | 5.69; 5.44; 5.50 |
| In runs, 5 mounts | 5.87; 4.66; 4.51 | 4.38; 4.29; 4.69 |
| In runs, 25 mounts | 3.92; 4.12; 3.97 | 4.23; 3.72; 3.90 |
| By default, 5 mounts | 24.45; 24.22; 23.41 | 23.30; 23.63; 23.29 |
| A disk in the same turns, 1 worker | 2.30; 1.80; 1.82 | 1.91; 1.77; 1.99 |
| 5 workers | 1.10; 1.01; 1.10 | 1.10; 1.06; 1.09 |
| 25 workers | 0.70; 0.71; 0.71 | 0.80; 0.67; 0.72 |

| On 5 mounts | e47d27c6 | ae99cf92 |
| --- | --- | --- |
| Editor ready, in runs | 0.69; 0.66; 0.61 | 0.61; 0.63; 0.67 |
| By default | 0.83; 0.94; 0.87 | 0.93; 1.01; 0.91 |
| The daemons' processor time, in runs | 12.42; 8.73; 8.60 | 8.13; 7.50; 8.48 |
| By default | 19.30; 17.38; 16.48 | 15.25; 16.62; 15.98 |
| PUTs, in runs | 198; 193; 198 | 194; 191; 187 |
| By default | 4,521; 4,478; 4,391 | 4,504; 4,469; 4,501 |

The manual's p99 and its times for tools in a run were of [cached mounts](withdrawing-cached-mounts.md), which are gone. They stay in [the earlier figures](figures-of-0.2.0.md), and were not measured again.
