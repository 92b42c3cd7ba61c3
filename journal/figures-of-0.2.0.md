# Every run behind the figures of 0.2.0

The benchmarks had again come to mix many commits, and their main job was root's. So we measured **67d5cd30** (0.2.0) beside 8ceece68 (0.1.0), 790fec7 (0.0.1), JuiceFS 1.4.2 and a local disk, with the tools as user 4242.
[The page that this replaced](figures-before-0.2.0.md) is kept whole.

A few fixes followed it, and were not timed.

We used three fresh virtual machines in turn, each of 32 cores (AMD EPYC, Linux 6.18.44), which ran nothing else. All builds are `cargo build --locked --release`. No run is left out, and no answer was wrong.
`R` is `tarn-bench resume --cold-only`, under `isolate` of `scripts/isolate.sh`. Times are in seconds.

## In runs, and on a disk

The two builds took turns three times, with the seeds 69200 to 69202. Both had 67d5cd30's harness and the whole machine, and each served its own store. The host withheld 0 to 1.3% of the time.

    R --resumes 1 --mounts 1,5,25 --tarn 8CEECE68 --target run --seed S
    R --resumes 1 --mounts 1,5,25 --tarn 67D5CD30 --target run,cached,disk --seed S

| | Mounts | Round | Editor ready | The machine's processor | The daemons' | PUTs |
| --- | --- | --- | --- | --- | --- | --- |
| Cached, in runs | 1 | 4.93; 5.18; 5.49 | 0.586; 0.568; 0.623 | 19.8; 21.7; 22.9 | 4.80; 5.24; 5.56 | 176; 168; 174 |
| | 5 | 4.34; 4.43; 4.63 | 0.726; 0.644; 0.672 | 23.2; 23.8; 25.7 | 7.34; 7.68; 8.21 | 192; 180; 192 |
| | 25 | 4.00; 3.82; 4.22 | 0.796; 0.797; 0.792 | 32.1; 31.3; 34.7 | 12.7; 12.5; 14.2 | 232; 234; 225 |
| In runs | 1 | 5.32; 5.57; 5.68 | 0.557; 0.597; 0.564 | 20.7; 21.6; 22.2 | 5.17; 5.42; 5.55 | 176; 156; 179 |
| | 5 | 4.30; 4.68; 4.67 | 0.647; 0.695; 0.654 | 23.0; 24.7; 26.4 | 7.47; 8.22; 8.62 | 182; 180; 191 |
| | 25 | 3.79; 3.70; 4.20 | 0.692; 0.725; 0.847 | 31.7; 31.2; 33.5 | 11.7; 11.5; 12.9 | 224; 246; 240 |
| 8ceece68, in runs | 1 | 19.7; 21.1; 21.6 | 2.80; 3.31; 3.58 | 56.9; 59.3; 60.6 | 40.0; 42.4; 43.3 | 216; 228; 229 |
| | 5 | 14.8; 16.4; 17.6 | 2.98; 3.34; 3.61 | 58.6; 65.5; 70.1 | 43.2; 48.0; 51.6 | 228; 240; 232 |
| | 25 | 12.3; 13.6; 15.3 | 3.08; 3.39; 3.73 | 78.0; 82.9; 93.6 | 58.2; 62.1; 72.2 | 273; 272; 291 |
| A disk | 1 | 1.86; 1.99; 2.01 | 0.026; 0.021; 0.023 | 13.3; 14.6; 14.8 | | |
| | 5 | 1.03; 1.11; 1.21 | 0.021; 0.023; 0.027 | 13.7; 14.7; 15.5 | | |
| | 25 | 0.736; 0.700; 0.845 | 0.033; 0.030; 0.036 | 16.4; 16.0; 17.1 | | |

**Most of the gain is for `--user` alone.** As root, 8ceece68 [took 5.6 s](where-the-time-goes.md#with-cheaper-requests) on five mounts, in another series. Nearly every row slows by about a tenth from its first run to its third, the disk's too.

## By default

The series of 1, 5 and 25 mounts ran side by side, under `taskset` on cores 0 to 9, 10 to 19 and 20 to 31. So the machine's processor time means nothing here. Within a series the targets took turns, and the newer build served the store.

    R --resumes 3 --mounts M --target baseline,tarn --baseline 8CEECE68 --seed $((69300 + M))

That was on the machine above, whose host withheld 0.8%.

| | Mounts | Round | Editor ready | The daemons' processor | PUTs |
| --- | --- | --- | --- | --- | --- |
| 67d5cd30 | 1 | 25.50; 25.75; 26.34 | 0.845; 0.934; 0.944 | 11.7; 13.1; 13.0 | 4535; 4511; 4445 |
| | 5 | 23.46; 23.88; 24.22 | 0.976; 1.14; 0.999 | 15.5; 16.3; 16.9 | 4510; 4531; 4535 |
| | 25 | 22.26; 22.63; 22.60 | 1.14; 1.16; 1.24 | 22.1; 22.6; 22.1 | 4475; 4472; 4420 |
| 8ceece68 | 1 | 26.33; 26.22; 26.14 | 0.888; 0.807; 0.957 | 12.8; 13.1; 13.3 | 4520; 4484; 4515 |
| | 5 | 23.98; 23.73; 24.19 | 1.03; 1.03; 1.17 | 16.2; 16.6; 17.2 | 4514; 4504; 4528 |
| | 25 | 22.86; 22.42; 22.77 | 1.13; 1.14; 1.09 | 24.5; 24.0; 24.4 | 4458; 4419; 4499 |

The first version and JuiceFS were timed earlier, on another machine, with the harness of bd36b161, whose own default mode is the control.

    R --resumes 3 --mounts M --target baseline,juicefs-defaults,tarn --baseline 790FEC7 --seed $((69100 + M))

| | Mounts | Round | Editor ready | The daemons' processor | PUTs |
| --- | --- | --- | --- | --- | --- |
| 790fec7 | 1 | 39.38; 39.29; 73.22 | 1.50; 1.79; 1.91 | 13.5; 12.9; 35.4 | 1079; 1051; 1143 |
| | 5 | 36.82; 36.17; 37.27 | 1.72; 1.83; 1.99 | 18.5; 15.5; 19.4 | 988; 919; 1088 |
| | 25 | 35.48; 35.08; 35.30 | 1.55; 1.85; 1.78 | 30.3; 26.2; 28.4 | 959; 937; 1031 |
| JuiceFS | 1 | 74.16; 72.91; 87.07 | 1.19; 1.20; 5.02 | 22.0; 20.7; 33.4 | 4249; 4132; 4273 |
| | 5 | 56.79; 56.58; 83.93 | 1.29; 1.18; 1.41 | 23.9; 22.5; 55.0 | 4265; 4142; 4348 |
| | 25 | 45.48; 44.01; 53.03 | 1.52; 1.47; 1.60 | 36.8; 35.3; 53.8 | 4294; 4292; 4182 |
| bd36b161 | 1 | 25.99; 28.43; 27.75 | 1.03; 1.25; 1.06 | 12.3; 16.0; 15.7 | 4429; 4483; 4560 |
| | 5 | 24.12; 23.49; 35.25 | 1.01; 0.831; 2.16 | 16.1; 15.8; 30.2 | 4419; 4454; 4568 |
| | 25 | 22.82; 22.62; 46.81 | 1.30; 1.36; 4.20 | 22.5; 20.9; 48.1 | 4471; 4358; 4301 |

That host withheld 4.5% of the time. Every slow round is a third one, whichever the filesystem, and used far more processor time. So we blame the host, but did not record when it withheld that time. We did not run them again.

## The tools

They had the whole of the machine of the runs, and the projects are pinned, so they take no seed.

    tarn-bench tools git-status rg import-pandas --target disk,cached,tarn

| | A disk | Cached, in a run | By default |
| --- | --- | --- | --- |
| Cold `git status` | 0.056; 0.070; 0.070 | 0.994; 1.08; 1.17 | 2.20; 2.13; 2.38 |
| Warm | 0.068; 0.069; 0.079 | 0.362; 0.355; 0.409 | 1.87; 1.76; 1.91 |
| Cold `rg` | 0.049; 0.053; 0.050 | 1.53; 1.48; 1.46 | 3.50; 3.30; 3.34 |
| Warm | 0.047; 0.047; 0.048 | 0.607; 0.582; 0.597 | 3.04; 3.00; 2.63 |

`import pandas` failed on the local disk before anything was timed, because the first Python on that machine's path is one that user 4242 may not run.

So it ran on the machine of the hundred rounds, with Debian's Python, while the host withheld 2.1%. The other two rows ran again there with `--rest --target disk,cached`, for the targets.

| | A disk | Cached, in a run | By default |
| --- | --- | --- | --- |
| Cold `import pandas` | 0.557; 0.516; 0.537 | 1.55; 1.46; 1.46 | 2.02; 1.93; 1.99 |
| Warm | 0.560; 0.531; 0.483 | 0.797; 0.762; 0.744 | 1.55; 1.44; 1.45 |
| Cold `git status` | 0.066; 0.064; 0.063 | 1.09; 1.03; 1.12 | |
| Warm | 0.065; 0.067; 0.053 | 0.379; 0.387; 0.383 | |
| After a rest | 0.068; 0.065; 0.065 | 0.427; 0.414; 0.402 | |
| At once | 0.065; 0.064; 0.065 | 0.326; 0.360; 0.318 | |
| Cold `rg` | 0.047; 0.049; 0.043 | 1.39; 1.52; 1.51 | |
| Warm | 0.049; 0.047; 0.041 | 0.577; 0.558; 0.522 | |
| After a rest | 0.050; 0.049; 0.048 | 0.464; 0.536; 0.567 | |
| At once | 0.047; 0.047; 0.050 | 0.459; 0.464; 0.501 | |

## A hundred rounds, and a hundred with a stall

Four series of 50 had a machine to themselves, in the order of their seeds: 69400 and 69420 with no fault, and 69410 and 69430 with stalls. **No round failed.** The host withheld 1.0% of the last series' time, and under 0.1% of the others'.

    R --target cached --mounts 5 --resumes 50 --seed S
    R --target cached --mounts 5 --resumes 50 --seed S --meanwhile \
        'f=PLAN/$1-$2-$3; [ -e $f ] || exit 0; sleep $(cat $f); kill -STOP $5 && sleep 3 && kill -CONT $5 && echo >>PLAN/done'

This drew the plan, and `PLAN/done` showed that all 100 stalls took place. A worker can be stalled in a step where it has no work. None is stalled while it mounts.

    draw = random.Random(S)
    for resume in range(1, 51):
        worker = draw.randrange(5)
        step = draw.choice("status save unpack compile link test commit".split())
        Path(f"PLAN/{resume}-{worker}-{step}").write_text(str(draw.randrange(250) / 1000))

| | Least | Median | p90 | p99 | Worst |
| --- | --- | --- | --- | --- | --- |
| A round | 4.05 | 4.33 | 4.52 | **4.64** | 4.67 |
| With a stall | 4.47 | 6.98 | 7.80 | **8.79** | 9.91 |
| Editor ready | 0.57 | 0.64 | 0.70 | **0.73** | 0.75 |
| With a stall | 0.57 | 0.66 | 2.40 | **3.74** | 4.40 |

| Seed | PUTs: median (most) | The machine's processor | Medians of mount, status, save, unpack, compile, link, test and commit |
| --- | --- | --- | --- |
| 69400 | 190 (196) | 23.5 (25.3) | 0.29 0.36 0.73 0.49 1.45 0.33 0.38 0.34 |
| 69420 | 189 (196) | 23.2 (25.2) | 0.28 0.36 0.72 0.49 1.43 0.33 0.38 0.33 |
| 69410 | 198 (221) | 25.0 (28.1) | 0.28 0.39 0.73 0.53 1.51 0.35 0.42 0.41 |
| 69430 | 198 (309) | 24.5 (44.9) | 0.28 0.38 0.72 0.52 1.50 0.35 0.44 0.38 |

The 28 rounds that stalled the editor had a median of 7.3 s, and the other 72 of 6.5. So **a stall of any worker nearly always delays the round**, and in the slowest rounds by more than its own 3 s. That was not traced.
Three of the four slowest are among the last six of the last series, where the editor was also slow with no stall in its step, so the host may have had a part. They stand as measured.

With no fault, the rounds took, in order:

    4.49 4.36 4.31 4.15 4.52 4.15 4.22 4.24 4.30 4.35 4.31 4.33 4.33 4.26 4.30 4.37 4.50 4.30 4.41 4.49 4.28 4.67 4.50 4.56 4.46
    4.49 4.61 4.48 4.39 4.58 4.34 4.47 4.44 4.57 4.31 4.27 4.24 4.05 4.16 4.32 4.24 4.33 4.23 4.33 4.44 4.34 4.34 4.29 4.34 4.25
    4.39 4.52 4.64 4.52 4.51 4.35 4.39 4.56 4.41 4.25 4.46 4.52 4.54 4.37 4.21 4.52 4.39 4.34 4.39 4.30 4.47 4.31 4.28 4.31 4.29
    4.13 4.33 4.59 4.24 4.34 4.44 4.27 4.26 4.49 4.29 4.22 4.22 4.22 4.20 4.31 4.37 4.17 4.21 4.17 4.28 4.19 4.47 4.21 4.15 4.12

The editor was ready after:

    0.67 0.64 0.63 0.67 0.67 0.62 0.65 0.58 0.70 0.64 0.65 0.65 0.66 0.60 0.62 0.62 0.65 0.69 0.64 0.68 0.64 0.64 0.66 0.75 0.65
    0.66 0.72 0.66 0.64 0.62 0.60 0.69 0.61 0.70 0.64 0.61 0.68 0.59 0.61 0.70 0.65 0.64 0.63 0.71 0.69 0.72 0.61 0.60 0.65 0.67
    0.58 0.67 0.73 0.66 0.71 0.62 0.67 0.67 0.65 0.62 0.61 0.64 0.60 0.67 0.61 0.70 0.69 0.63 0.60 0.65 0.72 0.66 0.64 0.64 0.64
    0.59 0.68 0.70 0.57 0.65 0.62 0.67 0.64 0.71 0.65 0.62 0.60 0.60 0.68 0.61 0.67 0.59 0.61 0.58 0.65 0.62 0.58 0.62 0.61 0.66

With stalls:

    6.15 7.03 6.44 7.18 7.75 5.18 7.24 6.29 5.07 6.39 6.25 5.30 7.28 6.48 6.24 7.26 6.98 6.26 6.39 6.48 6.08 7.91 7.45 7.49 7.04
    6.33 7.54 6.43 7.66 6.39 7.09 6.45 6.46 7.68 8.48 7.20 6.61 7.80 6.42 5.91 6.94 7.27 6.57 7.63 8.01 6.45 6.61 8.09 7.48 7.57
    7.37 6.08 6.40 7.44 6.32 7.06 6.32 7.17 7.13 7.15 6.26 7.72 7.33 5.62 6.16 8.28 6.36 7.75 6.15 6.57 7.36 6.87 6.11 6.33 7.90
    6.22 7.19 7.13 6.10 7.21 7.15 7.25 4.47 6.86 7.11 6.73 6.22 7.53 6.05 5.78 6.20 7.33 5.98 8.12 8.64 7.74 9.91 8.79 7.37 7.46

The editor was ready after:

    0.66 0.66 2.42 0.61 0.75 0.76 0.58 2.32 0.62 0.63 0.68 0.69 0.66 0.61 2.33 0.62 0.65 0.61 2.44 2.40 0.66 0.61 3.69 0.64 0.70
    0.69 3.74 0.59 0.70 0.64 0.66 0.68 0.67 0.67 4.40 0.61 0.67 0.71 0.64 0.79 0.65 0.66 0.66 0.61 0.74 2.35 0.65 0.69 0.66 0.65
    0.57 2.35 0.64 0.64 2.41 0.62 2.36 0.65 0.62 0.68 0.66 0.65 3.66 0.58 0.66 0.66 0.66 0.75 0.63 0.68 0.64 0.71 0.63 0.78 0.64
    2.30 3.70 0.60 0.60 0.64 0.64 0.67 0.66 0.65 0.61 0.66 0.73 0.63 0.65 0.75 0.66 0.71 2.33 0.71 0.90 0.82 0.89 0.75 2.42 2.42

**Kills were not measured.** The harness follows one pid for each mount, so it fails once `--restart` has replaced a daemon. A change that is under way then may also give `EIO`, and the harness can neither repeat a step nor give it to another worker.
We saw that in its source, and did not try it. Timing only the rounds that survived would have left out the tail. There was no time for a hundred rounds on 25 mounts.

## Against the targets

These are for an ordinary user, in runs on cached mounts. A ratio is of medians, over a local disk's.

| | Target | Measured | |
| --- | --- | --- | --- |
| A cold round on five mounts: p99 | 3.5 s, or three times the disk's | 4.64 s, or 4.2 times the disk's median | **missed** |
| Its processor time | 1.3 | 1.6 | **missed** |
| Editor ready: p99 | 0.6 s | 0.73 s | **missed** |
| Warm `git status`, at once; after a pause | 3; 6 | 5.0; 6.4 | **missed** |
| Warm `rg`, likewise | 5; 10 | 9.8; 11.1 | **missed** |
| `import pandas` | 1.5 | 1.44, and 1.54 in the worst turn | met by the median |
| A default round gets no slower | 1 over 8ceece68's | 0.98; 1.00; 0.99 | met |

Not measured here: `find`, `tsc`, `eslint`, `vitest`, `npm ci`, `git clone`, a rebase, the large link, large files, and JuiceFS in the tools' rows.
