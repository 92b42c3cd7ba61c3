# How does CI take half the time with no test dropped?

**The problem.** It took 33 minutes on 32 cores, and had refused two submissions. Its steps ran in series, and the first failure hid the rest.

## What the reproducers need

The runner now records each case's seconds and processor time. Its 1,274 cases, 28 at a time on eight cores, took 20,564 s in all, for 2,889 s of processor time. All held.
So they needed 90 s of the 32 cores, and the old 16 at a time spent over 20 minutes mostly asleep.

| Pool | Cases | Their seconds | Processor time | A case's share of the cores |
| --- | ---: | ---: | ---: | --- |
| Waiting: at least 10 s, and under a tenth of a core | 318 | 13,412 | 314 | 0.1, on a sixth of the cores, beside the Rust tests |
| Busy: the rest, with the races | 956 | 7,152 | 2,575 | Twice what it uses, and at least 0.5, with nothing else running |

Starts are spaced, since even a case that sleeps computes as it sets its scene. The lints and both builds run side by side, each in its own directory.

| Step, in a fresh clone at 21e9b521 | From | To, in seconds |
| --- | ---: | ---: |
| Lints, and the two builds | 0 | 258 |
| Rust tests; the waiting pool | 258 | 592; 565 |
| The busy pool | 596 | 788 |
| The checker | 788 | **930** |

That is one run, with a few other cases running beside it, and one case failed. At b2ad5117 all passed in **996 s**, on an idle machine. Its builds took 215 s, but its busy pool 277 and its checker 171.
The cases' times had been recorded again on idle cores, where they are shorter and so ask for larger shares. That is the likely cause for the pool. The aim of 15 minutes is missed.
With the tests of cached mounts, merges and the rest, all passed in 1,066 s at 2e8d64fb and in 1,095 s at fd042022.

| Not taken | Why |
| --- | --- |
| Pinning each race to two cores | A daemon's threads follow its cores, so that changes the workload. |
| The lints beside the tests on mounts | A daemon that is starved for 2 s is suspended, which fails a case that has no fault. |
| Shorter leases and deadlines for tests | CI would not test what ships. |
| Retries | Nearly every unsteady test has been a real bug. |

## Do crowded cases still catch their bugs?

Forty of each pool were drawn from those added since f13bc70f, and run against it by the new schedule, on four cores that builds also used. Of the waiting 35 failed, and of the busy 32.
The other 13 also held when they ran two at a time, so crowding hid nothing in this sample.

## The failures, traced

| Failure | Cause |
| --- | --- |
| `like-ext4-untraced`, in the first refusal | [A real deadlock](bugs/crossed-renames-deadlock-in-the-root.md). But one pause of 2.5 s does fail `like-ext4` too: 4, 5 and 6 of 200 histories in three runs. Each time the runner's new note named the suspended mount. |
| The checker's `replacements`, in the second | An heir's loss barred a `link` on another mount. That this run had such a kill is inferred. [The marks](marks-of-unsaved-writes.md) end it, and `restart-fails-other-mounts-links` shows it. |
| `contested-files-outlast-faults`, in the third refusal | Two real bugs of the marks: [a false `EIO`](bugs/fsync-beside-a-stalled-mapper-fails.md), which CI had met, and [a needless lapse](bugs/short-cut-during-a-write-back-lapses-a-mount.md), which repeating the case brought out. After both fixes it held in 33 crowded runs of 33. |
| Seed 246 of the sleepy plans | A real bug: a mark was taken for a loss on the guess that its writer had crashed. Only the head's dropping of the writer counts now. |
| `umount-cannot-reread-the-head` | [Its scene had a race](bugs/umount-cannot-reread-the-head.md). |
| `watched-tree-shows-a-name-that-never-was` | [An honest error](limbo.md#what-is-left), which is open. |

The note on suspensions also appears for about a dozen cases that inject their faults without the rig.

## The builds

`tarn-fuse` is the long pole: 152 s on four cores, and 324 s of processor time, with the tests' profile. Its symbols showed 212 copies of the wait for a steward, four for each kind of transaction.
Those waits are now compiled once. That change was not timed by itself. Drop glue, with 3.6 of 11.8 MB, is the largest part that is left.

## What a reader found

The first script waited for its background steps with a bare `wait`, so one that was killed passed. It now waits for each by its id.
The same reader holds that `watched-tree-shows-a-name-that-never-was` is weaker for its split, since CI no longer requires that no call fails there. That is so, until the open case is fixed.

## Idle mounts that never slept

`an_idle_mount_keeps_only_the_inodes_that_are_in_use` and `detaching_waits_for_forks_readers_and_mounts_but_not_for_a_dormant_one` each gave up once after 180 s, and otherwise took two or three times as long as before.
The first guess was a `sync` from elsewhere on the machine. But a mount of another URL, beside the same tests, got no request at all.

`tarn merge` syncs every local mount that has its source's URL, and all tests used the same URLs in stores of their own. A new test merges for two minutes, and so kept the others' mounts awake. The merges' volumes now have other names.

## The last runs for 0.2.0

| Commit | Seconds | Result |
| --- | --- | --- |
| b0ad2196 | 1,042 | Failed twice: [an heir's first survey](bugs/inherited-run-waits-for-the-store.md), and [half a save at an upgrade](bugs/upgrade-publishes-half-a-quick-save.md). Both are fixed. |
| 67d5cd30 | 1,219 | Passed. |
| 7edda0e4 | 1,104 | Failed three times, as below. |

- **`open-through-two-moved-directories-leaves-getcwd-behind`** met [a real race](bugs/open-through-two-moved-directories-leaves-getcwd-behind.md#again-beside-prompt-events), which is fixed.
- **`watched-tree-shows-a-name-that-never-was`** overflowed its own queue of events, and [is mended](changed-tests.md#a-case-that-filled-its-own-queue). It then failed 2 runs of 48 for real: a `stat` gave `ESTALE`, and a watch heard a made-up name.
  With the fix above it held in 160 of 160. We did not show that those two had the same cause.
- **The checker's `replacements`** got an `EIO` from an `msync`, 2.4 s after every daemon had been killed. That mount had lost writes to the file, and an `fsync` had failed for them 0.3 s before. Both calls' bytes were saved.
  We take it that the kernel gave the first error by itself and sent no request, so that the daemon still had its own to give. That is not proved, and **it is not fixed**. That guess [was wrong](bugs/each-old-descriptor-hears-of-a-loss-once.md).

So three runs in a row have not passed within 18 minutes.

## Unmounts that slow down

The long test of 1,000 crashes took 516 and 999 s, and its unmounts grew from under a second to 5 s. They were sending bulk deletes, which the local store throttles by the key.
By the code, a closed head goes on listing its garbage, and a steward that lives for less than a read lease lists that again with its own. The same code is in 8ceece68. It is a known issue.
