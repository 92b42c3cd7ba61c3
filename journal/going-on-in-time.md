# How soon can the others go on, and what else made them wait?

The others should go on within 2.5 s of a fault, steward or not. On separate machines a killed steward had cost 2.9 s, one that
hears but is not heard 3 s, and a steward and another mount together 3.4 s. The simulator also found a stall of over 15 s, or a healthy
mount suspended, about once in 30,000 seeds.

## Where the time went

A benchmark strikes at one point between two renewals of the head, and the wait depends on that point. So we struck eight simulated mounts,
on a store that takes 20 to 80 ms, at 40 points. These are the longest calls on the other mounts, in seconds. They leave out the
backlog that a busy volume must work off afterwards, which was 0.2 to 0.7 s on real machines.

| Fault | Before: median | worst | After: median | worst |
| --- | ---: | ---: | ---: | ---: |
| The steward is killed | 1.33 | 2.11 | 1.31 | 1.74 |
| It is paused | 1.83 | 2.24 | 1.82 | 1.99 |
| It is cut off from its peers | 1.84 | 2.38 | 1.81 | 2.00 |
| It hears but is not heard | 2.56 | 2.77 | 1.81 | 2.00 |
| It and another mount are paused | 2.79 | 3.45 | 1.87 | 2.22 |
| It and another mount are killed | 2.83 | 3.19 | 1.91 | 2.36 |
| It and another are cut off from their peers, but not from the store | 2.85 | 4.30 | 1.90 | **3.60** |

Three changes did that (e09dc9c). None has been measured on separate machines yet.

**The read lease is 1.6 s and not 2.** Closes must wait out the dead steward's last read lease, however quickly it is replaced, so nothing
else could shorten the first row. Every duration used to be a fraction of the read lease, and shortening them all would have suspended a
starved mount sooner. So a mount still has 1.5 s to answer, and a renewal may still be 0.5 s late. The price is a swap every 0.6 s in place
of every 0.75, and a store must now answer within 0.8 s, not 1, for read leases to follow each other without a gap.

Earlier builds give read leases of 2 s, and a successor that waited only 1.6 would let them answer with old data. So a steward's welcome says how
long its read leases are, and a successor that has not been told waits for 2 s.

**A busy mount says after 0.3 s, not 0.5, that it cannot hear the steward.** Until then a steward that is not heard keeps renewing.

**A mount that does not answer its summons has 0.6 s, not 1.5**, if the steward was replaced for silence. Only a guess says that it fell silent
at the same time, and the first version guessed too boldly. A successor that was itself cut off for half a second then suspended a healthy mount, twice
in about 150,000 seeds. So the time now grows with how long the other mounts took to answer, and is the full 1.5 s if none has.

We did not have each candidate call the other mounts before it claims the office, as Raft's pre-vote does. That would mend the last row too. But 25 mounts
would make 600 TLS handshakes whenever the steward is late, which on a packed worker is just when there is no processor to spare.

**Mounts lose their place no more often.** In 100,000 random seeds there were 247,409 suspensions and 7,745 lapses before, and in another 100,000 there were 249,362 and 7,692
after. We also delayed six mounts' tasks at random by up to 0.2, 0.4 and 0.8 s, for 120 runs each, and killed the steward in half of them. The first two suspended nobody,
before or after. At 0.8 s, 30 mounts were suspended before and 20 after, with one lapse each. But there were 122 needless changes of steward, where there had been 47.

## The main job with a stalled worker

    scripts/bench-hosts.sh --hosts 3 --stall cut resume --mounts 3 --resumes 20 --cold-only     # and --stall pause

Each of three workers had a network namespace. In 15 of 20 resumes, one was paused or cut off from everything for 10 s, soon after it had begun its longest step. **Every answer
was right in all 40 resumes.** These are the seconds by which that step, and the whole round, were later than the median of the five resumes without a fault, which was 31 s.
The code was that of 125d984.

| Worker | Cut: its step | the round | Pause: its step | the round |
| --- | --- | --- | --- | --- |
| The editor, as steward | 11.5, 10.7, 10.8, 10.3 | 10.0, 10.2, 9.4, 11.4 | 10.6, **13.2**, 10.9, 10.4 | **18.3**, 13.0, 10.1, 9.2 |
| The editor | 11.5, **19.8** | **20.1**, **21.1** | **18.4**, 9.8 | **20.4**, 10.5 |
| A builder, as steward | **13.2**, 9.1 | **16.1**, 8.4 | 10.4 | 10.4 |
| A builder | 9.2, 11.3 | 8.6, 12.1 | 13.0, 9.5 | **15.7**, 10.2 |
| A tester, as steward | 10.2, 10.5 | 12.5, 8.8 | 10.4, 10.4, 10.1, 10.1, 10.5 | **13.7**, 9.5, 9.3, 7.2, **14.2** |
| A tester | 10.5, 10.4, 10.9 | **14.3**, 8.2, **13.6** | 9.8 | 8.5 |

The median round was 10.5 s late, but **10 of the 30 missed the goal of 13 s**. The machine was shared, with a load of 60 to 150 on 32 cores, and rounds without a fault took from 30.5 to 34.7 s.
The two series ran side by side, and missed in the same five resumes, the 1st, 2nd, 3rd, 9th and 19th.

We ran nine more resumes of each with the same build when the load had fallen to about 25, and a round without a fault took 26.7 to 28.5 s. The rounds with a cut were
9.3, 8.7, 8.7, 8.9, 9.7, 9.5 and **13.5** s late, and those with a pause 8.3, 8.3, 7.6, 8.8, 9.2, 8.3 and 12.7. The stalled step was 9 to 11 s late in all of them.
The last of each series lost 4 s more in the steps that were not stalled. It was again the ninth resume, and we have not found out why that is slower.

At 6bd967a we ran 16 resumes of each again, each series on eight cores of its own while the machine's other cores were overloaded. **All 24 stalled rounds met the goal, and every answer was right.**
Rounds without a fault took 28.2 to 30.2 s. Those with a cut were 9.3 to 12.9 s later than their median, and those with a pause 9.1 to 11.7 s. The ninth resume was no slower than the others. So the goal holds
when the workers have their processors to themselves, with little to spare, and not on a machine that is overloaded.

An earlier series found a real cost. The editor's step was 14 to 16 s late after a cut, although its mount had resumed within a second. The reads that had failed
during the cut left the store counted as swamped, and only timely reads undid that, of which an unpacking editor makes none. So it raced no commit for seconds.
Timely writes now undo it too, unless the store has lately answered 503.

## Neighbouring builds

`message/tests.rs` holds this build to the bytes that earlier ones sent. We also ran the history checker's `stalls` and `kills` once with each mount drawn at random from
two builds, one with read leases of 2 s and one of 1.6. Both passed.

## The rare stalls

A fresh 100,000 seeds passed before any of this, so a clean run shows little. We traced every seed that had failed, or failed on the way, and gave
each cause a scripted test.

| Seed | Cause | Remedy |
| --- | --- | --- |
| 73050293, 73076574 | A mount that was starting had backed off to 12 s. In the second seed it slept that long twice, after the store had recovered. | It backs off to 6 s. That doubles what such mounts ask of a store that goes on throttling, which we have not measured. |
| 73090604 | While a checkpoint waited for lost replies, a quick store let the shared lane grow far beyond its usual 160 slots, and the successor had to read them all. | A lane of over 640 slots sends a segment only every 50 ms. |
| 84084875 | One of two writers was the steward, and lost its peers and the store just after a renewal. It blamed the other while its own read lease lasted. | It blames a mount only if a swap that was sent during the silence has succeeded. |
| 84026834 | The store was slow and turned nine writes in ten away. A read lease counted from a swap's first attempt, and so had ended when the tenth succeeded. | It counts from the attempt that succeeded. In the test, the longest wait fell from 36 s to 9. |
| 83500245, with a fast log | A peer that was cut off from the log alone told a reader for 20 s that it was only queueing. | It says so only if it can reach the log. |
| 83505967, with a fast log | The mount that won the office had a slow route to the log. | Such a mount lets the others go first. |
| 86503158, with a fast log | A read-only mount was reading the lanes when the steward came back, and kept finding more. | It reads the head every 2 s meanwhile, and stops if that has changed. |
| 1112509 | A read-only mount waited for a batch that only the steward could store, whose lane was held up. | That steward stands aside after 6 s, and the mount reads the lanes. |

Afterwards 100,000 fresh seeds, and 30,000 with a fast log, all passed at 125d984. Of 44,000 more at 372b162, one failed, which is 86503158 above. With its remedy (4861de1),
another 40,000 passed. So a run of 100,000 may still turn up a new kind of stall.

The last check's 100,000 seeds at fe1b272 did turn up two, neither of which broke a promise.

- **In 510075570 an unmount took 18.7 s.** The steward was leaving, and the only other writer was stuck: it took in one message with each welcome, and so accepted every nomination, but never took
  over. The steward took the office back and named it again, four times. A mount that has had to take the office back now leaves as if it had crashed, unless it has a choice of successors, and that
  seed's unmount takes 4.9 s. With two or more stuck writers and no healthy one, the loop is still possible.
- **In 510072200 the judge was wrong.** A steward that was closing the volume sent a read-only mount away, and died before the head recorded that. Its successor sealed the empty lane, which the
  judge still counted as that mount's. The mount joined under a new id as soon as anybody did. The judge now hears when a read-only mount gives up its id ([the review](changed-tests.md)).

Seed 73119065 had suspended a healthy mount, one of two. It no longer does, because the simulator's faults had changed since, so we could not trace it. Its plan is
of the same kind as that of 84084875. A recovering steward that is cut off from the fast log alone had been mended already, and only lacked a test.

## Two wrong answers

**A deposed steward called an object missing.** A read that finds an object gone asks the steward something, and believes that the index is current once
it has an answer. A steward that was back from a cut answered its own mount at once, before it had learnt of its successor. Now the answer must come with
a read lease, since a successor deletes nothing until those have ended.

**An fsync succeeded on a file that did not exist.** We had known that a file can vanish if its maker and a mount that carried it are both suspended, and
took that to be only an error. The test that was to show so found that the second mount's fsync returned success, since it had nothing left to wait for. Now a mount
notes which of its open files it had carried when it was suspended, and their close and fsync check that they exist. Having that mount make the file
again would need the maker's premises, and the maker would then conflict with its own change.

## The waits that are left

- **If most mounts are cut off from the steward at once, the rest wait for 4 to 5 s.** The steward cannot tell that it is not the one that is cut off,
  and so stands aside for 3.5 s before it suspends anybody. Two runs of the checker's `long-stalls` measured 3.8 and 4.6 s, on a busy machine.
- **A partition that cuts the steward and one other mount off from the rest can hold the rest up for about 4 s**, if those two still reach
  the store. That other mount may be the first to replace the steward, and must then be replaced in its turn.
- **If the steward and another mount stop together and only one is left, it waits for about 3 s.** With nobody else to answer it, it
  cannot tell that it is not itself cut off, and so gives the other mount its full time.
- **On files that all mounts share, an operation of several calls can take up to 3.3 s beside a stalled mount**, though no single call took over 2.4 s ([the runs](last-check-on-machines.md)).
