# Bugs found by simulation

The simulator (`tools/simulator`) was written after the protocol, and after a review of it. It has
found no lost acknowledgement and no stale file. It found one way to read wrong bytes, one way to
miss a change to a directory, and a dozen ways for a healthy mount to fail or stall. Some more were
[found by reading](#found-by-reading-and-then-scripted), and it confirmed them.

Seeds below are as they were when each bug was found: any change to the code gives a seed another
meaning. So the bugs are kept as plans in `tests/simulation/regressions.rs` or scripts in
`src/tests/`, and `sabotage.sh` takes fixes out again to show that their tests then fail.

## Wrong answers

**A half-swept orphan read as zeros.** Found by the random operations, and shrunk to seven steps. A
sweep removes an orphan's keys as its survey saw them. A change to the orphan's attributes that was
not yet folded outlives the sweep, and leaves an inode that has a size and no extents: one long hole.
A mount that has the file open is normally asked first, but not one that was sealed meanwhile. Now
an open, or a read that meets a hole in an orphan, checks that the extents add up to `allocated` and
that their chunks exist, and gives ESTALE otherwise. The read does so once for each index. We
considered a marker key that the last unlink writes, but every `rm` would have paid for it.

**Two states of a directory had the same mtime** (10 seeds in 6,000; seed 2851). The time was the
latest writer's plus a nanosecond for each change. With one clock ahead of the others, two mounts
that had each made one change, and not yet heard of the other's, showed the same time for different
names. A program that noted the time on one mount would miss a closed change on the other.

| Attempt | Failing seeds |
| --- | --- |
| A nanosecond for each change | 10 in 6,000 |
| Uneven steps of up to a microsecond (75e0137) | 1 in 14,000 |
| A change is later than all that its writer has seen, and its time ends in its seat (8d1d3fc) | 2 in 53,000 |
| That, with 32 sizes of step (6138707) | 1 in about 70,000 |
| Steps of up to 32 microseconds, which the next change absorbs (b14f187) | 0 in 100,000 |

We expected the third to be exact, and it is for two mounts. It fails when a third mount's change
overtakes both. We had kept steps small because they added up, and would push a busy directory's time
into the future. They need not: a writer now takes the steps that it has seen off the time that it
records. Two such states still looked alike one time in 32,768.

The seat has since come back, in the recorded time and not in the step, so the plain race between two
mounts is exact again and the others keep their odds. The smallest step is now a microsecond, since Python
compares times as floats, which lose a step of under 238 ns: the 44th change in our test. No formula can
be exact for all races, since there are more sets of racing changes than nanoseconds to spare. We weighed two
other ways and built neither. A close could wait for every mount's unannounced changes to be shown too, which
costs a second round and still fails when one mount is silent. Or a mount could mark the time of a state
that is not yet settled with its own seat, but then the time would move again with nothing changed, which
makes `tar` fail.

## Errors and stalls on healthy mounts

**A newcomer was sealed for ignoring a question that it was never sent** (seed 1597, with no fault
at all). A sweep asks every mount which orphans it has open. For a mount that had not been welcomed,
the steward noted the demand and left the asking to the welcome; if others had spared every orphan by
then, it asked nothing, and sealed the mount three seconds later.

**A mount failed because a dead steward looked alive** (11 in 6,000; seed 656). The steward died with
a renewal on its way. The newcomer saw the head change once, and so reported a live steward that it
could not reach. It now takes two renewals.

**A mount failed at the moment its steward came back** (seed 100432). The four seconds for reaching
a live steward had run out during the outage. They now leave time for a call after the second renewal.

**One 503 restarted the wait for a dead steward** (seed 841). Silence counts only while the store
answers, and a single failed read counted as an outage. With 3% of requests throttled, a newcomer's
eight seconds never passed, and its mount failed after 25. Trying a failed read once more
left 2 in about 70,000 (seed 166674), so an error now costs two seconds of the wait and not all eight.

**A successor waited twice** (seed 56). One that hears nobody stands aside for 3.5 s. It then took
that gap in its own renewals for a store outage, and gave the silent mounts another 3 s. Our first fix
applied to every steward, and so one that had been cut off sealed a healthy mount the moment it came
back (seed 146916). It now applies only during recovery.

**A deposed steward sealed its successor** (1 in 40,000; seed 28943). It decided to seal a mount just
as it lost the store. That mount took over, and was working when the seal landed. No data was lost,
but it lapsed. A steward now sends no seal unless its last renewal is so recent that nobody has
grounds to have replaced it. Our first two tests for this passed without the fix, because the sealer
learnt that it was deposed before it got as far as the seal. The third keeps it from the head while
its other requests go through.

**A seal lay in wait** (3 in 4,000). The judge had excused a fault's victim for the rest of the run.
When we required instead that it end up either lapsed or able to write, this appeared at once. A
steward seals a lane and is replaced before the head records that, or its seal is still on the way.
The successor takes the writer back, and all seems well until its next commit, perhaps hours later,
which fails and lapses it. No data was lost and no other mount gave errors, but a mount with nothing
to lose should have registered again unnoticed. Now each writer stores an empty segment three seconds
into a new epoch. A seal that has landed is found then, and one that is later finds its slot taken.
We considered probing at once, but a steward that is deposed early may send seals for two more
seconds. It stays possible to be rude: a seal that lands within those three seconds lapses a mount
that has a lock or a file open for writing, as it would have if its steward had lived. And the probe
takes only one slot, so a whole window of seals that is held up for longer could still lie in wait.

**Mounts waited for the wrong successor** (1 in 40,000; seed 47847). A leaving steward named one that
had lost the store, and another mount won that epoch. The others took their link to the named one
for a link to that epoch, ignored the winner's summons, and were sealed.

**Two slow recoveries** (3 in 100,000, with no wrong answer). After every mount lost power, the next
waited 8 s for a steward that might be idle, then stood aside for peers that were dead too: 13 s, and
over 15 with one lost reply. And a leaving steward named the same successor again, even though that
one had just failed to take over, so its unmount took 10 s. cd076d3 addresses both, and those seeds
pass. One more took 10.5 s when faults struck two successors in a row (seed 182815), so a successor
must now [show that it can write](handover.md#asking-before-naming).

**A war of succession** (1 in 8,000). One seed ran for ten minutes and never ended, so runs now have
a budget of polls. Its store's clock had jumped, which made every head look an hour old. Each mount
took the others' fresh heads for abandoned: 1,024 takeovers in ten seconds. A mount now believes no
age beyond the time since it last had news of the head. A newcomer to such a store still takes over
once, and seals everybody.

**A steward that was cut off sealed an idle majority** (found once cuts no longer excused everybody).
It stands aside for 3.5 s so that the others can replace it, but idle mounts noticed nothing for ten.
An idle mount now looks at the head once its steward has been silent for 1.5 s. The price is that an
idle steward which is paused for 4 s is replaced, where it used to get 12. Two seeds in 30,000 showed a
steward that hears everybody and is heard by nobody, and so never stands aside. We left that: over
real TCP it would stop hearing them too, for want of its acknowledgements.

**A newcomer called a stopped steward alive** (1 in 30,000). It had seen two renewals, and failed
two seconds after the last. It now says so only just after a renewal.

**Mounts with stuck kernels passed the office round** (1 in 2,000, once that was a random fault). None
could join even itself, and a healthy mount waited until it failed. A mount that is waiting for its
kernel to forget no longer takes over. Three seeds in 100,000 then showed stalls of 11 to 15 s behind
successors that had yet to find out that they were stuck. So a mount that is sitting on a recall does
not take over either, and a steward gives its own mount three seconds to join, not five. That
broke a seed which had passed (103942): a stuck steward stood aside only once, so if nobody could take
over just then, later newcomers failed to mount. It now stands aside again and again. That has a script now. So
had the rule that a jammed mount declines, until it went with the kernel's cache.

## A store that struggles, and a stricter judge

A takeover in a throttled storm sealed healthy writers, and 100,000 seeds had not shown it. Two things
had hidden it. The outages were all or nothing, or too mild, so batches seldom stayed undurable while the
head could be swapped. And a seal counted only if some program then got an error. We added four outages
that only slow the store, and made any seal of an unharmed mount a failure. Then we ran 176,000 new
seeds over six builds as [the new join](joining-without-the-store.md) landed. None gave a wrong answer.

**The same bug, by another road** (seed 1019741). Several mounts try to take over at once. A loser sat in
its own swap for up to five seconds of 503s. It had answered the winner's summons, but would act on it only
afterwards, and was sealed after three. `a_struggling_store_gets_nobody_sealed_…` failed at its third seed.
A newcomer failed for the same reason (1020789), 47 ms after its join had arrived. The supervisor now
hears signals while it waits for the head.

**The daemon aborted** (3 in 40,000; seed 1063902). A request's deadline doubled at each retry while an
earlier copy was still out. One silent copy and half a minute of quick failures overflowed it.

**A summons raced the link that it replaced** (1084525, 1133549, 1134768). It overtook the news that the
link had broken, or the welcome that was on it, and a healthy mount was sealed. It is now repeated.

**A visitor never finished a look** (1012266), because a steward with no store kept summoning it back.

**An unlock that failed left its lock behind** (6011162). It gave up just before its mount lapsed, so the file
then gave `EIO` there for good, and without the lapse the lock would have stayed held. Trying again later could
undo a newer lock of the same owner, so now the mount lapses.

**A visitor waited 30 s for the only writer, which was wedged** (1150040, 5024348, 5081786, 5092809). A
stuck steward stood aside only for mounts that could replace it. Now it also lets the head stand for visitors,
who then read the lanes.

**Not fixed.**

- A mount behind a firewall that refuses, and already sealed, saw an idle steward's head stand for eight
  seconds because one reply was lost. It took over, took the refusal for death, and sealed that steward (1132287).
- A visitor waits up to 30 s for a steward that still renews, but whose lane alone is held up (1112509).
- A mount that is starting backs off for up to 12 s, and so can finish 18 s after the store has recovered (1126947).
- A collection fails when nine writes in ten are turned away for over half a minute (1145468).

We did not excuse these in the judge, so a long run can report a few.

## Visitors

[Visitors](visitors.md) went into the random plans within minutes of being written.

- **A close or fsync failed on a healthy visitor** (19 in 4,000) whenever its link ended while it
  carried a batch, as at any handover. It could not tell whether what it had shown would survive. Now
  it shows nothing until that is durable, and so its close and fsync have nothing to wait for.
- **It then showed names that were lost** (1 in 8,000). It noted only the last batch that it dropped,
  so a wait for a later batch, which was durable already, passed over the dropped ones.
- **Its mount failed as if the volume had crashed** (2 in 4,000), after the same two seconds that the
  writers need to replace a steward. Idle writers take twelve, so it now waits thirteen. For the same
  reason an unmount took 10 s (1 in 12,000).
- **It gave up on an outage of ten seconds** (1 in 8,000), having no lease to tell it to hold on.

## Found by reading, and then scripted

These need several things at once. The first two came with [leases that outlast a link](handover.md),
and 12,000 random seeds on that code met neither. Each failed a judge once it was scripted.

**A sealed mount's lock was taken too soon.** A successor waits out the old validity before it grants
an exclusive lease, and that had also been what protected locks. But a waiter usually holds the lease
on the file's locks already. Once it could keep that, it had the lock 0.2 s after a hasty takeover,
while the old holder's fsync still succeeded. The roster now says when there may be such a mount, and
an operation that would disregard its locks waits. The model had missed this because it only asked
that such a mount never *join* again; it now asks that it have no validity. A sweep could drop the
same locks, and no longer does.

**A name stayed absent after another mount had made it.** A join also lists the names that its kernel
may have cached, and those include the target of a rename that is still waiting for its lease. If the
real holder joined second, the table had two holders of an exclusive lease, and when the first went
it counted the other's as shared. The simulator's kernel had not imitated that part of the real one.

**A close returned before its directory's time was shown**, if another mount had changed the new file
in the meantime. The close waited for the announcement of the file's last batch only if that was its own.

## Mistakes in the simulator itself

- Plans drift. After a day's changes to the protocol, five of them passed with their fix or rule taken
  out, because other fixes now got there first. Four became scripts; the fifth fix has a second
  guard, and `sabotage.sh` removes both.
- The model kernel cached an answer that had been withdrawn while it was being returned, which the
  real adapter prevents with a ticket. That made 8% of the first thousand seeds fail.
- The bound on stored bytes was twice the live bytes plus 64 KiB for everything, which a volume of
  1,600 tiny files exceeds through its index and hint alone. Each kind of object now has its own
  bound, and file data gets no constant at all.
- A close whose edits came to nothing was taken to answer for earlier changes to other files. Every
  edit now commits something, so that excuse is gone again.
- Tokio's `watch` wakes its waiters in a random order. The test that a seed replays caught it.
- Taking out "a sealed mount is waited out" went unnoticed until a connection could be half open,
  with one side told of its end and the other not.
- It handed a message's own buffer to the receiver. A peer that cached part of one held the sender's room
  for ever, and a visitor among 25 mounts stalled for 25 s. We blamed the newest change to peers. That was
  not it, but did have such a weakness: a peer with no room said that the store was slow.
- The first `sabotage.sh` ran every test for every rule, at some four core-minutes each, so nobody had run
  it through. Each rule now names its test, and a pass takes 20 minutes. The first missed eight. Two of our
  new scripts had not reached their moment, though they passed. Two older rules got scripts, and a third
  when the model kernel went. One rule has since been deleted. The rest had gained a second guard, as had
  three more by the last pass, so the sabotage takes out more. No test could tell whether a leaving steward
  still needs to let the others take over first, nor whether a heartbeat need say that it hears the
  steward. Both stayed, and have since got tests (`standing_aside.rs`). Neither is needed to keep anybody from being
  sealed in the runs that we tried. Without the first, a leaver that is cut off takes the office back in up to half of
  the runs. Without the second, an idle steward that is not heard is replaced after 3.5 s on average, and not 2.9.
- It never closed a file that it had only read, though a kernel does, and any cut between peers
  excused every mount from making progress.

## Which test notices the removal of which rule

The scenarios are in `tests/simulation/` and `src/tests/`, and most show from the mounts' log or answers
that they got as far as their rule. `sabotage.sh` removes 78 rules and fixes in turn, in under an hour of
one core. Its last full pass, at f054de4, caught 67 of the 70 that it had then. The other three are fixes that have gained a second guard, and
were caught once it removed both. The last column names what noticed, in that scenario or in another test.

| Rule | Scenario | Removal caught by |
| --- | --- | --- |
| Close waits for the store | every run | answers, durability |
| Slots are acknowledged in order; a sealer fills the whole window | `sealing_the_shared_lane_fills_…` | progress, audit (order only) |
| A newcomer has no id until the head lists it | `a_newcomer_has_no_id_…` | the next scenario |
| Only a listed id is sealed | `no_seal_is_made_…` | its scenario |
| A mount leaves with a PUT unsettled only if its batches are durable | `a_mount_may_leave_…` | not tried |
| A join for an earlier epoch or link is ignored | `a_join_for_an_earlier_epoch_…` | its scenario |
| A mount never goes back to an earlier epoch | random seeds, rarely; the model | answers, in one of three tries |
| A mount brings no leases once it has asked to leave | `a_mount_that_has_asked_…` | answers |
| Nothing comes of a seal until the head records it | `what_a_seal_finds_…`, `nothing_comes_of_a_seal_…` | answers, its scenario |
| A join brings what was on offer, and the eleven rules that go with that | `src/tests/joins.rs` | answers, directory times, fsck, their scenarios |
| A join does not wait for the store | `a_takeover_seals_no_writer_…`, `a_struggling_store_…` | its scenario |
| A steward that is not heard, or whose own mount is stuck, loses office | `a_steward_that_hears_…`, `a_steward_whose_own_…`, `a_steward_that_is_still_stuck_…` | progress, their scenarios |
| It keeps its view only if the index has not changed | `a_handover_survives_…` | answers, fsck |
| Fresh inode numbers are an ordinary grant | `fresh_inode_numbers_…` | not tried |
| Close waits until every mount shows a directory's time | `a_close_waits_until_…` | directory times |
| A grant follows the offers that wrote its keys; copies apply once | `an_offered_batch_outlives_…` | answers, locks, progress (order only) |
| It also follows what those depend on | `a_carried_batch_is_stored_…` | `an_offer_depends_…` |
| A carried batch is stored ahead of what depends on it | `a_carried_batch_is_stored_…` | answers, fsck |
| A release spares the grants that it crossed | random seeds | answers |
| A directory move reads its new ancestors | random seeds | answers, fsck |
| A lost change is made again only if its premises hold, and an fsync waits for that | `src/tests/stalls.rs` | their scenarios |
| Locks outlive a steward; a holder whose lock is taken lapses | `locks_survive_a_change_…` | locks, answers |
| A sealed mount's locks last as long as its read lease | `a_sealed_mounts_lock_…` | locks |
| Unlocking commits staged writes | `unlocking_commits_…` | its scenario |
| An open orphan is not reclaimed | `an_open_orphan_…` | answers, progress |
| A file that is reclaimed between lookup and open gives ESTALE, and the kernel looks again | `a_file_that_is_replaced_…` | not tried |
| A read lease counts from when it was asked for | `read_lease_counts_from_…` | answers |
| A steward's authority counts from when it sent the swap, and bounds all read leases | `authority_counts_from_…` | answers |
| Silence counts only while the store answers | `silence_counts_only_…` | another scenario |
| A seal is deleted only once its writer has asked to resume | `a_seal_is_never_deleted` | durability |
| Only the head ends a lane | `a_slow_sealer_…`, `a_seal_in_a_slot_…` | not tried |
| A deposed steward sends no seal, and one that it has sent costs its writer nothing | `src/tests/seals.rs` | nothing, for the first: it only saves a suspension |
| An unanswered recall stops the read lease | `an_unanswered_recall_…` | nothing: it only shortens the wait of the next rule |
| A sealed mount's keys move once its read lease has run out | `a_sealed_mounts_keys_…`, `a_silent_reader_…` | answers |
| A successor waits out the old read lease | `a_successor_waits_out_…` | answers |
| A steward that leaves waits it out, or passes it on | `a_steward_that_leaves_…`, `the_head_passes_on_…` | answers (passing on only) |
| A lease runs out even if nobody took over | `a_long_pause_lapses_…`, `a_revived_mount_…` | lapse |
| An fsync with nothing to store needs a read lease | `a_sealed_mounts_fsync_…` | its scenario |
| A read-only mount with no steward reads the head for every call | `a_read_only_mount_reads_the_head_…` | answers, directory times |
| It reads the lanes too, and then the head | `a_read_only_mount_reads_the_lanes_…`, `polling_finds_…` | answers, its scenario |
| A read-only mount shows only what is durable | `a_read_only_mount_shows_nothing_…` | answers |
| A volume closes only once its read-only mounts' read leases have run out | `a_volume_closes_only_…` | answers |
| Only committed garbage is deleted | `a_deposed_steward_that_carries_on_…`, `a_zombies_packs_…` | durability, progress |

No operation travels to the holder of a lease, so there are no rules for its origin. A batch that is
on offer when its writer is sealed is [carried](carrying-batches.md) like any other.

## Fresh seeds at cd3d71c8

We ran 34,000 plain seeds from 870100000, as many with `--fast-log` from 870200000, and as many with `--contested` from 870300000: 210 million calls in all.
Two of the last failed, both by the progress judge, which found that a mount no fault was aimed at had been sealed. Each resumed, with no error or loss.

| Seed | What its log shows |
| --- | --- |
| 870307894 | One of three mounts is cut off for 4.5 s, and suspended. Before the cut ends it takes the head, and seals the healthy steward for not joining, which resumes 1 s later. The head had stood for 1.1 s, on a store that fails one write in fifty. A mount that has seen the steward renew twice without reaching it now lets the others go first. |
| 870317392 | The steward is isolated twice within 1.6 s, amid a flood. 0.1 s after it is back it suspends a member for its silence, which resumes 11 ms later. Neither roll call had been out for the 0.5 s that restarts every grace. The time for which one is out now counts against nobody. |
