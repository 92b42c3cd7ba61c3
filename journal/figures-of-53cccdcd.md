# Every run behind the figures of 53cccdcd

The benchmarks had come to mix five commits, so we measured one again. It has the heirs' deadlines and the mounts as `fuseblk`, and precedes `tarn copy`.
All builds are releases with thin LTO. The machine was virtual, with 32 cores (AMD EPYC) under Linux 6.18.44, and its hypervisor withheld about 0.1% at most.
53cccdcd served every store, and its `tarn-bench` drove every build. Each command's targets took turns. No run is left out, and no answer was wrong.

## The commands

`R` is `tarn-bench resume --cold-only --resumes 3`, and `T` is `tarn-bench tools`. These four groups ran at once, under `taskset`, for at most 480 s.

| Cores | First | Then |
| --- | --- | --- |
| 0 to 7 | `R --mounts 5 --target tarn,baseline --baseline A8B8603E --seed 61905` | `T git-status rg stat import-pandas --target disk,tarn,run` |
| 8 to 15 | The same with `--mounts 25 --seed 61925` | `T git-clone pnpm-install npm-ci --target disk,run` |
| 16 to 23 | The same with `--mounts 1 --seed 61901`, beside `R --mounts 5 --target fast-log,baseline --baseline 790FEC7 --seed 61905` | `T ROW --target juicefs --runs 1`, for four rows at once |
| 24 to 31 | `R --mounts 5 --target juicefs --seed 61905`, twice at once | |

For JuiceFS's defaults, `--juicefs` named a script that drops the three `--*-cache=0` arguments. **The time limit ended the series with its caches off after one round of three.**
Then these ran, one after the other:

    tarn-bench resume --cold-only --mounts 5 --target run --resumes 100 --seed 61100
    R --mounts 1,5,25 --target run,disk --seed 61103

No other series ran beside them, but eight processes of the first stage were still listed as they began, probably of the series that was cut off.
The whole machine's processor time for a round was [as before](run-waits.md#a-hundred-rounds), 24.4 s, so we take those to have been idle.

## The rounds

Times are in seconds. The phases are the medians of mount, status, save, unpack, compile, link, test and commit.

| | Mounts | Round | Editor ready | The daemons' processor | The machine's | PUTs | Phases |
| --- | --- | --- | --- | --- | --- | --- | --- |
| By default | 1 | 26.4; 28.5; 27.5 | 0.92; 1.06; 0.88 | 12.0; 13.6; 12.5 |  | 4536; 4571; 4553 | 0.15 0.84 0.71 15.7 6.29 1.00 1.14 1.76 |
| a8b8603e | 1 | 26.7; 27.1; 27.4 | 1.60; 1.31; 1.14 | 12.2; 12.7; 12.5 |  | 4604; 4562; 4510 | 0.12 1.18 0.70 16.4 5.42 0.62 1.13 1.68 |
| By default | 5 | 24.4; 23.8; 24.5 | 1.20; 1.27; 1.02 | 17.3; 15.7; 17.0 |  | 4555; 4540; 4525 | 0.25 0.92 0.71 15.8 3.56 0.65 0.90 1.66 |
| a8b8603e | 5 | 24.5; 24.4; 24.6 | 1.16; 1.08; 1.11 | 13.8; 14.8; 15.6 |  | 4402; 4513; 4526 | 0.24 0.87 0.66 16.1 3.51 0.58 0.83 1.63 |
| By default | 25 | 24.0; 24.0; 24.4 | 1.36; 1.18; 1.24 | 24.3; 24.0; 26.1 |  | 4419; 4417; 4417 | 0.30 0.91 0.78 16.0 2.99 0.59 0.59 1.84 |
| a8b8603e | 25 | 23.8; 24.2; 24.4 | 1.27; 1.16; 1.19 | 20.1; 22.3; 21.8 |  | 4101; 4066; 4066 | 0.29 0.89 0.68 16.0 3.20 0.58 0.60 1.91 |
| A fast log | 5 | 14.0; 13.6; 14.4 | 1.80; 1.11; 1.27 | 14.9; 14.9; 15.3 |  | 1165; 1159; 1164 | 0.23 1.04 0.30 7.07 2.93 0.54 0.52 1.15 |
| 790fec7 | 5 | 38.6; 37.2; 37.4 | 1.69; 2.01; 1.80 | 14.8; 16.0; 15.3 |  | 1024; 1074; 918 | 0.32 1.49 1.04 26.8 3.88 0.80 1.09 2.52 |
| JuiceFS with caches off | 5 | 66.1 | 3.88 | 47.9 |  | 4317 | 0.09 3.79 1.24 28.3 16.0 6.65 5.23 4.81 |
| JuiceFS's defaults | 5 | 57.0; 56.5; 56.1 | 1.26; 1.37; 1.36 | 24.4; 23.6; 22.8 |  | 4266; 4188; 4240 | 0.10 1.26 1.00 27.3 14.5 5.00 4.89 2.30 |
| A run | 1 | 5.42; 5.25; 5.34 | 0.60; 0.52; 0.63 | 5.10; 4.94; 5.02 | 21.6; 21.0; 20.9 | 178; 169; 180 | 0.24 0.36 0.68 0.46 2.51 0.31 0.56 0.19 |
| A disk | 1 | 1.82; 1.96; 1.87 | 0.03; 0.03; 0.02 |  | 13.2; 14.3; 13.7 |  | 0.00 0.03 0.01 0.02 1.69 0.06 0.03 0.03 |
| Runs | 5 | 4.41; 4.37; 4.58 | 0.61; 0.63; 0.66 | 7.42; 7.63; 7.81 | 23.9; 24.3; 25.2 | 198; 197; 189 | 0.25 0.36 0.72 0.62 1.51 0.24 0.44 0.29 |
| A disk | 5 | 1.08; 1.09; 1.10 | 0.02; 0.02; 0.03 |  | 14.0; 14.6; 14.2 |  | 0.00 0.02 0.01 0.03 0.93 0.04 0.02 0.03 |
| Runs | 25 | 3.87; 4.04; 4.00 | 0.70; 0.74; 0.86 | 12.3; 12.2; 12.1 | 31.7; 31.8; 30.9 | 240; 239; 233 | 0.34 0.39 0.68 0.75 0.87 0.28 0.27 0.34 |
| A disk | 25 | 0.69; 0.69; 0.71 | 0.03; 0.04; 0.03 |  | 16.0; 15.6; 16.0 |  | 0.00 0.03 0.01 0.03 0.51 0.04 0.04 0.03 |

## A hundred rounds in runs

| | mount | status | save | unpack | compile | link | test | commit | **round** | The machine's processor | The daemons' | PUTs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Least | 0.19 | 0.31 | 0.64 | 0.52 | 1.39 | 0.21 | 0.37 | 0.24 | 4.16 | 22.6 | 6.91 | 173 |
| Median | 0.27 | 0.43 | 0.71 | 0.63 | 1.53 | 0.24 | 0.44 | 0.30 | **4.55** | 24.4 | 7.67 | 197 |
| p99 | 0.33 | 0.50 | 0.78 | 0.82 | 1.72 | 0.33 | 0.52 | 0.37 | **5.04** | 26.5 | 8.65 | 203 |
| Worst | 0.35 | 0.50 | 0.79 | 0.83 | 1.75 | 0.33 | 0.53 | 0.37 | 5.09 | 27.1 | 8.68 | 204 |

In order, they took:

    4.43 4.31 4.41 4.57 4.36 4.79 4.40 4.50 4.58 4.37 4.61 4.66 4.28 4.58 4.45 4.52 4.53 4.54 4.46 4.60
    4.73 4.59 4.49 4.39 4.37 4.40 4.67 4.41 4.50 4.52 4.66 4.42 4.52 4.65 4.46 4.42 4.53 4.59 4.16 4.44
    4.48 4.54 4.81 4.70 4.46 4.60 4.54 4.49 4.35 4.48 4.56 4.45 4.67 4.48 4.51 4.53 4.65 4.52 4.63 4.57
    4.83 4.70 4.61 4.43 4.55 4.73 4.25 4.44 4.42 4.34 4.60 4.56 4.44 4.36 4.80 4.63 4.88 4.48 4.82 4.40
    4.67 4.98 4.68 4.77 4.68 5.04 4.98 4.75 4.92 4.79 4.87 4.99 5.09 4.76 4.94 4.65 4.92 4.71 4.70 4.48

The editor was ready after:

    0.669 0.634 0.604 0.685 0.585 0.766 0.554 0.610 0.658 0.583 0.727 0.703 0.706 0.655 0.618 0.636 0.794 0.619 0.636 0.684
    0.755 0.679 0.684 0.634 0.596 0.651 0.798 0.672 0.645 0.688 0.721 0.700 0.629 0.751 0.727 0.657 0.785 0.753 0.641 0.651
    0.657 0.767 0.698 0.728 0.697 0.726 0.678 0.682 0.702 0.590 0.654 0.660 0.748 0.678 0.679 0.681 0.665 0.672 0.732 0.783
    0.706 0.721 0.706 0.702 0.721 0.736 0.679 0.667 0.658 0.656 0.737 0.644 0.664 0.607 0.671 0.707 0.763 0.655 0.683 0.689
    0.616 0.741 0.739 0.621 0.681 0.760 0.777 0.701 0.773 0.700 0.709 0.797 0.804 0.699 0.768 0.673 0.741 0.733 0.718 0.705

## The tools

The projects are pinned, so these take no seed.

| Seconds | A disk | By default | In a run | JuiceFS |
| --- | --- | --- | --- | --- |
| Cold `git status` | 0.0548; 0.0675; 0.0627 | 2.18; 2.09; 1.90 | 0.423; 0.394; 0.501 | 16.6 |
| Warm | 0.0516; 0.0532; 0.0500 | 1.54; 1.69; 1.74 | 0.142; 0.135; 0.126 | 17.0 |
| Cold `rg` | 0.0488; 0.0430; 0.0527 | 2.53; 3.59; 2.84 | 1.67; 2.58; 2.10 | 53.6 |
| Warm | 0.0450; 0.0426; 0.0488 | 1.50; 2.64; 1.59 | 1.03; 1.72; 1.53 | 13.3 |
| Cold `stat` | 0.0236; 0.0182; 0.0226 | 2.44; 1.88; 1.89 | 0.143; 0.100; 0.141 | 27.0 |
| Warm | 0.0224; 0.0195; 0.0203 | 2.11; 1.95; 1.96 | 0.0659; 0.0609; 0.0638 | 26.2 |
| Cold `import pandas` | 0.411; 0.501; 0.427 | 2.03; 1.98; 2.09 | 1.82; 1.77; 1.65 | 30.1 |
| Warm | 0.400; 0.565; 0.455 | 1.35; 1.31; 1.31 | 1.17; 1.04; 0.941 | 7.88 |
| `git clone` | 0.788; 0.971; 1.58 |  | 4.00; 4.04; 4.10 |  |
| `pnpm install` | 1.08; 1.12; 1.16 |  | 5.08; 4.47; 5.60 |  |
| `npm ci` | 6.89; 5.61; 5.94 |  | 11.6; 10.4; 10.4 |  |

## What got worse

We have not looked for the cause of any of these.

- On 25 mounts the default makes 9% more PUTs than a8b8603e. A round in runs makes 21 to 28 more than at 23343817.
- By default the daemons use 15% more processor time than a8b8603e's on five mounts, and 11% more on 25.
- On one mount, compiling and linking take 7.3 s against 6.0. That series shared its cores, so its neighbour may be to blame.
- By default 10,000 warm stats take 1.96 s, against [0.92 at 0858e43](earlier-figures.md#real-tools-at-0858e43). Those two did not take turns.
- The last twenty of the hundred rounds are slower than the rest, and make the whole tail.
