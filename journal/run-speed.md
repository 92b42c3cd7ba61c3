# How quick a run is

`tarn run` was built because a default round makes 610 closes in a row, and each waits for the store. The aim was a sixth of a8b8603e's time, or about 4 s on five mounts.
**The default takes 25.3 s there, and a run 5.7, so the aim is missed.** A run is about as quick as a batch, and makes fewer PUTs.

Everything ran on otherwise idle virtual machines of 32 cores (AMD EPYC) under Linux 6.18.44, with the local store at 20 to 80 ms. The hypervisor withheld under 1% of the time, except where we say so.
The targets took turns, the generated workspaces had new seeds, and every answer was checked and right. Cells give the median and the range, or every run. None has enough rounds for a p99.

    both="--target baseline,tarn --baseline $OLD"   # a build of a8b8603e
    tarn-bench resume --cold-only --mounts N $both                   # on 8 cores, beside three other jobs
    tarn-bench resume --cold-only --target run,batch,disk            # on all 32
    tarn-bench tools git-clone npm-ci --target disk,batch,run        # the rest on 8 each, side by side
    tarn-bench tools git-status stat rg --runs 5 --target disk,baseline,tarn --baseline $OLD
    tarn-bench micro gate --target disk,run

## The cold round

These are of ed9fcf04, which came before [the second copy's savings](second-copy.md#where-the-cost-was). The default had fewer cores than the rest, which slightly flatters a run beside it.

| | 1 mount | 5 mounts | 25 mounts |
| --- | --- | --- | --- |
| **By default, s** | 27.7; 26.4; 26.4 | 26.3; 25.1; 26.0 | 25.8; 25.4; 26.3 |
| a8b8603e by default | 26.8; 26.6; 26.0 | 24.7; 24.9; 24.5 | 24.4; 24.3; 23.5 |
| **In runs** | 7.05; 6.76; 7.03 | 5.71; 6.07; 5.89 | 4.48; 4.44; 4.34 |
| In batches | 6.84; 7.66; 6.86 | 6.29; 6.25; 6.14 | 4.74; 4.86; 4.65 |
| On a disk | 1.80; 2.02; 1.78 | 1.07; 1.10; 1.02 | 0.72; 0.67; 0.68 |
| PUTs: default; a8b8603e | 4,472; 4,528 | 4,423; 4,513 | 4,057; 4,080 |
| PUTs: runs; batches | 111; 154 | 123; 183 | 191; 254 |
| Editor ready, s: default; a8b8603e | 0.97; 0.97 | 1.14; 1.17 | 1.27; 1.15 |
| Editor ready in runs | 0.69 (0.68 to 0.76) | 0.80 (0.80 to 0.81) | 0.83 (0.83 to 0.86) |
| The machine's processor, with the store's, s: runs; batches; disk | 23.6; 25.8; 13.2 | 26.3; 31.5; 14.3 | 35.7; 39.8; 15.3 |
| The daemons' processor, s: default; a8b8603e; runs | 10.5; 11.1; 6.6 | 15.4; 13.9; 9.8 | 23.5; 19.6; 16.6 |

At 903141ea, on five mounts, the default took 24.6, 25.3 and 26.0 s, against a8b8603e's 23.8, 24.3 and 25.1. Runs took 5.69, 6.12, 5.77 and 5.63 s, with 122 to 127 PUTs.
Their editor was ready in 0.72 to 0.89 s, and they used 26.4 s of processor against a disk's 14.3.

**A longer series was much worse.** Twenty-eight rounds in runs of ed9fcf04, on five mounts, took 6.05 to **17.6 s**, with a median of 8.9, before our time limit ended them. The editor took up to 1.52 s.
The hypervisor withheld 7.7% of the time, and the processor time of a round rose from 27 to as much as 77 s. A run's round is mostly work for the processor, so it suffers on a busy host.

| Where five mounts' time goes, s | mount | status | save | unpack | compile | link | test | commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| By default | 0.26 | 0.88 | 0.72 | 17.1 | 3.60 | 0.63 | 0.86 | 1.83 |
| In runs | 0.27 | 0.55 | 0.84 | 0.61 | 2.14 | 0.50 | 0.55 | 0.36 |
| On a disk | 0 | 0.02 | 0.01 | 0.04 | 0.93 | 0.04 | 0.02 | 0.03 |

The tools' own 1.1 s, the mount and the save's 20 fsyncs make a floor of about 2 s. The other 3.8 s are spread over every step, so no one fix would reach 4 s.

## Tools in a run

| | A disk | A run | Ratio | A batch |
| --- | --- | --- | --- | --- |
| `git clone` of Django, s | 0.59 (0.48 to 0.66) | 6.92 (6.80 to 7.10) | 12 | 6.70 (6.23 to 6.75) |
| `npm ci`, s | 5.28 (4.95 to 5.35) | 14.5 (13.6 to 14.6) | 2.7 | 13.9 (13.8 to 14.5) |
| Warm `git status`, ms | 58 (49 to 75) | 110 (97 to 142) | 1.9 | |
| 10,000 warm stats, ms | 21 (19 to 27) | 1,389 (1,333 to 1,926) | 66 | |
| Warm `rg`, ms | 42 (38 to 48) | 1,440 (1,280 to 2,155) | 34 | |
| Starting and ending `true`, 50 times, ms | | 15 (12 to 21) | | 6.2 (4.4 to 8.3) |

The first two rows are three runs of ed9fcf04 on a lone mount. Each makes about 225,000 requests of the daemon, in a run or a batch, and the daemon works for 5.7 and 10.9 s. They make only 33 and 55 PUTs.
The rest are of 903141ea. A small script ran each tool 13 times in one run on Django, kept the last ten, and compared their output with the disk's. Outside a run, `git status` took 979 to 1,211 ms.
**That script's first try, at ed9fcf04, had not finished `git status` after 160 s, and left no sign of where it was.** The whole script took 97 s at 903141ea. The likely cause was [a run that never exited](bugs/run-never-exits.md).

## The gate

| 600 echoes at ed9fcf04, ms: median; p99; worst | In a run | With no gate |
| --- | --- | --- |
| A terminal, with nothing pending | 0.54; 1.59; 4.05 | 0.12; 0.22; 0.33 |
| TCP, with nothing pending | 0.41; 0.78; 1.03 | 0.09; 0.19; 0.24 |
| A terminal, during `tar x` | 90; 157; 168 | 0.17; 4.7; 7.9 |
| TCP, during `tar x` | 88; 147; 158 | 0.13; 3.2; 4.8 |

A bare PUT took 51 ms, with a p99 of 80. So the gate's p99 is just within two slow PUTs, and is three typical ones.

## Outside a run

We checked whether splitting the crate `fuse` had slowed warm calls. The requests are the same, and each median is within the old range. But the ranges are wide enough to hide a loss of a tenth.

| Five runs, s | a8b8603e | ed9fcf04 | Requests: a8b8603e | ed9fcf04 |
| --- | --- | --- | --- | --- |
| `git status` | 1.69 (1.59 to 2.63) | 1.80 (1.69 to 2.32) | 121,141 | 121,219 |
| 10,000 stats | 1.17 (1.16 to 2.50) | 1.27 (1.20 to 2.35) | 80,245 | 80,260 |
| `rg` | 1.62 (1.32 to 1.82) | 1.47 (1.21 to 1.96) | 264,950 | 264,940 |
