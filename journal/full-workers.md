# What does one full machine do?

These are of a4865b59, on one idle virtual machine of 32 cores (AMD EPYC), which also ran the store, at 20 to 80 ms, and the benchmark. Mounts are cached, and programs run as an ordinary user.
Each row is one run. No answer was wrong in any run that ended, and no mount lapsed. No earlier build took turns with it, so the figures from ten machines are only roughly comparable.

## Rounds at the peak

    tarn-bench peak --target cached,disk --templates 4 --workers-per-host 4 --kill-every 30 --seconds 65 --resumes-per-minute 48

The machine stands for four workers of 8 cores, each with its own cache, though they share all the cores. Each resume is of a fork, and the busiest template has half of them. The disk gets the same arrivals, each on one worker, and no kills.
There are too few rounds for a p99, and those that a kill hit are not timed.

| | Rounds | Median, s | Worst, s | Compile: median, worst | Busy | Processor a round, s; the daemons' | Mounts killed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Local disks | 63 | 2.05 | 2.26 | 1.8, 2.0 | 46% | 14.4 | |
| In runs | 54 | 6.8 | **10.1** | 2.6, 4.9 | 72% | 28.1; 7.8 | 10 |
| The same with `--seed 2` | 40 | 8.4 | **15.5** | 3.3, 8.5 | 72% | 35.1; 9.4 | 28 |

**The target of 6 s is missed**, even by the median. In the last run the machine's processors also waited 107 s for their host's, against 3. A round's processor time includes the store's, and that of the rounds that were killed.

**The cause is still processor time**, at twice a disk's. So the same arrivals fill the machine to 72% where disks fill it to 46%, and builds that meet take up to 8.5 s where the disk's take 2.
The phases that wait on one request after another also take longer than [alone](where-the-time-goes.md): `git status` 0.7 s against 0.4, and the unpacking 0.9 to 1.2 against 0.7. Mounting is 0.33 s, as it is alone.
So sharing a template does not shorten this round. Cheaper requests would, or more cores for each.

## Starts

    tarn-bench forks starts --target cached --seconds 10 --starts-per-minute N

Each start goes through the agent, reads a file, and is then unmounted and destroyed. The cache begins empty.

| Starts a minute | Has read, ms: median, p99 | The daemon's processor until then, ms | Busy |
| --- | --- | --- | --- |
| 600 | 237, 288 | 31 | 4% |
| 6,000 | 189, 293 | 27 | 37% |
| 15,000, and 30,000 | had not ended after 45 s, with about 10 s of preparation | | |

A start's whole life takes about 118 ms of processor, with the store's and the benchmark's. So 15,000 a minute need 30 of these cores before anything queues, and **30,000 a minute need five such machines at the load that was measured**, which was not run.
Under the template's prefix a start makes ten reads and three writes, so one template can serve about 540 a second.

**The queue has not been shown to prevent a collapse.** The 2,500 starts of the first overloaded run are 9 s of work for the machine at that price, and yet it had not ended. Only starts queue, and not unmounts, and each costs more as mounts pile up.

## A thousand forks at once

    tarn-bench forks crowd --target cached --at-once N --reads M

| Forks | The last has read, s | Processor for each, ms | Throttled | Fetched by all, MB | A daemon's own memory, MB |
| --- | --- | --- | --- | --- | --- |
| 50 | 0.46 | 63 | 0 | 32 | |
| The same after 2,000 more reads each | | | | 59 | 40 (33 to 61) |
| 1,000 | **7.6** | 137 | 0 | 70 | 7.1 |
| 1,000 again | **9.1** | 154 | 0 | 58 | 7.1 |

**The target of 5 s is missed**, though the prefix's limits hold, and the template is fetched about once. At the price of a start among 50, a thousand would take 2 s. But among a thousand each costs over twice as much.
We guessed at the mount table, which the daemon and the agent read whole for every mount. But in a profile of 500 forks and their unmounts, on three busy cores, that was only a tenth.
A third was the runtimes of the daemons, spread evenly over them, with no function above 2%. So the mounts that are up probably compete with those that are starting, by their timers and renewals. That was not shown, and nothing was tried against it.

**The target of 20 MB is missed** by daemons that have just read all over a template of 50,000 files. Each may hold 16 MB of the index's blocks, and glibc [keeps what has been freed](shared-templates.md#memory).
