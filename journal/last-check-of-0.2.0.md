# The last check of 0.2.0

Somebody who wrote none of the product listed [its promises](../tests/promises/PROMISES.md), recorded what programs sent and got back while mounts failed, and judged each record.

## After the last fix

CI then showed [one more race](bugs/open-through-two-moved-directories-leaves-getcwd-behind.md#again-beside-prompt-events), which 69165cfd fixes. That fix's author ran the workspace check's `short` deck on it, unchanged, for 2.5 minutes each with seeds 7001 (encrypted) and 7002.
They had 36,221 and 38,064 operations beside 8 faults each, and broke no promise. The records below were not repeated.

## The code before that fix

**No record shows a loss, a wrong answer or a false success.** One promise was broken once, in a known way: an unlock waited for 50.2 s, which is `unlock-outwaits-deadline` (67).

This was a release build of b63bfd14, as root on Linux 7.3, with `tarn store` at 20 to 80 ms. Up to six records shared 16 cores. Each seed is fresh, and ran once. Every record ends with a kill of all mounts, and a reading with no cache.

| Check | Mounts | Key | Seed | Operations | Faults | Lapses | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `mixed`, cut off after 8 minutes | 7, some cached | yes | 6921 | 308,285 | 29 | 7 | 67, once |
| `aimed` | 7, some cached | no | 6922 | 132,603 | 15 | 0 | none |
| `flags`, for 8 minutes | 7, some cached | no | 6923 | 301,417 | 37 | 9 | none |
| `short` | 7, all cached | yes | 6927 | 148,471 | 22 | 0 | none |
| workspace `short` | 4, two cached | yes | 6924 | 114,168 | 21 | 0 | none |
| workspace `overlaps` | 4, two cached | no | 6925 | 65,086 | 24 | 0 | none |
| workspace `long` | 4, two cached | yes | 6926 | 51,926 | 8 | 3 | none |

That is 1,121,956 operations and 156 faults. The last three had 221 runs, 2,813 commits in WAL mode and 39 merges, of which 22 had to be run again. `restart-hangs-if-killed-with-its-sentinel` held.
Calls on healthy mounts waited for up to 33 s beside a long stall. The judge excuses that only where the stalled mount may have had their file unsaved or mapped.

## What was missing

The promise check knew nothing of cached mounts, keys, runs, upgrades or merges, and used a WAL database only for single inserts.

| Option | Verdict |
| --- | --- |
| Give it `--cached` and `--encrypted` | Taken. Its judge needed no new excuse for either. |
| Teach it runs, upgrades and merges too | Not tried. Nearly every rule there asks when a change was confirmed, which in a run is when a word gets out. And an upgrade commits open files, which several rules forbid. |
| A second, small recorder and judge | Taken, as [the workspace check](../tests/promises/README.md#the-workspace-check). It decides what had to be seen by what survived the last crash, so it needs few excuses. |

## Before the last fixes

These ran on four cores, two or three at a time, while the machine's load was between 200 and 880. So their waits say little.

| Build | Check | Seed | Operations | Faults | Broken |
| --- | --- | --- | --- | --- | --- |
| 9bae2432 | `short`, some cached, with a key | 6901 | 153,299 | 22 | none |
| 9bae2432 | `mixed`, some cached, with a key | 6902 | 338,762 | 33 | 67 |
| 9bae2432 | `aimed`, some cached | 6903 | 108,639 | 15 | 65 |
| 9bae2432 | `flags`, some cached | 6904 | 170,082 | 27 | 6, 31, 43, 65, 67 |
| 9bae2432 | workspace `short`, with a key | 6911 | 98,931 | 21 | none |
| 9bae2432 | workspace `overlaps` | 6913 | 82,365 | 24 | 64, 68 |
| 9bae2432 | workspace `long`, with a key | 6914 | 54,604 | 8 | none |
| bd36b161 | workspace `self-test`, with a key | 6915 | 37,223 | 9 | none |
| 36ee38d0 | `flags`, some cached | 6904 again | 216,034 | 27 | 65, 67 |
| 36ee38d0 | workspace `overlaps` | 6913 again | 69,761 | 24 | none |
| 36ee38d0 | workspace `long`, with a key | 6916 | 46,492 | 8 | none |

Two seeds were repeated to see whether their long waits came back with one record fewer on those cores. A seed does not fix how calls interleave, so that proves little.

| Finding | Whose | What it was |
| --- | --- | --- |
| A hang that broke a recording | The product's, and **new** | A daemon with `--restart` that is killed with its sentinel [could stay for ever](bugs/killed-with-its-sentinel.md). It has a case, and 2bfdc952 mends it. The recorder aborts a crashed machine's connection, as a real crash would, so only the case checks that. |
| 67, in `mixed` | The product's, and known | Two unlocks waited for 50.6 s, through an outage: `unlock-outwaits-deadline`. |
| 43 | The product's, and known | 20 calls of `sendfile` on a paused or cut-off mount found a file's old end: `old-end-on-a-cut-off-mount`. |
| 31 | The judge's | An `munmap` waited through a pause of 40 s, and the lapse took its stores. That call cannot fail, and the mount rejoined by itself, as it may if no close had covered them. The judge took a later close to confirm them, and no longer does. |
| 64 | The judge's | A merge that began in an outage exited with 7, as documented. That is now allowed. |
| 65, in `aimed` | **Not traced** | Four calls took 4.1 to 5.7 s. Three were opens of `..` in directories that kept being moved, which the known issues describe. |
| 6, 65 and 67, in `flags`; 68 | **Not traced** | A mount took 2.55 s, 124 calls on healthy mounts outlasted their bounds, and 8 on a cut-off one took up to 54.5 s. After a crash of every machine, a WAL database answered only after 70 s. The worst of both records fell in the same 80 s, beside a build and a lint, when even `stat` took 7 s. Starvation is likely, but not proved. |
| 65 and 67, in the second `flags` | **Not traced**, but for the unlock | One exchange took 4.8 s beside a cut from the store. An unlock, an `open` of a mapped file and an `fchmod` each waited out a cut of 50 s. The known issues describe such waits. |

Two wrong guesses:

- **The first workload was too safe.** Three crashes of every machine lost no unconfirmed close. Each step changed an old file, which waits in an outage, so runs never got ahead of the store. Chains of only new files were added.
- **The first case of the hang reported it without `--restart` too.** It looked twice at a thread that was ending. It now waits for the process to go, and its control holds.

## That the judges can fail

- The promise check's 77 doctors were all caught, in a record with cached mounts and a key (bd36b161, seed 6905). That was before its judge's one change, and was not repeated.
- The workspace check has 47 doctors, at least one for each rule. All were caught, in the record of seed 6915, and again in the final one of seed 6925.
- With `tarn batch` in place of `tarn run`, so with no gate, it found 5, 140, 142, 143 and 442 broken, 186 times in three faults and the last crash (seed 6912), and the same five on the final code, 80 times (seed 6928). That tests the recorder too.
- Its search for names and bytes finds them in 223 of 419 files without a key, and in none of 375 with one.

## What is not covered

- The promise check's `load`, `fast-log`, `wires`, `keepers`, `rough`, `overlaps`, `lapses`, `races` and `last-calls`, and its `relay` and `aside`. So nothing here had 25 mounts, or the brief's rate: a record made about 180 changes and 70 fsyncs a second.
- A real store, separate machines, any kernel but 7.3, and programs that are not root's.
- Of a run's channels: its terminal, signals, Unix sockets, joined commands, and all that comes in.
- Bounds on waiting in runs, in WAL databases and in merges. Errors of a program that has outlived its daemon are all excused there.
- Merges into a fork, second merges of one fork, owners, extended attributes and hard links.
- Forks with their own keys, `tarn rekey`, and a hostile store.
- An upgrade from another build, `tarn expel`, dormancy, read-only keys, gVisor and Azure.
