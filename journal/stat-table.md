# `stat` without a request

The kernel may cache no attribute, so a `stat` six names deep made 8 requests, and took 66 times a disk's time. In the main job, most requests were for the attributes of directories on paths.
We now have programs read a table in shared memory, through [a preloaded library](../docs/settings.md#the-preloaded-library).
**That makes `stat` 20 times quicker and a link twice as quick, but the main job only 5%. It meets none of the targets as the benchmark measures them.**

## Why not the kernel

FUSE counts a cache time from when the caller takes the reply, so a late caller plants a stale answer. A toy server was probed with twelve kinds of call, while it was stopped past its lease and callers were starved.

| Option | Stale |
| --- | --- |
| A file's attributes for one tick | `fstat` of an `O_PATH` descriptor |
| Directories' names and attributes, never unconfirmed together | `stat(".")` |
| No `default_permissions`, and names for 20 ms | `readlink` of a removed directory |
| **A table with an absolute deadline, which the caller checks last** | Nothing. Without that check, 42 runs of 84. |

## The design

| Question | Choice | What lost |
| --- | --- | --- |
| What keeps a record true? | Leases. It is voided where the view is written, a lease is given up, or a link ends. | Alerts, which cover only closes. |
| Staged writes? | An open file is not published, and an open for writing voids it. | A store at each write, in many places. |
| What does a miss do? | One request publishes the name and its directory, from what is in memory and leased. Otherwise the real call brings that. | Waiting for leases, which would recall a whole directory from its writers, and wait twice in an outage. |
| A directory that keeps changing? | One name is voided at a time. Misses pay for each new listing, at 16 names each. | Listing it again at each miss, which is quadratic. |
| A daemon's death? | A robust futex in the table, which the kernel erases before it closes a socket. | The sentinel, which can be killed in the same instant. A successor on that machine waits for nobody. |
| Mounts inside the tree? | `listmount` in each call. | Having the daemon watch, which learns too late. Polling `mountinfo` needs a kept descriptor. |
| `chdir`, `chroot`, a mount's replacement? | One `statx` of the starting point in each call, which sends no request. | Following them by standing in for more functions. |
| Credentials? | Read again, but only when a directory on the path is closed to somebody. | The same. |
| Handing the table over? | A file that only its name protects, asked for by an extended attribute. | A `memfd`, which needs a socket through the run's gate. A file that the reader owns, which it could truncate. |
| The real functions? | Found in the loader's list at first use. | `dlsym`, which is unsafe in a signal handler. |
| Shipping it? | `build.rs` calls `rustc`, and `tarn` carries the 30 KB. | A second artefact, which `cargo install` ignores. |

`$PLATFORM` in the library's path gives 32-bit programs an empty one, and musl's loader none. We ran one program each under those, glibc 2.17 and ThreadSanitizer by hand. The tests have static, set-uid and AddressSanitizer ones.

## Figures

These are of 37fc8b4b, on an idle machine of 32 cores (AMD EPYC), with the local store at 20 to 80 ms. The targets took turns, and every answer was checked. In `tools` each command is a run of its own, whose start and end take about 15 ms.

    tarn-bench tools stat git-status rg import-pandas --target disk,run
    tarn-bench resume --cold-only --mounts 5 --target run,disk      # and again with TARN_TABLE=

| Warm, ms | a8b8603e, in no run | A run | A disk | Over the disk | Target |
| --- | --- | --- | --- | --- | --- |
| 10,000 stats | 1,288; 1,486; 1,297 | 61; 74; 63 | 19; 26; 19 | 3.3 | 3 |
| `git status` | 1,672; 1,616; 1,610 | 179; 172; 179 | 46; 59; 47 | 3.8 | 2 |
| `rg` | 2,875; 3,125; 2,725 | 2,008; 2,062; 1,610 | 37; 40; 32 | 54 | 6 |
| `import pandas` | 1,399; 1,429; 1,378 | 1,110; 1,064; 1,059 | 542; 528; 417 | 2.0 | 1.5 |

Git's gain is its hook's, and not the table's.

| The cold round in runs, s | With tables | Without | A disk |
| --- | --- | --- | --- |
| All (target: 4) | 6.04; 5.82; 5.66 | 6.28; 6.13; 5.92 | 1.11; 1.03; 1.04 |
| compile | 2.07; 2.06; 1.94 | 2.17; 2.16; 2.15 | 0.90 |
| link | 0.28; 0.29; 0.28 | 0.61; 0.61; 0.55 | 0.04 |
| unpack | 0.79; 0.75; 0.78 | 0.75; 0.70; 0.69 | 0.03 |
| test | 0.72; 0.69; 0.62 | 0.66; 0.57; 0.55 | 0.02 |
| The machine's processor (target: 22) | 26.4; 25.0; 24.7 | 27.7; 27.4; 27.1 | 14.7; 13.7; 13.8 |

Unpacking and testing were a tenth slower with tables. So was the save, whose 20 fsyncs the table cannot touch, and the rounds with tables shared their command with the disk's. We did not separate those two causes.

The rest are from a busy machine, where only counts can be trusted. A hit takes 3 µs of processor against ext4's 1.4, nearly all in its three system calls. With 324 mounts in the namespace, and not 24, it takes 8,
since `listmount` passes over them all. A process's first call takes 0.6 ms, and 1.4 to 2.6 with those mounts. Loading the library first added 0.3 to 0.6 ms to a `true` of 1.3.
With two segments in the place of four, it adds 0.12 ms to one of 1.0 (medians of 2,000, taking turns).

## Extensions

| Requests | The round, up to its commit | `rg` | `import pandas` | eslint | `git clone` |
| --- | --- | --- | --- | --- | --- |
| No table | 119,200 | 264,900 | | | about 225,000 |
| `stat`, `fstat`, `access`, `readlink`, absent opens | 81,900 | 137,800 | 8,640 | | |
| **With `realpath`, and `statx` by number** | **73,700** | **137,600** | **8,570** | **4,810** | **132,800** |
| With opens from a kept descriptor of the parent (1cedbdbe) | | 132,700 | 6,240 | 3,870 | 113,700 |

- **Parents' descriptors lost.** We expected 30% fewer requests from `rg`, and got 4%, probably since Django has two files to a directory, and the parent's open is a walk too. No tool's time moved beyond its range in two runs.
  And programs can see such descriptors, as tests for leaks do.
- **Listings were not built.** With a real `opendir` they would save only the READDIRs: 6,500 of `rg`'s requests, and 1,340 of the round's. Without one they would save about a quarter of `rg`'s, but `dirfd` would have to
  open by name what may since have moved, and inotify would miss the open.
- **Git keeps its hook.** Without it, a repeated `git status` takes 66 ms as on the disk, against 135. But a cold one takes 0.84 to 0.97 s against 0.62 to 0.69, and a run may have no table.

**What is left is opens.** Each walks its path and then sends LOOKUP, GETATTR, OPEN, two or three READs, FLUSH and RELEASE. `rg` makes 10,100 opens, so even with no walk it would make over 50,000 requests.
Its target allows 220 ms, which is about 15,000 at the rate above. That needs cached pages and names, which only a snapshot can have. The round's floor is [about 2 s](run-speed.md), and the rest is in the daemon:
creates, closes, cold fetches and barriers. Our wrong guess was that the table would save it 2 s. That counted git's 126,000 requests, which the hook had taken already.

## Checks

`tests/table` compares each answer with the real call's after random changes on two mounts, and repeats the toy's probes on real mounts. There a late caller is one that is stopped at a random instant.
The checker's scenarios `tables` and `varied-tables` pass, and three sabotages are caught: no voiding at a recall (6,112 stale answers), no deadline (731), and an outsider's table that is filled as a member's (2 leaks).

**The checker at first missed the second, twice.** Every thread soon made a real call, and so waited with its paused daemon. It now has threads that only `stat` one name, and more pauses.
And `varied-tables` at first tested nothing, since its programs call `unshare` and `setfsuid`, after which the library made only real calls. It now goes on, and that scenario catches the first sabotage too (2,091).

One of those early runs failed, and so with no table in use: other mounts read a rewrite between its `write` and its `ftruncate`. Another thread held an `fcntl` lock just then. A close that ends one commits its process's
other files, as we confirmed by hand on an earlier build, and the judge does not allow for that. It is the likely cause, and nothing here has changed it.
