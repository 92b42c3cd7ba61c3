# How can the others go on without a stalled mount, and not without its changes?

A create, a rename or a removal returned while it existed on one machine. If that machine stalled, the others went on without the
change, and it was [made again later](resuming.md), with guesses about what they had done meanwhile. We knew that this could not be mended
from the list of open bugs: 21 cases and three simulations had this one cause, and each fix had added a guess that the next case got past.
`make` missed edits, a lock had two holders, a synced file turned up under an old path, and mounts lapsed with no conflict. The redo, with its
premises, uses, doubts, witnesses, markers and lock traces, had grown to 2,400 lines, with hooks in 60 files. The last commit that has it is f216301f.

No guess can be right, since programs have already acted on the old state. So the change must not be missing in the first place.

## The options

| Option | Verdict |
| --- | --- |
| Every change waits for the store | 20 to 80 ms for each `mkdir`. Not tried. |
| A silent mount keeps its leases for 30 s | A crash looks like a stall, leases are wide, and a new steward does not know them. Each dead worker would block the rest. Not tried. |
| Changes are asynchronous only in subtrees that no other mount has touched | One `ls` in such a tree brings the problem back. Not tried. |
| **A.** Every change waits for a second copy in another mount's memory | The simplest to explain. A prototype made bulk work 2 to 10 times slower. It is this build with `BURST_GAP` at zero. |
| **Chosen:** the same, but a burst only writes its copies to the socket | A stopped or killed daemon's kernel still delivers them. Only a cut can lose any. |

## What differs from the first design, and why

**A burst belongs to a thread.** At first any change within 2 ms of the mount's last was in a burst. But three threads that each pause for 2 ms
then look like one burst, and return changes with no second copy, for no gain: none of them would notice a round trip. So each thread has a leaky
bucket, which bounds its waiting to one round trip in 2 ms. The first four changes always wait, which covers `ln -sfn` and an editor's save.

**Nothing is undone.** A voided call runs again, and the prototype put back what its first run had taken out of staging. Without that, the second run commits
nothing and reports success. Locks and quota charges would each have needed an undo too. Instead, what a call changes outside the metadata is put off until it may
return (`transact_then`), and other transactions wait for its keys meanwhile. So a recall's commit never leaves staging until it is safe, and needs no special case.
The price is that a dropped call must count as done, so a signal does not interrupt a lock that is in flight.

**A deputy applies nothing.** It was to apply and carry its copies once it had lost its steward. But its view may lack durable batches that they depend on, since that news is
deferred. So it only brings them to the next steward, which knows every lane.

**Lost batches come back as offers, under their old numbers.** A burst that is cut off, or a lone mount that a newcomer outwaits, is a single fault, and should cost only time.
The plan was to give the mount its leases back, and have it send the changes again under new numbers. But if nobody has had their keys, they are simply slow batches, and
the steward already knows what to do with those. [An earlier entry](resuming.md) rejected such a record of grants, because a lone mount holds everything. Keeping the grants narrow meanwhile
answers that, at the price of a round trip for each key, for up to 30 s, within a silent mount's exclusive leases.

**Only the keys that a lost batch wrote are checked.** The first build also kept what each had read. The model showed that to be needless: if nobody has looked at what the batch wrote, then
the order in which it comes first is serial, and agrees with real time. The one read with no lease that matters is of the quota, so setting one ends every such record.

**Numbers are used again, and the head has cutoffs.** A gap in a writer's numbers would have changed the stored format. Instead the head says, for each sealed mount,
where the other sealed writers' batches ended. It needs to list only those, since a writer that left in good order had stored everything.

**The model found one fault in the first build.** A call that gave up while its mount was suspended counted as returned from then on. If the first welcome was lost, the second join
offered its batch unchecked. What a mount has returned is now fixed at its suspension.

## Locks

To take a silent mount's lock after 1.6 s was the commonest cause of a lapse in real work, and needed traces in every list of locks. Now a lock ends only when the head drops its writer.
That one rule needs no exception for a death: a certain death only has the writer dropped sooner. A closed port is not certain, since it may be a firewall's.

| How a death becomes certain | Verdict |
| --- | --- |
| The sentinel keeps the daemon's port, and answers whoever calls | It covers every case, but a mount with a fixed port could not be started again. |
| **The sentinel calls every mount that its daemon knew** | Chosen. It needs the volume's secret, which the daemon leaves it in memory. |
| **Another mount answers at the address, or a newcomer takes over on its machine and [sees that it has died](newcomers.md)** | Chosen too, or a lone mount's crash would keep its databases locked for 30 s. If that is ever wrong, the mount lapses. |

## What it costs

- A commit's bytes, up to 4 MiB, go to the keeper as well as to the store. To send only to the store would make every later change wait for that PUT.
- Each transaction is a batch, so a key that is changed many times is stored many times until the next checkpoint.
- Two faults within a second of a change, in its maker and its keeper, can lapse a mount that the redo often saved.
- Whoever wants a vanished machine's lock waits for 30 s.

**At a0ce6e50 all three conditions on speed were missed:** those on the main job, on bulk work and on the busy workspace. [Some of the cost has gone since](#where-the-cost-was).

The builds took turns on an otherwise idle virtual machine of 32 cores, under Linux 6.18, and every answer was right. Each cell is the median and the range.
The relay adds to the round trip that is asked for: at 0.3 ms, `ping` measured 0.5. a0ce6e50 has [the write token](write-token.md) and every other change since a8b8603e too, so the ratios are not the second copy's alone.

    cargo build --release -p tarn -p tarn-bench && target/release/tarn-bench bulk --prepare
    both="--target baseline,tarn --baseline $OLD"   # the path of the other build
    target/release/tarn-bench resume --resumes 3 --cold-only $both
    scripts/bench-hosts.sh --hosts 5 --round-trip 0.3 resume --mounts 5 --resumes 8 --cold-only $both
    scripts/bench-hosts.sh --hosts 3 --round-trip 0.3 bulk --runs 4 $both
    scripts/bench-hosts.sh --round-trip 0.3 busy --size small --seconds 15 --load 4 $both

The main job and the bulk work ran side by side, in four groups of eight cores. The hypervisor withheld 2% of the time, unevenly, which widens the ranges of both builds.

### The main job

| Cold rounds | Runs | Whole wait, s: a8b8603e | a0ce6e50 | Ratio | PUTs: a8b8603e | a0ce6e50 | Daemons' processor, s: a8b8603e | a0ce6e50 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 mount | 3 | 26.3 (25.8 to 26.3) | 26.4 (26.2 to 26.7) | 1.00 | 4,557 (4,515 to 4,579) | 4,512 (4,486 to 4,567) | 10.4 (10.1 to 10.7) | 10.8 (10.4 to 11.0) |
| 5 mounts | 3 | 28.2 (24.4 to 29.2) | 28.1 (25.1 to 30.4) | 1.00 | 4,506 (4,490 to 4,534) | 4,449 (4,411 to 4,541) | 18.7 (13.4 to 19.9) | 18.7 (14.1 to 21.2) |
| 25 mounts | 3 | 25.5 (25.5 to 25.8) | 27.1 (26.6 to 27.5) | 1.06 | 4,049 (4,048 to 4,072) | 4,009 (3,998 to 4,060) | 22.8 (22.6 to 23.0) | 26.7 (26.5 to 26.8) |
| 5 hosts, at 0.3 ms | 8 | 25.7 (24.1 to 29.1) | 27.6 (26.5 to 31.5) | **1.07** | 4,542 (4,374 to 4,677) | 4,431 (4,331 to 4,506) | 14.8 (12.3 to 18.6) | 16.7 (13.8 to 22.2) |

The last row's limit is 1.03. In each of its eight pairs the new build took 1.04 to 1.12 times as long. Nearly all of that is in the unpack, which went from 16.9 to 18.6 s, or 3 to 4 ms more for each file.
Its changes come too far apart to be a burst, so each waits. The row of 5 mounts is too noisy to show a cost of that size: its pairs gave 1.03, 1.04 and 1.00.

### Bulk work in a batch

| Four runs at 0.3 ms, s | On the steward's mount: a8b8603e | a0ce6e50 | Ratio | On another: a8b8603e | a0ce6e50 | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `git clone` | 7.7 (6.5 to 8.0) | 9.9 (9.2 to 10.4) | 1.28 | 9.8 (5.8 to 14.0) | 17.3 (11.6 to 23.9) | **1.8** |
| `tar x` | 5.7 (5.7 to 6.1) | 12.5 (10.9 to 13.5) | **2.2** | 7.1 (5.1 to 9.5) | 14.0 (9.7 to 17.8) | **2.0** |
| `npm ci` | 15.3 (14.2 to 15.7) | 15.8 (15.2 to 16.4) | 1.03 | 20.1 (13.5 to 27.1) | 19.5 (16.7 to 22.8) | 0.97 |
| `rm -rf` | 6.8 (5.9 to 7.8) | 11.6 (10.7 to 12.7) | **1.7** | 7.2 (5.4 to 8.7) | 13.4 (11.3 to 15.7) | **1.9** |

The limit is 1.3. `npm ci` on another mount took 1.2 times as long in the two quiet pairs. Two earlier runs of 6a674fda, with the whole machine, gave 1.2 to 2.5 for the clone, 1.5 to 2.8 for `tar` and 1.5 to 2.3 for the removal.

### The two designs

Three runs each, on a mount that is not the steward's, with `tar x` left out. The three round trips ran side by side, on ten cores each. *Waiting* is dcae66c0, and *bursts* is 3cca1c10.

| Round trip, ms: asked for (measured) | `git clone`, s: waiting | bursts | `npm ci`, s: waiting | bursts | `rm -rf`, s: waiting | bursts |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1 (0.25 to 0.33) | 20.5 (20.4 to 25.0) | 9.9 (9.0 to 12.6) | 18.1 (17.0 to 20.6) | 17.7 (17.3 to 21.5) | 15.5 (14.7 to 17.5) | 6.7 (6.6 to 7.9) |
| 0.3 (0.49 to 0.57) | 24.0 (23.8 to 28.1) | 10.5 (9.5 to 13.2) | 18.9 (17.2 to 21.1) | 17.1 (17.0 to 21.8) | 19.8 (17.2 to 20.3) | 7.1 (6.9 to 8.2) |
| 1 (1.13 to 1.17) | 37.0 (36.2 to 40.4) | 10.7 (9.7 to 13.5) | 20.5 (18.7 to 21.2) | 18.4 (18.2 to 22.5) | 31.5 (29.7 to 33.1) | 7.3 (7.0 to 8.8) |

So bursts stay: they make a clone or a removal 2.1 to 4.3 times quicker. With them the round trip hardly matters, so what bulk work still loses is work for each change, and not waiting.
Its profile is flat: mostly wake-ups, with a tenth or less in the socket. With no `tar x` there is less to remove, so these removals cannot be compared with those above.

### The busy workspace

At four times its load, on 25 hosts at 0.3 ms that share the whole machine with their relays and the store. Each cell lists every run.

| | a8b8603e | a0ce6e50 |
| --- | --- | --- |
| Every operation: median, ms | 4,833; 24; 14 | 5,400; 5,697; 4,813 |
| p99, s | 13.0; 2.8; 1.6 | 11.1; 11.3; 9.6 |
| Those due in the last tenth: median, ms | 5,771; 10; 12 | 8,199; 8,367; 6,670 |
| Time that the hypervisor withheld, % | 21; 6; 6 | 10; 11; 7 |

**It kept up in none of three runs, and a8b8603e in two.** That load is near a8b8603e's limit here too, so 25 machines would be a fairer test. It was not run, and the highest load at which the new build keeps up is not known.

## Where the cost was

These figures are from three mounts on loopback, on a machine with a load average of 70 to 600 that cannot count instructions. So trust the counts more than the times.
a8b8603e was built with link-time optimisation, and the others without.

**The roofline.** A change that waits costs one round trip. One in a burst costs one write to a socket, of which 12 µs are in `tcp_sendmsg` here. The whole copy takes its caller's thread 38 µs:
28 for TLS and the socket, 5 to encode it, and 5 to close the batch. That is 14% of what a8b8603e's readers spend on a `tar x`, so bulk work cannot beat about 1.05, and should take about 1.15 where no other host's work shares its processor.

| For each change of `tar x` in a batch (3,600 files, 7,950 changes) | a8b8603e | Before | After |
| --- | ---: | ---: | ---: |
| The maker's calls of `writev`, replies to the kernel included | 6.8 | 7.8 | 7.8 |
| The maker's system calls | 42 | 47 | 51 |
| The maker's context switches | 9.5 | 12.3 | 12.5 |
| The keeper's system calls | 0.17 | 2.7 | 2.8 |
| The keeper's context switches | 0.04 | 1.1 | 1.1 |
| The keeper's processor, µs | 5 | 91 | 69 |

The maker's totals vary by a tenth from run to run. We had guessed that it re-armed timers and woke threads for each change. In a burst it does neither.

**`tar` waited four times for each file** outside a batch: in its create, in `futimens`, which commits the bytes, in `fchown` and in `fchmod`. Its close makes no change.

| Change | What it gains |
| --- | --- |
| A wait for the store does not end a burst, for the bytes and attributes of the thread's next new file | Up to three of those four waits. For 100 files the keeper made 345 writes in place of 585, so 2.4 went, even on this machine. |
| A lane's pacing counts commits | It waits up to 6 ms for as many to come back as last landed together, and had come to count transactions. So a close waited whenever it had fewer than the last. With a store of 30 ms, such an `fsync` took 39.9 to 40.2 ms, and now 34.2 to 37.5 (a8b8603e: 33.0 to 35.6; three medians each). |
| The steward runs no checks for a copy, and keeps a running weight of its tail, which it had added up at every event | Together, 91 to 69 µs for each change of `tar`, and 57 to 38 for `rm`, in one run each. They were not measured apart. |
| The link's task writes the steward's answers | It takes one system call for each waiting change out of the one task that serves all mounts. Not measured by itself. |
| An answer, or the end of a call in flight, wakes the mount's waiters only if one could go on | Up to two polls of every waiting close for each change. Not measured by itself. |

With all five, two pairs of the main job on five hosts at 0.3 ms, at a load average of 170, took 29.6 and 33.6 s against a8b8603e's 30.4 and 29.3, and the unpack 17.9 and 19.2 against 17.3 and 18.0. That is too noisy to judge the limit.

The first has a price. A cut from both peers and store that begins between a create's answer and that file's last change can lose a change that has returned. That is about a millisecond for each file, and the mount lapses only if another then looks at that file.

**The benchmark's relay ran on the caller's processor.** A [follower](followers.md) is in the idle class, so the scheduler takes its processor for free, and puts there whatever it wakes. In a small program under Linux 6.18, on four idle emulated processors,
the receiver of a packet woke on the sender's processor 917 times in 1,000 if the sender was in that class, and never otherwise. So the relays' work and the keeper's can run in series with the caller, as on no real network. The relays took 6.9 s of processor in each run of `bulk`,
the store's traffic included, where the new build lost 14 to 20 s. How much of the loss they explain has not been timed. `--cores` now keeps them and the store off the hosts' cores:

    scripts/bench-hosts.sh --hosts 3 --cores 8 --round-trip 0.3 bulk --runs 4 $both

Mounts that really share a machine still pay for their keeper in this way.

**The busy workspace's profile is flat.** At its usual load, side by side, each mount took 0.23 cores before these changes, and a8b8603e's 0.16. In turn, they took 0.13 each. All writes of copies and answers were 1.5% of the daemons' samples, and the steward's task 6%.
Another 6% was new in blocking threads, nearly all of it the search of `/proc` for inotify descriptors, in which 25 mounts on one machine read each other's sockets. Four times the load could not be run on this machine.

| Not built | Why |
| --- | --- |
| A wait for the store ends no burst at all | It would spare `tar` its last wait. But a loop of appends and syncs, or of lock files, would be one endless burst, on keys that others do use. A cut would then lapse a mount that today only waits. |
| A close's PUT leaves beside its copy | For `tar` and `cp -r` the first change does as much. It would save other closes one round trip, but all the steps besides the unpack lost only 0.2 s. |
| Corking the socket in a burst, or Nagle's rule, to wake the keeper less often | A killed process's socket is reset if it has unread bytes, and what it held back is dropped. A kill must lose nothing. |
| The task that reads the socket answers | The steward may have sealed the maker with that message still in its queue, and would drop a copy that had been answered. [It has been built since](fan-out.md#the-stewards-queue). |

### On an idle machine

**At 903141ea all three conditions are still missed.** It took turns with a8b8603e on 32 cores (AMD EPYC) under Linux 6.18.44, by [the earlier commands](#what-it-costs), with new seeds. The hypervisor withheld under 1%, and every answer was right.
The main job and the bulk work ran in groups of eight cores, side by side, and the busy workspace had all 32. `ping` measured 0.48 ms. The ratios include every other change since a8b8603e.

| Seconds: median (range) | Runs | a8b8603e | 903141ea | Ratio | Limit |
| --- | --- | --- | --- | --- | --- |
| The main job on five hosts | 6 | 25.2 (24.8 to 25.3) | 26.5 (26.0 to 26.7) | **1.05** | 1.03 |
| On five mounts of one host | 3 | 24.3 (23.8 to 25.1) | 25.3 (24.6 to 26.0) | 1.04 | |
| In a batch on the steward's mount: `git clone` | 4 | 6.6 (6.3 to 6.9) | 10.5 (10.0 to 11.1) | **1.6** | 1.3 |
| `tar x` | 4 | 5.6 (5.3 to 6.5) | 11.1 (10.5 to 11.4) | 2.0 | |
| `npm ci` | 4 | 14.6 (13.9 to 15.5) | 17.5 (16.2 to 17.9) | 1.2 | 1.3 |
| `rm -rf` | 4 | 6.5 (6.3 to 6.6) | 12.0 (11.6 to 12.4) | **1.8** | 1.3 |
| On another mount: `git clone` | 4 | 6.7 (6.5 to 6.7) | 11.2 (10.2 to 11.3) | **1.7** | 1.3 |
| `tar x` | 4 | 5.8 (5.4 to 5.9) | 11.2 (10.6 to 11.6) | 1.9 | |
| `npm ci` | 4 | 15.5 (15.3 to 15.5) | 18.0 (17.6 to 19.3) | 1.2 | 1.3 |
| `rm -rf` | 4 | 6.6 (6.4 to 6.7) | 12.2 (11.8 to 12.5) | **1.9** | 1.3 |

The main job's ratio was 1.07, and its unpack now loses 1.0 s in place of 1.7. Bulk work shows no clear gain. A try with the relays on other cores (`--cores 4`) met our time limit before it reported, so their share is still unknown.

| The busy workspace at four times its load: every run | a8b8603e | 903141ea |
| --- | --- | --- |
| Every operation: median, ms | 4.3; 4.9; 5.8 | 1,768; 2,488; 2,430 |
| p99, ms | 209; 236; 274 | 5,784; 7,116; 6,400 |
| Those due in the last tenth: median, ms | 4.8; 5.1; 6.5 | 3,045; 3,779; 3,485 |
| The processors were busy, % | 68; 66; 67 | 67; 62; 63 |

**It kept up in none of three runs, and a8b8603e in all.** A third of the machine was idle, which suggests that the limit is in one task, such as the steward's. That was not profiled.

## When a maker and its keeper stall together

At first a mount lapsed as soon as the maker of a batch that it carried was suspended without it. So a freeze of all mounts for 20 s lapsed 2 of 12 in one run of the checker,
and a pause of the steward with one other mount lapsed a mount that had only read. a8b8603e did neither.

| Option | Verdict |
| --- | --- |
| The carrier waits for the maker | Not built. The steward's mount and its deputy usually carry each other's batches, so each would wait for the other, and a dead maker would cost 30 s. |
| **The carrier brings the batches back** | Chosen. It has them, with all that they depend on. They become offers on the maker's own condition, that nobody has had their keys since its seal. |
| **A carrier with nothing to lose starts afresh** | Chosen. It is what such a mount does after 30 s away. We first asked only whether it had changes, locks or files open for writing. Two reproducers then had an `fsync` succeed for a file that was not at its path. So it must also carry no change of paths, and none to a file that it has open. |
| **A mount's own pause does not count as its steward's silence** | Chosen. The steward already allowed as much for the mounts. After a common freeze it had 0.45 s to show itself, and now has the usual 1.1 s, and then the usual time to join. |
| A third copy | Not built. It would mend the rest, but add to the cost of every change. |

The model came first. It breaks a promise in 10 steps if the keys are not checked, and in 12 if the carrier's own earlier batches are left out because their calls had not returned.
Its scenario `salvage` stores nothing, to stay small. It also passed once with PUTs, in 53 million states.

Five simulated mounts at random work on shared names were paused for 8 s, with 40 seeds for each row. The three chosen options went in together, and a seed means something else on each build, so the last two columns differ only by chance.
Takeovers depend on the third option alone. The lapses here were saved by starting afresh: the mounts that went on had always used the keys, so nothing was brought back.
With those mounts idle, batches were brought back in 4 of 40 pauses of two, and nobody lapsed.

| Paused | Takeovers: before | after | Lapses over a carried batch: before | after | Over their own: before | after |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| All, waking together | 0 | 0 | 0 | 0 | 0 | 0 |
| All, waking within 1 s | 3 | 0 | 0 | 0 | 0 | 0 |
| All, within 3 s | 19 | 17 | 1 | 0 | 0 | 0 |
| All, within 10 s | 28 | 29 | 5 | 2 | 5 | 7 |
| The steward and one other | 40 | 40 | 8 | 1 | 10 | 6 |

**What is left.** If the rest go on, and use a key whose change only the two had, they have answered without it. Its maker must then lapse, and so must a carrier that has something to lose.

## The checks

Somebody who wrote none of this ran these at ead46306, on one machine with a load average of 70 to 320.

**The simulator** ran 37,000 plain seeds (from 815000000), 31,000 with a fast log (from 816000000) and 46,000 contested (from 817000000): 227 million calls.
The last 51,000 or so ran at e47196f5. Eight failed, none by a loss of confirmed data or a wrong read. [All have been mended since](bugs/eight-seeds-after-the-second-copy.md).

| Seeds | What happened |
| --- | --- |
| 815015235; contested 817007848 and 817030434 | A token's holder was suspended because its link broke twice during a recall, so its rewrite is refused. The steward should count the time since the recall, and not the joins. |
| 815010942, 815019959 | A mount that passed for dead, as on two machines that advertise one host, was given up at once for a collection, and lapsed. |
| Fast log 816006197 and 816030386 | A read-only mount waited 15 or 16 s for the only writer, whose store was crawling. That writer was taking over in the first, and suspending that mount in the second. |
| Fast log 816002682 | An unmount ran out of its 10 s: 5.8 s to take over on a crawling store, and the rest in a wait for mounts that had lost power. It has no test, since no other run of its plan was seen to fail. |

The contested seeds 7360601, 7362171, 7362574, 7362627 and 7362934, which failed on an earlier build, pass. A seed means something else on each build, so we built that one, 86da62a9, to trace the last two's wrong reads.
**Both were faults of the reference**, which replayed a stalled mount's edits on the file as others had since left it. In 7362934 it punched two holes that had lain beyond the end when they were made, and so had done nothing.
In 7362627 it put an append at the end of a file that had been cut to 7 bytes, and let a later write cover it, which had not touched it. Tarn kept both. With only the reference of 193f7334 put into that build, both seeds give the same transcripts, and pass.

**The history checker** ran with seed 580272, and with the narrower excuses of 924c8aaf.

| Result | Scenarios |
| --- | --- |
| Passed | `long-stalls`, `long-pauses`, `powerless`, `rejoins`, `long-outage`, `majorities`, `lapses`, `lost-batches`, `untraced`, `async-close`, `slow-logs`, `crowds`, `linkers`, `moved-names`, `fast-log-lapses`, `read-only`, `long-handovers` |
| **Failed:** a `sendfile` sent zeros beside its own mount's synchronous append, through a descriptor that was switched to `O_APPEND`. That is a known issue. | `lost-logs` |
| **Failed:** a file that was being rewritten read as empty on other mounts | `races`, `one-way-cuts`, `watched-crowds` |

The other scenarios outside the short set were not run. In each of the four empty spells that we traced, another thread of the rewriter was making an update under an `fcntl` lock, which it ends by a close. Since 2bbb5e6f any such close commits its process's other files, where only an exit's did.
`closing-a-lock-file-publishes-half-a-rewrite` shows it at once, and holds at a8b8603e. In 7c3a7a25 a living process's close leaves an emptied file alone, and `races` passed once with the same seed.
But `exit-frees-a-lock-before-its-data` now requires that such a close hand a rewrite over, and failed, so that trial was not adopted. One of the two cases has to give way.

**A call that ran out of time in flight** could [be a second winner](bugs/long-cut-gives-a-lock-two-holders.md). We also tried failing only the calls that change a name, a lock or an extended attribute. That passed the simulator's scripted tests and the old
`outage-fails-a-truncation-that-it-has-made`, but one rule for all calls is simpler. We agree with that case's restatement: a mount that hears from nobody cannot know whether its change will stand, and the old assertion remains where it can.
