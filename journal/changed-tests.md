# A second look at tests that their authors changed

A test that is changed because it failed may have been bent to fit. So somebody who wrote neither
the code nor the change asked of each: is it as strict as before, or as strict as the promise?
Where it could be done, the rule was taken out of the code to see the test fail.

| Change | Verdict |
| --- | --- |
| `a_seal_is_never_deleted` got a second plan (7c31366) | **Stricter.** The old plan is still judged, though it no longer has to reach a seal. With the rule removed it passed all its seeds, and the new plan lost an acknowledged write at its second. |
| Stored bytes are bounded for each kind of object (8170561) | **Stricter for file data, looser in total:** the index could add a third copy of the live bytes. The old total is back as a further bound, with 200 bytes for each inode. Hints are still only counted. |
| A file's fsync answers only for changes up to that file's commit | **As strict as the promise.** That still includes every earlier change to any file, and a directory's fsync answers for everything. But `semantics.md` claimed more: we renamed a directory, synced an unchanged file in it and killed the mount, and the file came back under its old path. The sentence was corrected. |
| Calls that race an unmount are excused | **As strict as the promise.** Only the progress judge excuses them. Their answers and their durability are judged, and so is the unmount. |
| Edits that commit nothing cover nothing (4342dbd) | **Looser, and no longer needed.** Reverted. |
| `posix/renames.rs` accepts or retries `ESTALE` | **As strict as `semantics.md`, which is looser than POSIX.** The trees must still agree, and the 303 exchanges must come out odd, so an `ESTALE` that had swapped the names is caught half the time. The races for one winner accept no `ESTALE`. |
| `rejoin.rs` looks for a lost write in the page cache | **Could not fail.** All four tests passed with the fix removed, since a file that has a writer is now read around the cache. `the_page_cache_keeps_no_lost_write` reads once the file is quiet again, and fails without the fix. |
| The simulator's random plans gained visitors, handovers and new outages (e61a706) | **Stricter.** Every old fault is still drawn, and readers' closes and victims' recovery are now judged. Its new excuses apply only to the new roles and faults. A visitor's answer may be as of any moment within its call, which is what promise 2 asks. Old seed numbers now mean other plans, so the one that was failing, 182815, is kept as a scripted plan; it had passed on the fix first. |
| `destroy.rs` expects one empty object to be left where it expected none | **As strict.** It names that one key exactly, and only for a volume that still lists a mount. A volume that was unmounted in good order must still leave nothing. |
| The test of a store that turns away 70% of requests leaves out the progress judge | **A new test, and no judge was loosened.** Newcomers may rightly wait longer than 15 s there. It fails on any lapse, seal or takeover, and on every other judge. |
| `keys_that_may_not_write_cannot_wake_a_volume` mounts without `--read-only` (5ca5768) | **As strict.** The old case now succeeds by design. The refusal of a writer is still pinned word for word, and `posix/read_only_mounts.rs` requires the success, its freshness, and the refusal on a crashed volume. |
| `whole_volume.rs` expects other words after `destroy` | **As strict.** Only the wording changed. |
| The control in `kernel_cache/pauses.rs` asks whether the kernel took the late reply (62fcab9) | **The test is stricter, its control weaker.** The test now requires both that the reply is refused and that nothing stale is seen. The control shows that the first can fail; nothing shows any more that the second can. |
| The races in `whole_writes.rs` and `renames.rs` also run across process-id namespaces (62fcab9) | **Stricter.** The old runs are unchanged. |
| A shrinking file may read as zeros in the rest of one page (a06ebe2) | **Looser than the test it replaced, and stricter than a local disk.** Only a read that overlaps a change is excused, from the cut to the end of that page. We ran the same race on ext4: 30 of 775,000 reads had zeros, 18 of them beyond that page. |
| A steward that hears everybody but is not heard is excused from the check on lone cuts (ea78b5d) | **Stricter than the day before**, when every cut was excused; this narrows a new check. Over TCP such a steward soon hears nothing either, and the history checker makes that cut on real sockets. Its answers and its data are still judged. |
| `Jam` lasts its duration before the final checks begin (ea78b5d) | **As strict.** Those checks assume that all faults are over. Both earlier plans are still judged. |
| `fleet` copies its volumes, and resumes a crashed one next; `micro idle` has 25 mounts | **Its checks are stricter, and its figures not comparable with earlier ones.** Every file is still verified, files saved before a crash now really are, and a lapse fails the run. Copies are all alike, so it no longer shows imports under a storm. |
| The SeaweedFS rig gained a key that may only read | **No test changed.** The three tests of visitors had failed there for want of that key, and now run as they do on the local store. |
| The testbed's `STOP` waits until a thread has stopped | **No test changed.** One had failed on a starved machine because the daemon was still running after the signal; it saw a whole call, not a torn one. The wait makes true what the tests assumed. |
| `busy` gained a cut as an event, and rows for each host | **The load is unchanged.** A mount that is cut off is excused as one that is paused was. |
| Three new scenarios: a steward whose own mount is stuck, a leaver that is cut off, and a successor that is cut off, whose assertion was rewritten to count only that successor's seals | **Strict enough.** The last two do not show from the log that they reach their moment, so we took each of the three fixes out, and each test failed. `sabotage.sh` now does that. Seals by the next steward are of the mount that was cut off, and every judge still applies. |
| The history checker's programs use paths relative to their mount | **As strict.** After a mount was detached, its old path led to the local disk, which was judged as Tarn. |
| It records a rename's `ENOENT` as a failure when the target's directory is gone (8939943) | **As strict.** A failure still needs a fault to excuse it. It only stops being read as "the source is absent". |
| Its visitors finish before the last writers are killed (f21be6b) | **No rule changed.** A visitor with no writer left waits and fails, as documented, so the rig's own ending was a fault that it had not recorded. |
| It allows zeros in the rest of a page that is cut (48b1fc1) | **Looser than its first version, which had never fired.** A read that overlaps no change must still match exactly. |
| The first sabotage is now run against `blackouts`, after `kills` missed it once on a starved machine (8939943) | **Stricter.** `kills` is unchanged and still runs. The new scenario kills mounts while the store is silent, so a PUT that close did not wait for can never land. |

## When joins stopped waiting for the store

| Change | Verdict |
| --- | --- |
| The excuse for a steward that is not heard is gone (562f3ce) | **Stricter.** |
| `a_carried_batch_is_stored_…`, `a_visitor_shows_nothing_…` and `mounts_follow_whoever_…` each gained a harsher plan | **Stricter.** The old plans are still judged, and the new ones must reach all of the old evidence. The first two fail with their rules removed. The third's rule is now shown by `mounts_that_wait_at_a_paused_successor_…`. |
| `a_mount_that_missed_an_epoch_…` became `nothing_comes_of_a_seal_…` (35b6b81) | **As strict.** The old state cannot arise. The same faults now require that the second steward serve nobody, and the test fails if it does. |

## When joining, visitors and the kernel's caching were redone

These were read, not tried with their rules removed, except by `sabotage.sh`.

| Change | Verdict |
| --- | --- |
| A visitor must read a crashed volume, where it had to refuse it (18c125b) | **Stricter.** The simulator and the history checker each lost an excuse, and visitors are now surveyed when every writer is dead. The sabotage for an error that no longer exists went with it. |
| Such a visitor may lack a change until it is acknowledged (18c125b) | **As strict as promise 2**, and a new excuse. The answer must equal the tree of exactly the batches that it logged, none of which may be lost later, and no call that begins after an acknowledgement may use that tree. |
| The model's `vigil` has one look, by a visitor that is not among its mounts (18c125b) | **Stricter on the store, narrower otherwise.** Fresh and Ordered now hold of lanes too, in three scenarios. One visitor that both looks and joins is left to the simulator. |
| The model's Fresh also forbids a change under a lease, and two rules went (316d29a) | **Stricter.** The two rules are no longer in the code, and 14 others each have a counterexample. |
| A mount may show a doomed batch until it has a new id, not until it joins (60674b7) | **Looser, as it must be:** outboxes now outlive a join. Only a mount that made or carried the batch is excused, and not in the last survey. The 1.1 s allowed for the kernel has since gone. |
| Four new outages, of which two restart the 15 s limit on a wait (60674b7) | **Stricter.** No old fault is excused more, and a seal of an unharmed mount is now a violation. The other two count towards the 10 s that excuse everybody, so a few more random plans do. |
| The audit waits 20 s after a slow store (002d254) | **As strict.** It did so already for late writes. A write that lands after a collection is for the next. |
| `mounts_that_went_to_the_wrong_successor_…` strikes at two moments (4ce10eb) | **Stricter.** The old moment has new words and keeps its assertion. |
| The test of a mount that queued for the store marks it as harmed (d252559) | **As strict.** That excuses its 21 s wait, which the test causes. It must still mount. |
| `a_jammed_mount_declines_the_office` allowed one jammed steward (228caaf) | **Looser**, and deleted within the half hour along with its rule. |
| Two mounts that are jammed at once excuse everybody's progress (ef624af) | **Looser.** The fault that it stood for, a kernel that will not forget, is gone, and a wedged task is only a supposition. Their answers and data are still judged. Nothing shows any more that a volume outlasts two wedged mounts. **Since undone:** the steward was fixed instead, and the excuse removed (e8e150b). |
| Four scripts for joins were reshaped to depend less on luck (4a84916) | **As strict.** The last now also requires the right answer, where it had ignored it. |
| The simulator copies each message on delivery (a4b9fa7) | **As strict.** Sharing the buffer had made a stall that no real wire can. |
| Seals give their reasons in words (dc4ab4d); a failed import leaves a claim, not nothing (194cd8c) | **As strict**, and the test of `status` stricter. Every line that a test requires to be absent can still be logged. |
| `kernel_cache/` requires that the kernel always asks, and lost two excuses (6b470d6) | **Stricter.** No zeros at all in a shrinking file, and no old link count even for an instant. |
| `kernel_cache/pauses.rs` lost its control, with the timer (6b470d6) | **As strict as the promise, but nothing shows that it can fail.** `the_kernel_asks_every_time` is what now guards that. **Since mended:** it requires that the old reply was the one taken (f054de4). |
| The starved caller makes two calls, not a loop of them (06905d8) | **It reaches its moment more often, and does not say when it has not.** A caller that was not starved asserts nothing. **Since mended:** it fails unless one was (f054de4). |
| The test of cut calls on a detached mount uses a contained daemon (35e7c33) | **Stricter.** A plain one no longer cuts calls, and `a_call_that_stalls_half_way` requires that. |
| `busy` spreads fsyncs over its logs when all are in use (ddb7a5f) | **Kinder after a stall**, and no check changed. It had measured the kernel's lock on one file. Tails after a long stall are not comparable with earlier ones. |
| The history checker's `sendfile` follows an `fstat`, and is tried again after `EINTR` | **Looser than its first version, which Tarn failed**, and as strict as `semantics.md` now is. The first found old bytes through a descriptor that stayed open. The kernel sends no request for that call, so it became a documented limit and not a fix. Promise 2 speaks of `open` and `stat`. A second reader agreed that it is looser. **Since undone** in `races`, where it first failed, and fails still. The other scenarios keep the call that follows an `fstat`. |
| Three simulator tests try more timings, and the removal of a leaver's deference is no longer tried (97eb80b, 10823b2) | **The tests are stricter, and one rule is unguarded.** The roll call now covers the same case, so no test fails without it. |
| The race for a directory's old mode shares one testbed, and also runs without privilege (f054de4) | **Stricter.** Every earlier case is still run. |

## When appends were anchored, and closes began to wait for other kernels

These were read, and tried with their rules removed only where that is said.

| Change | Verdict |
| --- | --- |
| The plain `sendfile` in `races` | **Not changed.** Tarn was (e9ea42a). The judge has since learnt to set that call aside on a mount that is cut off or paused for over 1.5 s, or beside an `--async-close` close, for the new scenarios. `races` has none of those. |
| `destroy` leaves a head, where it left nothing or one seal (98a1387) | **As strict.** The one key and its words are pinned, and a destroy is now paused at every request. |
| One 503 stops guesses, where it took two (2953129) | **Stricter.** Both sides of the new threshold are pinned. |
| The detached cases of `whole_writes.rs` use an unprivileged daemon, and `race_modes` checks the error (2b64cc5) | **Stricter.** A privileged one no longer needs the fallback that they are about, and has a case of its own. |
| `a_call_that_stalls_half_way` has a buffer of over 1 MiB (84eb5a9) | **Stricter.** A direct call cannot stall sooner. The old shape still runs, through `O_DSYNC`, and the races run both ways. |
| `nor_while_its_daemon_is_paused` makes up to ten attempts (84eb5a9) | **As strict.** It had failed because no caller was starved. Only that control is tried again: a stale answer in any attempt fails it. |
| `a_seal_is_never_deleted` brings the store back 1.25 s later (3dd2a17) | **Stricter.** The old plan is still judged, but had met its seal in one seed of 120. The new one must meet it, and by its author's count does in about a quarter. |
| The benchmark's delay uses four queues, and its set-up more threads (17e5e71, 489ded5) | **The load and the checks are unchanged**, but figures with delay are not comparable with earlier ones. |
| The test for zeros in a growing last page allowed them at 2 sizes of 100, after it failed once in 300 runs (6382fda) | **Looser, and refused.** The old test was wrong, since it accused a race inside the kernel. But that race can only show beyond the size that the kernel had when the call began, so the test now allows none at all within that size. It passed 797 runs of 797, and failed 12 of 12 with the fix removed. |
| The checker's rewrite first makes a file that is absent (11735c2) | **Looser by one case that no filesystem promises.** `O_TRUNC` does nothing in the open that makes a file, so a rival's bytes may stay, as on a local disk. No rule of the judge changed, the same open follows, and two mounts still race to create. What is no longer tried there is a creating open that then writes. |
| The checker's new rule that a log never shrinks on one mount leaves out a `sendfile` with no `fstat` (17fc9c6) | **Looser**, and read by two others. It had accused that call of lacking a record that a `read` had shown but whose close had not returned, which nothing promises. Confirmed records, tears and moved bytes are still judged. At first it dropped more than it had to. The comparison with an earlier `stat`, or with another such call, has since been put back. |
| `killed_dropping.rs` holds the dropping thread at its exit with `ptrace` | **Stricter.** On Linux 7.3 a thread that is dropping pages can be killed, so the daemon ended by itself, and the old test passed only if its poll caught that thread exiting. Now a call must stay blocked until the connection ends, and the test fails if its own script had to end it. Its author saw it fail without the abort. |
| `an_export_that_starts_again_...` opens the first copy in the staging directory | **As strict.** A file has no name until the export ends, which a new test requires. The assertions are unchanged. |

## When a sealed mount began to be waited for

| Change | Verdict |
| --- | --- |
| The simulator's audit waits for a lease before it collects, if the head lists a sealed mount | **Looser in time, as it must be:** a sealed mount's open files are now kept for its lease. What must be left afterwards is unchanged. It waits whenever the head lists any other mount, which at that point is nearly always a dead one. |
| `a_half_swept_orphan_never_reads_as_zeros` pauses its reader for longer than the lease | **As strict.** A shorter pause no longer gets the file swept, and the test still requires the `ESTALE` that shows it reached its moment. It fails with the fix removed. |
| The two long tests in `posix/scale.rs` shorten a file of over a million fragments in steps of at most 250,000 | **Looser, because Tarn does less.** A file of a million fragments could be emptied in one call, and now cannot. That held the mount's lock for seconds, so it became [a limit](limits.md) and a known issue. The test of `EFBIG` is stricter: the truncation itself must fail, and leave the size alone. |
| The simulator's reference keeps what other mounts append between a truncation and its commit | **As strict.** It used to demand that those bytes be lost, which was [the bug](overwritten-by-another-mount.md). It still predicts every byte, and allows one answer. |
| `a_hole_punched_elsewhere_in_the_file_does_not_pin_an_append` accepts the two appends in either order | **Looser than it had to be, and narrowed.** An append is now committed after a second, so a stalled test rightly sees it first. But either order would also have let `fallocate` commit it, and then nothing is tested. The second order is now accepted only if a second has passed. |
| `rejoin.rs` and the test of `status` make their mount lapse by taking its lock, where a seal was enough | **As strict.** A seal alone no longer lapses a mount. Every assertion about a lapsed mount is kept, and `stalls.rs` requires that one which is only sealed carries on. |
| Four tests of seals that no head records became `a_seal_that_no_head_records_costs_its_writer_nothing` | **Stricter in its outcome, but it had dropped a rule that is still in the code.** No case may lapse or lose its lock. It no longer required that a deposed steward sends no seal, and the progress judge could not stand in, since the test marks its victim as harmed. That assertion is back, for three lengths of stall, and fails with the rule removed. |
| `a_silent_reader_is_waited_out_and_starts_afresh` became `…_and_resumes` | **As strict.** The same plan, with the new line of the log as its evidence. |
| `a_steward_that_is_cut_off_stands_aside_again_after_an_outage` requires that only the old steward is sealed, where it counted one seal | **Stricter on who is sealed, and it had lost its bound on how often.** It now allows a further seal only for each time that a mount has resumed. The old outages are kept, two were added, and it fails with the fix removed. |
| The simulator's judges follow a lost change that is made again, and a lock whose taker was itself suspended | **As strict for changes, looser for locks.** A change that is made again must give its old answer at its new place, and nothing may be acknowledged before it. A lock now ousts its holder only if the taker stores it, or stores something under it. Otherwise the holder cannot know, and only one of the two keeps anything. The judge does accuse a mount that resumes without confirming its locks. `semantics.md` said that any taking lapses the holder, and was corrected. |
| The simulator expects a lapse after a long pause only of a mount that changed something in the 29 s before | **Looser, as the new rule is, and a little more:** in random plans it expects nothing of an idle mount that holds a lock or a file open for writing. `stalls.rs` required the lapse for the file, and now does for the lock too. It fails with the lease doubled, and with such holdings ignored. |
| The history checker requires that a mount which never wrote outlives a 40 s pause, where it required the opposite, and excuses nothing after an outage | **Stricter after an outage, and otherwise as strict as the new rule.** A mount that never wrote must succeed where it had to fail, so both are still judged. |
| The history checker requires a lapse after a 40 s pause only of a mount whose first change came before that pause | **Looser than the rule, and narrowed.** The accused mount had made no call before the pause, so it had no lease. But a writer's probe keeps a file open for writing, which is a lease too, and the judge required such a mount to carry on. The probe now counts as a first change. A first change that overlaps the pause's start may go either way. |
| The simulator's reference dates a change that is made again from its first making, for its own mount's truncations | **As strict.** It expected a truncation to spare an append that the same mount had made before it (seed 2234986), which no filesystem does. It still predicts every byte. |
| `sabotage.sh` no longer removes the probe for latent seals, or a deposed steward's reluctance to seal | **Right for the probe, which is gone. Looser for the reluctance, and undone.** No test noticed its removal only because the test for it had been deleted. The script also named a test that no longer notices when a lock holder fails to lapse, and now names one that does. |
| The fuzzer of messages lets one grow by a byte when it is encoded again | **Looser by one byte**, for a last field that was left out and gets its default. It still shows that a few bytes cannot claim much memory. |
| A new working set may cost 1 MiB more for the old hint (`chunks/tests/reader/hint.rs`) | **Looser by design:** the hint's first megabyte is now [fetched beside its table](cold-reads.md). That test's whole hint is only 1.2 MB, so little was left for it to catch. A new one holds a hint of 12 MB to the same megabyte. |
| The history checker owes an unsynced change to other mounts only from the call that saves it, if its own mount stalls in between | **Looser, as strict as promise 2 only since it was narrowed.** It was changed after `visitors` and `long-stalls` failed: such a change used to be lost, and is now saved later. But it waited for the end of the close that *began* first, where any close that has returned answers for the change. It now takes the first to return, and a hand-made history holds it to that. |
| `it_fails_if_the_mount_lapses_even_if_that_has_rejoined` makes the mount lapse by losing a lock | **As strict.** A store outage no longer makes a mount lapse. The assertions are unchanged. |
| With a fast log, the simulator's `Isolate` cuts its victim off from both stores | **Looser, and undone.** Four seeds in 4,000 had failed, and the fault was changed so that they could not arise. It draws its side again. A victim that keeps the head gets the excuse that `Cut` gives when neither side is plainly wrong, and no other. Seeds 100000 to 103999 pass. |
| `a_failed_write_has_no_verdict_and_is_not_resent` no longer covers a 409 | **Stricter.** `a_conflict_changes_nothing_and_is_not_resent` makes the same three assertions of a 409, and pins its error. |
| The hostile test no longer minded a seal of `tarn gc`, after one had not joined in time (c7d291c) | **Looser, and undone.** The seal was a finding about Tarn, and the bound on unfolded changes was lowered for it afterwards (dc1ffb0). Any seal fails the test again. The case at full size has not been seen to pass since: our one run ended early, at [the bound on memory](../docs/known-issues.md). |
| The hostile test accepts `ENOMEM` as a refusal | **As strict as `semantics.md`**, which gives it for one limit, though the test takes it from any call of the attacker's. A bystander may still see no error at all. |
| The simulator does not ask a dead process to show that it has recovered (24fb37b) | **As strict.** The survey beside it had the same exception, and a dead process can answer nothing. |
| The history checker no longer excuses `ESTALE` among contested names (423ee33) | **Stricter.** |
| The model lets a sealed mount resume (49f669d) | **The old scenarios are unchanged.** In the three new ones no lock is ever given away, so Fenced cannot fail there. That a resuming mount confirms its locks is left to the simulator. |
| The history checker records an outage of only the head's store as a cut of every mount | **A new fault, judged more loosely than an outage.** One of over 11 s excuses every later error of those mounts, so `fast-log-lapses` does not show that they carry on. Their answers and data are judged. |
| The sabotage of a batch's wait is run against `batch-blackouts`, after `batches` missed it (c553bd2) | **Stricter.** `batches` is unchanged. The new scenario's members only close files, so nothing else waits for the store on their behalf. |
| The tests of couriers, lingering and spare processors went with that code; two tests of a newer format use other numbers | **As strict.** |

## When read leases were shortened, and the kernel began to cache names

Every test that changed after 109ed47 was read. None had its limits, timing, workload or seed loosened to make it pass, so nothing was restored. The simulator's
judges and its random plans are unchanged, and so are the checker's older scenarios. These verdicts come from reading, except where a run is mentioned.

| Change | Verdict |
| --- | --- |
| `a_read_only_mount_shows_nothing_that_it_could_not_save` got a third plan, whose cut comes a second sooner | **As strict.** Takeovers became quicker, so the second plan's cut usually strikes the successor. That plan is still judged in full, and must still reach the dropping of carried changes. The new one must reach the lapse as well. |
| The fuzzing of messages lets an encoding be two bytes longer than its input, and not one | **As strict for its purpose**, which is that a few bytes cannot claim much memory. A welcome now has two fields that may be left out, and each is then encoded as one byte. |
| The history checker gives an outage of only the head's store a kind of its own | **Stricter.** It used to excuse every later error of every mount, and now excuses only the errors during it. |
| The model's mounts hold a lock, which another may take while they are suspended | **Stricter.** No step or bound was removed, Fenced has a further way to fail, and two scenarios must reach a further state. The steps that moved to `enabled.rs` are the same lines. |
| `the_kernel_asks_every_time` requires one request for the name of a directory, and not two (9e56ee8) | **Looser by design, and as strict as the promise.** The old bound now applies to a file. What matters is that the one request keeps a stale name from being used, which `cached_names.rs` and the checker's `moved-names` test. With that wait removed, `moved-names` found 2,604 violations. |
| `a_name_in_constant_use_follows_every_kind_of_change_elsewhere` runs 60 rounds in directories of their own, and not 120 in one (fa2e777) | **Stricter in effect.** Nothing is cached for a second where a directory has been replaced, so the old loop would seldom have met a cached name. |
| `an_fsync_of_a_file_that_another_mount_made...` expects `EIO` in place of `ESTALE` (7f40554) | **As strict.** The fsync must still fail, and with one particular error. |
| `nobody_is_sealed_for_the_time_that_the_store_was_down` asks for its lease as the outage begins, at 16 different moments (125d984) | **Stricter.** It used to wait a read lease first, which was the easy case. Its bounds are the same. |
| The simulator's forks ask the steward for a checkpoint in half of their commands (750c37a) | **Stricter.** The other half still read the lanes. |
| The simulator's network closes a link whose message is too long, and its floods are as long as their list of files | **Stricter.** Real links have that limit, and the older floods still set 1,600 values. |
| The watcher tests number their marks through a whole test, and not afresh for each watch | **As strict.** `every_answer_is_right_beside_the_replay_and_its_faults` removed its marks just before each new watch, and took the event of that removal for the end of its list. `semantics.md` already allowed such an event. No assertion changed, and each list now runs to its true end. |
| `a_starved_caller_plants_no_name_that_can_be_used` holds its callers in their lookups before it starves them (82b6288) | **As strict.** The old test failed on a busy machine because it did not reach its case, and not for a wrong answer. The new one makes the same assertions, and still fails unless a caller took an old answer after the move. Its author saw it catch receipts that are given at once. |
| The checker's rule that a rename leaves no source behind now asks whether the rename was confirmed before the survey began | **As strict**, since the final survey begins after everything else. The old rule failed the new surveys of forks for catching a replacement half-way. This change is the reviewer's own, and was read by a second person. |
| `a_fork_of_a_mounted_volume_copies_nothing_unless_its_steward_is_silent` may try four forks | **As strict about contents, and looser about cost.** It had not failed, but it assumed that the steward answers within 0.3 s, which is no promise. Every fork must still be whole, and one must copy nothing. |
| The simulator's judge of answers no longer requires a read-only mount to show a lock whose batch was lost | **As strict**, by a second reader: only locks are excused, and only if their batch did not survive. Seed 91011366 failed for this. A mount had resumed with such a lock, and the judge then took every later view from the store for out of date. Any other acknowledged change that a view lacks still counts. |

## In the last check

The rearranging of the steward (fe1b272) and the fix that followed it (6bd967a) changed these tests. Somebody who wrote neither read them.

| Change | Verdict |
| --- | --- |
| The simulator's judge of progress lets a steward seal the lane of a read-only mount that has been sent away (6bd967a) | **As strict.** The rule is there so that no healthy mount is suspended, and this mount had already given up that id, with nothing to lose. In seed 510072200 it joined under a new id at the same instant as the other mounts. The exception covers only a read-only mount, and only the id that it gave up on a steward's goodbye. A seal of its next id still counts, and so do all its errors and waits. The reader had proposed the change for every mount, and its author narrowed it. |
| Fourteen patterns of `tools/simulator/sabotage.sh` were rewritten for the rearranged code | **As strict.** Each removes the same rule as before. Two of them lost substitutions that had already matched nothing. |
| `tools/checker/sabotage/2-names.patch` follows a function's new argument | **As strict.** It removes the same wait. |
| The simulator's judge of answers excuses a read-only mount for lacking an unlock whose batch was lost, as it already did for a lock (24849c8) | **As strict.** In seed 630056688 a mount with no steward showed a file that a rename had replaced. That rename was in batch 9, the last successful close covered only batch 8, and the mount showed all of batch 8. So the answer was right, and the judge had refused it only because of an unlock that was lost eleven seconds earlier. An unlock changes nothing in the judge's tree. Any other acknowledged change that a view lacks still counts. |
| A test of the steward alone now checks that it waits out a read lease that the head passes on, and the sabotage also runs that crate's tests (8d987fb) | **Stricter.** The simulator's test of that rule is unchanged, but [no longer noticed its removal](independent-checks.md#the-tests-against-sabotage). |

## When the sentinel began to drop pages

Somebody who wrote neither change read them.

| Change | Verdict |
| --- | --- |
| `every_answer_is_right_beside_the_replay_and_its_faults` lets an `execve` give `ENOEXEC` as its daemon is killed (bb70cd7b) | **As strict about a mount that lives.** The error counts as the daemon's death only if the test has killed that daemon, and a `stat` of the mount then gives `ENOTCONN` or `ECONNABORTED`. Otherwise it still fails the test. A wrong `ENOEXEC` in the moment before a kill would pass, as a wrong output already did. |
| The history checker no longer excuses old bytes from a mapping or a blind `sendfile` on a paused mount, and its test was replaced by two (b62112b6) | **Stricter.** It excuses only a part of what it did: a read that finds nothing. The old test's other half, that another mount's pause excuses nothing, is kept. No scenario of the short set makes such reads, so CI's verdicts cannot change, and CI does not try the rule on real mounts either. `lost-logs` and `contained-logs` do, and can fail if a sentinel is starved for 100 ms. The checker's pauses never stop a sentinel. |

## When renames began to wait for the store, and slow stores got long leases

Every other test, judge and reproducer whose code changed between 71999aae and 3ac16e4f was read by somebody who wrote none of the changes. The verdicts come from reading, except where a run is mentioned.

| Change | Verdict |
| --- | --- |
| Five reproducers that need a swap to be lost mount with `--async-close` (989c1b8d) | **As strict, but for one half of one, which is undone.** No other mount can lose such a swap now. In their old form three stop at their own set-up, two hold, and none shows a bug. Four of the new ones still fail on earlier builds. The fifth, `resumed-move-keeps-an-old-output-old`, guards against an attempt that was undone, and was not seen to fail. The second half of `read-link-or-old-lock-lapses-stalled-mount` loses only an `unlink`, so it has its ordinary mount back. |
| `quota-evaded-by-ratcheting-rewrites` empties its files with `ftruncate`, and not `O_TRUNC` (d017fae1) | **As strict.** The old set-up now gets `EDQUOT`, and stays within the bound if it ignores that. The new one stores 45 MB under a quota of 20 MB on the build before its fix. |
| `resumed-move-overtakes-a-bind-or-unseen-path` became two cases | **As strict.** They run one scene, and the half that still fails is listed. |
| `resumed-move-overtakes-an-unseen-path` accepts a file that lands on the volume which was mounted below the moved directory (138d8b33) | **Looser, and as strict as `semantics.md`**, which lets such a mount be detached. So about one run in ten on a busy machine makes a file that is not at its path, and no case reports that. A file in the moved directory still counts, and the case fails on 71999aae. |
| The long test of `EFBIG` halves its file, where it emptied it (89e85e0a) | **As strict.** It asserted a refusal that has been cured, and now asserts the one that is left. We ran it, and it passes. |
| The simulator's reference places a removal where it was staged, however long it waited (ad5b89f3) | **As strict.** A removal always waits to see the file (`must_look` in `write/survey.rs`). The reference still predicts every byte. |
| The simulator's mounts differ only in their ports (f9efb78d) | **As strict, and narrower than the code.** Every plan still takes a refusal for a crash, as before. A newcomer on another machine, which is the usual kind, meets a refusal only in one scripted test. |
| `read_appends.rs` reads with and without the guard, and requires unread appends to move after three more faults | **Stricter.** The old faults and seeds are kept. |
| Four tests lost `#[should_panic]`, and two in `witnesses.rs` now call a shared scene | **Stricter.** Their plans and seeds are the same. |
| The test of `Bitmap` no longer counts stretches | **As strict.** The counter is gone, and every stretch is still compared with the model. |
| Three patterns of `sabotage.sh` follow the code, `cli.rs` expects format 8, and three unit tests name new fields | **As strict.** |
| The judge of promises forgets `steady` when it judges a record again, and has rules for quotas and links | **As strict for a first judgment, and stricter by the new rules.** |
| `filler-of-a-huge-mapping-overwrites`, a new case, accepts an error from a commit that another mount's byte overtakes in the last page (0994b5e2) | **Looser, as the fix is:** the loss became an error. It also gained a byte in the first page, where no error is allowed. It fails on 71999aae. |
| `moved-directory-stalls-a-create-behind-a-rename`, a new case, waits for a create between its moves (45a43531) | **A lighter load, and undone.** Quick moves went to `constant-moves-starve-calls-in-a-directory`, which has no rename under way, so no case had both. That bug has since been fixed, and the old form held in 36 runs of 36 on a busy machine. |
| Two new cases that are expected to fail changed their set-up (6d1fce9f, 8d574c0c) | **As strict.** Their checks are the same, and both are still listed. |

Every case that left `expected-failures.txt` did so with its code unchanged, but for the one that was divided. Some promise less in their docstrings than their bug's old description did, since their code only ever showed a part of it.
The rest is listed under other names:

| Holds | Still expected to fail |
| --- | --- |
| `fragmented-file-refuses-changes`, whose write succeeds only because its hole has removed the fragments | `fragmented-file-refuses-a-write-or-a-halving` |
| `wholesale-truncation-fails-beside-an-append` | `wholesale-truncation-fails-beside-an-overwrite` |
| `crowded-read-mixes-two-commits` | `read-across-a-compaction-mixes-two-commits` |
| `munmap-of-many-stores-waits-out-an-outage` | `munmap-of-a-huge-mapping-waits-out-an-outage` |
| `waiting-fault-outwaits-deadline` | `sendfile-behind-a-waiting-fault-outwaits-deadline` |
| `open-file-keeps-a-volume-busy` | `mapped-file-keeps-a-volume-busy` |
| `crash-fails-a-write-beside-appends` | `crash-fails-a-write-to-a-followed-log` |
| `getcwd-below-a-layer-…` and `getcwd-during-a-move-…` | `getcwd-below-a-left-behind-directory-…` and `getcwd-during-a-lookup-…` |
| `inotify-watch-of-a-brief-sender-is-deaf` | `inotify-watch-of-a-brief-sender-that-looks-first-is-deaf` |
| `make-misses-old-times-put-in-place` | `make-misses-a-link-that-is-made-anew`, `make-misses-a-swap-that-gave-way` |
| `killed-batch-of-aio-appends-is-torn` | `killed-batch-of-unequal-aio-appends-is-torn` |

`unseen-child-writes-under-a-lost-lock` was traded for `lost-lock-stops-other-unseen-users`, which used to hold.

The two changes that were undone, and the judge's line, were then checked by a third person, at 5a7990ae.

| Change | Verdict |
| --- | --- |
| The removal in `read-link-or-old-lock-lapses-stalled-mount` has its ordinary mount back (260ee9db) | **As strict as it first was.** It keeps one added `sync`, before the scene. Both halves fail on d77f543, which has the bug. At 5a7990ae the case holds, and the log shows that the mount was suspended and made its removal again. |
| `moved-directory-stalls-a-create-behind-a-rename` moves every 20 ms again (8657ee9c) | **As strict as it first was:** the file is that of f15676eb, byte for byte. It fails on 71999aae, and held in 15 runs of 15 at a load average of about 200. |
| The judge of promises resets `steady` (649e7ad5) | **As strict.** It is false by default, no record sets it, and only the function that now resets it ever makes it true, so no first judgment changes. In the self-test, a doctored call no longer keeps what was true of the real one. |

One more was judged by a tester, at 7c05b019.

| Change | Verdict |
| --- | --- |
| `killed-batch-of-unequal-aio-appends-is-torn` kills after the shorter append, and no longer at the first piece (bdb0e21c) | **As strict, together with the new case.** Its check is the same, and it still shows the bug and is listed. Its old form fails on 0c457dc2, and held in 6 runs of 6. That scene is now in `killed-first-of-unequal-aio-appends-is-torn`, which fails on 0c457dc2 too. That case allows a torn append once the shorter's length is reached, which is the part that is still open. |

## When every open began to store a marker

| Change | Verdict |
| --- | --- |
| Both `Join` specimens of version 14 in `earlier.txt` were rewritten (6268b534) | **Looser.** The test says to remove nothing, and would have caught that two fields went into the middle of a join. Versions 11 to 13 are untouched, and version 14 was never released, so only earlier builds of it suffer. But they are not refused: a mount of 0c457dc2 joined a newer steward, which could not read its join after a short stall, and it lapsed. A new version would have refused it at once. **Mended:** the specimens are back as they were, and the protocol has version 15. |
| `commit_after_maker_has_left` takes what happens next as a parameter (6268b534) | **Stricter**, by reading. Both old scenes are the same, step for step, and one of them must now hold. Two are new. |
| `make-misses-a-link-that-is-made-anew` and `make-misses-a-swap-that-gave-way` take a parameter (6268b534) | **As strict.** The defaults give the old scenes and checks. Both fail on 0c457dc2, and hold at 7c05b019. |

## When locks began to hand over more files

| Change | Verdict |
| --- | --- |
| `sqlite-with-dot-file-locks-loses-commits` runs in four journal modes (b9b3613f) | **Stricter.** The controls and the check are the same, and the old scene is the first of the four, with a `pragma` that sets the default. All four fail on 0c457dc2, and hold at 63984ea0. |
| `exclusive-sqlite-overtakes-an-unsaved-log` also runs under a daemon in another pid namespace (60b2c54f) | **Stricter.** The old scene is untouched. The new one keeps the fix for exits from hiding the loss of this one. Both fail on 0c457dc2, and hold at 63984ea0. |

The check's treatment of a short `sendfile` (fe827d6b) was read by somebody who did not write it.

| Change | Verdict |
| --- | --- |
| A `sendfile` that ends short at a page's boundary is followed by another there, and its count is not judged as a size if that one fails | **As strict, but for one history that no client can tell from a lawful one.** A kernel with an old size returns nothing to the second call without asking the daemon, so the count is judged as before. So it is if the program is killed in that call. Foreign bytes and zeros are judged as before, and the failure needs its own excuse, which is an added demand. What now passes is an old size that is a whole number of pages, if the size is raised between the two calls and the second then fails excusably. The self-test has no history for the new branch. |

## When `tarn destroy` began to watch an old head

| Change | Verdict |
| --- | --- |
| `a_mounted_volume_is_refused_until_its_head_is_long_stale` runs on a paused clock (d954f058) | **As strict.** Its ages and checks are the same, and the clock only skips the new watch of 32 s. It never bounded the time. It still passes with the old rule put back, under which `a_head_that_looks_old_is_watched_for_a_whole_lease` fails. Neither test reaches the shorter watch, which only reproducers cover. |

## When the protocol got version 15

| Change | Verdict |
| --- | --- |
| `earlier.txt` has version 14's specimens back, and a set for version 15 (d0be5735) | **As strict.** Without the lines of version 15, the file is byte for byte as it was at 0c457dc2. The test is unchanged, and demands a specimen of every kind of message. Mounts of 0c457dc2 and of 940dda65 refuse each other at once, either way round, and name both versions. So do read-only mounts and `tarn gc`. A steward that is paused cannot refuse: the other version takes over, and the first lapses. |

## When calls began to wait for the commit of a release

| Change | Verdict |
| --- | --- |
| `io-uring-direct-close-saves-nothing` was split (3ff37ce0) | **Stricter, together.** The program is the same, byte for byte. The check of a crash stays, with its control, and still fails. The check of freshness moved to `io-uring-direct-close-is-overtaken`, which fails on 0c457dc2 and must now hold. Only its control with an ordinary descriptor has gone, which a case that holds does not need. |
| `earlier.txt` has two specimens of `LateCommit` (3ff37ce0) | **Stricter.** They were first filed under version 14, whose earlier builds could not read them, and are now under 15. No line of 0c457dc2 has been removed or changed. |

## When a change of a file began to share the deadline of the look at its capabilities

| Change | Verdict |
| --- | --- |
| `truncation-outwaits-deadline` makes six calls, and not two (2f8b5652) | **Stricter.** The two old calls, the cut and the limit are the same. Four calls fail on 0c457dc2, and all hold at a92076ba. `write` and `reopen` hold on 0c457dc2 too, so nothing tests the rule for WRITE, as a write with `O_SYNC` would. `copy` has one file at both ends, which hides `copy-between-files-outwaits-deadline`. |

## When lock directories came to hand over only databases

| Change | Verdict |
| --- | --- |
| `lock-directory-hands-its-file-over` reads a database's header first, and has two more checks (363dc6bf) | **Narrower in one respect, on purpose, and stricter in two.** It no longer demands that a file of any kind is handed over, and the old version fails at 7d6d279c. That demand was an hour old, is in no frozen promise (53 asks for a close or a sync), and fails at 0c457dc2. Both old checks remain for a database, and still catch 0c457dc2. The new ones, that neither another file nor a stranger's call commits, both fail at 63984ea0. No check has a user other than root who may write, and [one such program now loses commits](bugs/dot-file-locks-lose-commits-after-setuid.md). |

## When `tarn destroy` began to watch for a whole lease always

| Change | Verdict |
| --- | --- |
| `destroy-interrupted-at-every-step` runs its first runs side by side, and does not count `probe/permission` as a step (bf17c5b1) | **As strict.** The old test on 36ff6e0c and the new on eea4a4d9 both interrupt six runs for each endpoint, at the same writes. The probe is one new write, before all others, and counting it would have moved the round with the lost log to before the head is retired. The checks are the same, and the new test fails on ae38934, which has the bug. It takes 70 s of its 240, even on one core of an overloaded machine, where the old one took 118 s. No other case of `destroy` takes over 74 s of its 180. |

## When moved directories got guards

| Change | Verdict |
| --- | --- |
| `busy_parent.py` takes a prefix for the second mount, and closes the old parent at the end (9f16a4b1) | **As strict.** The default is the old mount. The close comes after the scene, is of the parent and not of the moved directory, and lets a case unmount. Its users still fail without their fixes: `busy-parent-leaves-a-lock-behind-for-one-who-enters` and both `takes-a-second-lock` cases on 0c457dc2, and `left-behind-program-cannot-open-its-directory` at 7c05b019. |

## When dropped paths began to share one list

| Change | Verdict |
| --- | --- |
| Four cases came off the list of expected failures (a5b671c7) | **As strict.** Only their docstrings changed. All four fail on 940dda65, and hold at 3f2acc65. |

## When old sizes began to outlast a mount's own commit, and a poller to wait as long as its steward counts

| Change | Verdict |
| --- | --- |
| `own-commit-forgets-an-old-size`, `size-from-before-a-truncation-fails-a-write` (15bb7dea) and `short-pause-of-an-idle-steward-fails-a-write` (ad07b16f) left the list | **Stricter.** Only their docstrings changed. Each fails on a92076ba, and must now hold. |

## When a reader's unlock began to leave a rewrite alone

| Change | Verdict |
| --- | --- |
| `readers-unlock-publishes-half-a-rewrite`, `rival-waiters-overtake-a-late-commit` and `polling-mount-awaits-a-late-commit-for-good` left the list (272ad6b2) | **Stricter.** Only their docstrings changed. Each fails on eea4a4d9, and must now hold. The first went back on the list when [its fix was undone](bugs/unlock-keeps-its-holders-rewrite-back.md), on this reviewer's advice. |

## When every unlock began to commit again, and more calls kept their deadlines

| Change | Verdict |
| --- | --- |
| `unlock-commits-only-a-rewrite-that-it-may-guard` was removed (61ccac7d) | **Rightly removed.** Four of its seven checks demanded that an unlock commit nothing, against the promise that every unlock commits. Of the other three, `unlock-keeps-its-holders-rewrite-back` covers the holder's own exclusive and shared lock on a read-only descriptor, and a parent's lock for its child. |
| `readers-unlock-publishes-half-a-rewrite` went back on the list, and `unlock-keeps-its-holders-rewrite-back` left it (61ccac7d) | **Weaker in the one, stricter in the other**, and both are declared. Only their docstrings changed. The second fails at 0c4e73fe. |
| Seven cases left the list (b4905699, 2649f920, a6065429) | **Stricter.** Only their docstrings changed. Each fails on 3f2acc65, and must now hold. |

## When an exit's writes began to outlast an outage, and old sizes a trim

| Change | Verdict |
| --- | --- |
| `long-outage-drops-an-exiting-programs-writes`, `dot-file-locks-lose-commits-after-setuid` (3bd738d7) and `trimmed-log-forgets-an-old-size` (e0189402) left the list | **Stricter.** Each fails on 3f2acc65, and must now hold. The second's helpers moved to `dot_file_locks.py` word for word, and its `run` is unchanged. |
| `cut-before-a-short-pause-hides-a-poller` left the list (deb20983) | **Stricter.** Only its docstring changed, and it fails on 3f2acc65. It now holds because the mount does not poll so soon, as does `short-pause-hides-no-poller`. |
| `resumed-commit-moves-an-append-whose-reader-stalled` went back on the list, and `two-stalls-lapse-over-a-log-that-nobody-read` and `make-misses-an-edit-behind-a-redated-output` left it (99ba9ff1) | **Looser for the first, and rightly**: its fix was undone, and the known issues say so. **Stricter** for the others, which fail on 3f2acc65. Only docstrings changed. |

## When a cut and a deferred close stopped excusing old pages

| Change | Verdict |
| --- | --- |
| The history checker no longer excuses a mapping or a blind `sendfile` beside a deferred close, and on a mount that is cut off excuses only one that finds nothing (8c1dcc48) | **Stricter.** Every read that is set aside now was set aside before: the terms for pauses and stalls, and the 3 s, are unchanged. The old test moved from a cut to a pause, and fails if another mount's pause is let in. The new one fails if a cut excuses old bytes, or nothing. The move left one gap in the tests, though not in the rule: all 55 still pass if *another* mount's cut, or one long past, excuses an empty read. No test has a deferred close beside such a read. |

## When an export began to pass over a damaged block

| Change | Verdict |
| --- | --- |
| Nine cases of the operator's tools left the list (be330299, cbb5f472, 77cc53c8, d6008c80, b4d7ecf5, 793fab0f, 77871702, 9616c64b, a7751a4a) | **Stricter.** Only their docstrings changed. Each fails on 9335c3d8, and must now hold. |

## When every unreported close began to outlast an outage

| Change | Verdict |
| --- | --- |
| `long-outage-drops-writes-at-an-unseen-exit-or-an-exec` (bbc3d3fd), the forked and the unseen `dot-file-locks-lose-commits-after-setuid` (d0dcda00) and `sigterm-empties-a-file-that-vim-is-saving` (6bf5303e) left the list | **Stricter.** Only their docstrings changed. Each fails on 9335c3d8, and must now hold. |

## When the judge began to allow the commit that SIGTERM makes

| Change | Verdict |
| --- | --- |
| The history checker allows a rewrite's whole `write` without the truncation that followed (cdbf7648) | **As strict, apart from the state that promise 80 requires.** The rewrite must have failed, have overlapped its own daemon's SIGTERM and not have used `O_TRUNC`, and the rest of the file must be a version that it could have met. The recorded `read-only` history goes from 161 violations to none, and every count of checks is unchanged. One allowance is wider than the promise: a history does not time a rewrite's single calls, so that state also passes if the `ftruncate` came just before the signal. No test noticed if `O_TRUNC` or a replaced tail was let in, so the reviewer added one that does. |

## When reads and overwrites began to fix a mount's uncommitted appends

| Change | Verdict |
| --- | --- |
| Four cases of moved appends left the list (131b3dfc, 3c4a323e, 00b7cea0, 1d0045af) | **Stricter.** Only their docstrings changed. Each fails on 9335c3d8, as do the three new cases beside them, and must now hold. |
| `patched-append-is-split` left the list (2f0f4532) | **Stricter.** Only its docstring changed. It fails on 166391eb, and must now hold. |

## When a watcher's time stopped during its own mount's faults

| Change | Verdict |
| --- | --- |
| The history checker gives `tarn watch` 15 s in which its own mount is neither paused nor cut off (fd602cb1) | **As strict, but for what was wrong.** The old limits of 15 and 60 s stand unless the watcher's own mount has lost over 45 of those 60 s. Another mount's faults, a kill or a nuisance add nothing, and the new test pins each limit to a second either side. Two things are a little wider than needed: a partial cut counts as a whole one, and a cut from the store alone counts if it is recorded as a `Stall`. This was read, and not run. |
| `scripts/test.sh` gives the whole set of reproducers longer than 60 minutes on fewer than 32 cores (52efa2cb) | **As strict.** The limit grows as the number of cases that run at once falls, and is unchanged from 32 cores on. Each case keeps its own limit, and one that exceeds it still fails the run. Only a hang of the runner itself is found later: after four hours on 8 cores. |

## When the reproducers began to time calls by the monotonic clock

At f28766e3, `swaps-of-links-outwait-deadline` reported a wait of 52 s in a run of 50 s, and `write-behind-a-later-sendfile-outwaits-deadline` one of 136 s in a run of 41 s. A run is timed by the monotonic clock.

| Change | Verdict |
| --- | --- |
| 37 files call `time.monotonic()` for `time.time()` (24bbeba1) | **As strict.** Nothing else in them changed. Each value meets only another from the same process, or makes a name unique. The cases that compare with a file's time or an HTTP date keep the wall clock. |

**The wall clock did jump**, by about 120 s in all. The reproducers took 1,353 s by it, where their own times account for 1,236 s. In two earlier runs those figures agree within 3 s.

**The second failure was no real wait**: the whole case ended within the 42 s that it allows the write.

**The first was very probably none, but the log cannot prove that.** A jump of 12 s on the usual wait gives its figure, and so would one of 2 s on a real wait to the outage's end. In 12 runs at 5a015242, on a busy
machine, every rename took 40.0 to 40.3 s. A real wait of 50 s would still fail the case, whose limit is 43 s.

## Holes, inode numbers, encryption, unseen callers and `tarn rejoin`

We read every change to a test between a8b8603e and e7c7b8d5, and those of 1fe05daa. We also ran the 31 reproducers that were deleted with unseen callers, under a daemon that may not trace its callers, to see which bugs can still arise.

| Change | Verdict |
| --- | --- |
| `posix/sparse.rs` and `posix/limits.rs` expect holes in whole blocks | **As strict as the new rule.** The offsets are still exact, and the search across pages of fragments still has a hole to find. |
| `tests/promises/relay` bounds a file's bytes for `df`, where it had counted them | **Looser by up to 511 bytes a file**, since no call shows the exact count any more. The upper bound from seeking and the lower from non-zero bytes are independent of the counter that is judged. |
| The tests of earlier builds' messages are gone | **Gone with their rule**, since those builds are refused. The fuzzer's bound is stricter. But nothing now notices a message that changes within one version, so "builds of one version work together" has no test. |
| `scripts/test.sh` leaves the listed reproducers to the long run, and twice as many run at once | **As strict for fixed bugs**, with the same limits. Those few that give no finding on a busy machine will do so more often. |
| `rival_marks_neither_get_lost_nor_depose_the_steward` no longer asks for a mark | **Stricter on the mark, but it no longer has a race**, since the head is marked before the fork begins. The race that is left is between a fork and a first mount. We ran that 12 times on real mounts, and both always succeeded. |
| `a_paused_volume_stays_paused` takes the stored size from the JSON | **As strict**, together with `status-miscounts-bytes`, which checks the values. |
| `damaged-snapshot-name-goes-unnoticed` | **Stricter.** |
| `list_page` in the tests' stores, `route` in the tests of settings, format 9 in `cli.rs`, `Ino(3 << 32 \| 9)` in a golden test, and docstrings | **No assertion changed.** The simulator's store still reads a listing in two steps. |
| Some 80 cases, Rust tests and scenarios have a daemon that may not trace, where it was in a container | **As strict as the new rule.** Their scenes, limits and assertions are unchanged. But no scenario under faults has an unseen *reader* any more, so promise 50 is judged only by reproducers. |
| `unseen-fstat-fails-in-a-moved-directory` was deleted as withdrawn | **Wrong: the bug is still there.** It failed in 6 runs of 6 at a8b8603e and 5 of 7 at dcadb9d5. It is listed again, as `untraced-fstat-fails-in-a-moved-directory`. |
| The other 11 listed cases that were deleted | **Rightly withdrawn.** All held. `unseen-rename-in-a-moved-directory-stalls`, which is a race, held in 9 runs of 9 on an overloaded machine. |
| 19 guards of fixed bugs were deleted | **Four are back.** All 19 held, and most guard code that has gone. But `untraced-renames-leave-a-lock-behind` guards the turning back of calls, which stays. `untraced-root-loses-races`, `untraced-root-moves-busy-directories` and `lapsed-mount-refuses-untraced-root-with-estale` assert what root relies on under any daemon. |
| `one_mount_wins_each_rename_among_other_unseen_callers` and `a_reservation_outlasts_a_change_of_steward` are gone | **Gone with their mechanisms.** |
| `batch-beyond-the-limit-skips-mapped-stores` reaches its code by using up the batches | **As strict**, and it asserts that it got there. |
| A batch under a daemon that cannot see it must exit 125; a mark is tested on a plain mount | **As strict as the new rule.** |
| `rejoin.rs` expects a clean descriptor to work again | **As strict as the new rule.** Its write must arrive, and the dirty one, its reader and the directory must still fail. |
| After a rejoin, the checker and rule 77 judge only an old directory | **As strict as the new rule, by two routes.** A file's descriptor that wrongly worked is now caught only if it confirms something that is then missing, and by `rejoin-resumes-a-descriptor-that-lost-a-commit`. |
| Two listed cases of lost locks became `untraced-callers-wait-for-a-lost-lock` | **The rule was changed, and nothing was fixed.** Both old cases still fail. The new one pins the refusal and the recovery. So under such a daemon, after a rejoin, one user's lost lock still stops every other user's changes. |
| Two listed cases of directories that move out of reach became one, in which root without the right to search cannot mount | **Looser.** A daemon without root can still mount, and both old scenes fail under the shim that stands for it. They are listed again, as `rootless-moved-directory-has-two-holders` and `rootless-locked-directory-cannot-be-opened`. |
| Two guards drop that right through the shim | **As strict.** The shim is enough to reach the faults above. |
| The scenario `powerless` keeps `CAP_DAC_OVERRIDE` | **Looser, as the new rule forces.** No scenario now has a daemon that cannot search. |

## The second copy, and the quota that only a commit frees

Somebody who wrote neither read each change against the old test. Then the cases of stalls and file times, and those elsewhere that speak of a lapse, were run with their logs kept, to see
whether each still reaches its lapse or its suspension. That found more than the reading did: a case that nobody had to touch can have stopped testing anything.

| Change | Verdict |
| --- | --- |
| `close-eio-after-only-reading` was left alone | **Could not fail.** It is about closes on a mount that lapses, and its one pause no longer brings a lapse. The deputy is now killed too, and the lapse is asserted. |
| `rejoin-resumes-a-descriptor-that-lost-a-commit` was left alone | **Broken**, since its commit was no longer lost. It has the same remedy, and its old assertions. |
| `resumed-xattr-overwrites-a-synced-one` was left alone | **Could not fail.** It always took its early return. The second exclusive set must now be refused, the later value must stay, and the mount must carry on. |
| Three `resumed-touch-hides-*` cases and `first-quota-misses-a-stalled-mounts-files` were left alone | **Looser than the new rule.** They passed on a lapse, which one pause may no longer cause. They now fail on one. |
| `stall-in-a-close-moves-no-record`: a contested close must succeed | **As strict as the new rule, but a scene was lost.** A cut still voids such a commit. `cut-in-a-close-moves-no-record` has the old assertions, for a member and for the steward. |
| Eight cases of late moves, swaps and removals became `stalled-change-is-never-late` | **Stricter.** The fault is the same, and no lapse is allowed. The parts that were dropped aimed at the list of lookups, which has gone. A walk through a lost change takes its key, and so lapses its maker. |
| Three cases of a change of steward became one, and two of a second stall another | **As strict.** The faults are the same, and what was a precondition is now judged. |
| Five cases of double faults became `two-stalls-lapse-without-conflict` | **As strict as the new rule, which is looser.** Where a mount carried on, it must now lapse loudly and confirm nothing. `two-stalls-lapse-over-a-reused-name`, which was listed, is among them: **it was not fixed, but is now allowed**. So is a lapse of both mounts where each carries the other's change, even if the maker is back first, which passed before. |
| The same case allows a lapse of the maker that is back last | **Right.** We saw it fail: the lapsed deputy's next calls had really used the lost keys. |
| `late-removal-takes-a-rejected-mounts-open`, `close-eio-for-a-change-that-was-only-carried`, `unsaved-lock-meets-a-passing-lock`, and four cases of times | **As strict as the new rule.** |
| `backlog-slows-a-redo`, `create-behind-a-swap-outwaits-deadline` | **As strict.** The cut comes earlier, so that a call is still caught by it. The bounds are the same. |
| The promise check excuses a lapse if the steward and another mount are struck together | **Looser than the rule.** It also excused a pause beside a steward that leaves in good order, which loses nothing. That is judged again. The rest follows promises 66 and 69. |
| The promise check lets a lock wait for any stall that is near | **As strict as promise 54 for the holder, and looser for a bystander**, whose stall it cannot tell from the holder's. `lock-outlasts-a-stall-but-not-a-death` pins both bounds. |
| Its other rules, and the checker's | **Stricter.** A returned change binds through a pause, and one short fault excuses no lapse. The checker's sabotage of `tarn batch` no longer applied, and does again. |
| The simulator's judges record a change where it is made | **As strict.** An fsync no longer answers for a call that had not returned, which is the new rule. Locks lost their excuse. Three judges are new. |
| About 35 tests of the redo became `copies.rs` and `double_faults.rs` | **Gone with their mechanism.** No test cut off a burst behind a closed port, and [that lapsed its mount](bugs/rejected-burst-lapses-without-conflict.md). |
| `a_revived_mount_acknowledges_nothing_through_its_old_files` has faults of 36 s for 6 | **A changed timing, which the rule forces:** 6 s no longer lapses. A revival after a lost change is left to `rejoin.rs`. |
| Four more scenes of the simulator have other evidence, or wait before they are judged | **As strict.** No judge is skipped. |
| Three tests on real mounts, in `stalls.rs`, `rejoin.rs` and `status.rs` | **As strict as the new rule.** The first is stricter, since it no longer tries 20 times. |
| Four cases of room that a truncation frees became `only-a-commit-frees-room`, and five of full volumes became one | **As strict as the new rule.** Every kind of call is kept, and both sides are asserted. |
| `rewrite-finds-its-room-taken` lets a rival have the room after a shell's `>` | **Looser, as the rule is**, and as on a disk. Exactly one of the two must get it. |
| `quota-follows-a-model` no longer syncs a truncation before a stall, and `promised-room-cannot-be-freed` lost its truncation | **Changed workloads, which the rule forces.** `stalled-rewrites-take-a-volume-over-its-quota` keeps the first scene. The second is now an exception to promise 101. |
| The bounds in two cases of evaded quotas, and in `quotas.rs` | **Stricter.** |
| In `long-stalls`, a pause of the steward with others became an ordinary pause, after 4 of 12 mounts had lapsed | **Looser, and by more than the rule.** The lapses are those of a maker and its keeper, which the rule allows, but a pause of all mounts cost only time before. And a pause excuses every later error of its victims, so each stall that was dealt after it went unjudged. It now excuses only a mount that failed at that pause. |
| In `long-pauses`, a mount that was not writing may lapse after a long pause of several | **Looser, as promise 69 now is.** It may have carried a lost change. Alone, it is still judged. |
| `redone-commit-fails-no-healthy-writer`: the stalled close must succeed | **As strict as the new rule, but a scene was lost**, in which the commit runs again. `cut-in-a-close-moves-no-record` has that too. |
## The write token, and commits that no close follows

We compared the code of every reproducer with a8b8603e's, and read the changes to the Rust tests, the simulator, the checker and the promise check. Each change that concerns file data had been declared.

| Change | Verdict |
| --- | --- |
| The 16 cases that need a caller's call to be inspected, `io-uring-direct-close-is-overtaken` and `exit-frees-a-lock-before-unattributed-changes` | **Their code is unchanged, and all hold.** |
| `late-commit-behind-a-write-is-overtaken` was taken off the list | **Its bug is still there, for dirty pages.** The case's stores are now committed before the long write begins. The same scene with dirty pages fails, and is listed as `unmapping-amid-a-write-commits-late`. |
| `mapping-shows-refused-writes` gets its conflict from a stall | **It no longer reached its moment.** The stall took the page away, and filling it found the conflict. The other mount now commits only after that fill. Both versions still hold without the alert to a loss, since that commit drops the page too. So this case no longer guards that alert. |
| Four more cases of lost stores get theirs from a stall | **As strict.** Each asserts that there was a conflict. |
| Seven cases of moved appends became `writes-and-appends-land-in-call-order`, and eight more became three | **Stricter.** Every scene is kept, with exact bytes and no errors suppressed. |
| `scattered-stores-keep-both-sides` | **As strict as the new rule.** The old seeds are exact. The six new ones let a byte be either side's only where both have changed it. |
| `rewrite-count-wraps`, `rewrite-drops-untraced-append`, `stores-in-an-outage-keep-other-bytes`, `killed-write-puts-back-bytes-between-stores`, `scattered-changes-over-deleted-fragments-stall-a-mount`, `posix/turns.rs`, `posix/shared_files.rs`, the simulator's `commits.rs` | **As strict as the new rule.** One exact answer each, and the same limits. |
| `two-stalls-fail-a-write-beside-appends` requires the failure that it used to report | **The rule was changed, and nothing was fixed.** |
| `untraced-rewrites-fail-each-other` allows one `EINTR` | **Looser.** It is for an untraced rewrite that was over a second slow, whose requests are those of an append that would otherwise be lost. A refusal is the lesser harm, and it is among the known issues. |
| Three cases in which a mode that grants access now commits | **Looser, as `attributes-overtake-an-unfinished-rewrite` forces.** The assertions about privileges are unchanged. Promise 23 did not say so, and now does. |
| Two scenes of `posix/limits.rs` are gone | **Gone with their refusals.** Reproducers check the bytes of those calls. |
| Five cases of late commits leave their pages dirty, or free the uploads sooner | **As strict as the new rule**, with the same waits. Three others that were listed now hold because their stores are committed before the fault comes, which is the fix. |
| The two cases of exits | **As strict as the new rule**, and one has a further control. |
| The simulator's reference | **Stricter on bytes**, since it is now a local disk's, and no read is excused as unsettled. It lets a write that has lost its token cover a later hole, which only `changes-that-lost-their-token-are-checked` forbids. |
| Its judge of tokens excuses a write that waited for 6.4 s | **Slightly looser than the rule**, which also needs the steward to have been silent. Such a write's bytes are still judged. |
| The checker lets contested rewrites interleave | **As strict as the new rule.** They must overlap, meet at the ends of calls, and have taken a second if they used `O_TRUNC`. |
| `redone-commit-fails-no-healthy-writer` expects a stalled append beneath the later write | **Stricter.** That is the order of the calls, and the stalled close must now succeed too. |
| `hostile/bytes.rs` expects two seeks to go by whole blocks | **As strict as the new rule.** Both answers are still exact. Its holes of one byte no longer show, but every byte is still read. |
| The promise check excuses half a rewrite | **Looser than the rule in two ways, and narrowed.** After a slow rewrite it accepted any answer, even an absent file or another's bytes. And any rival excused an early commit, though no second had passed. |
| `outage-fails-a-truncation-that-it-has-made` failed, and the code was changed to fit it | **The test's rule had changed, and [the change gave a lock two holders](bugs/long-cut-gives-a-lock-two-holders.md).** It is undone. The reviewer restated the case: with its keeper away too a call may give `EIO` and take effect, and with another mount away it has the old assertion. |

## Twins in a scratch file

| Change | Verdict |
| --- | --- |
| `large-mapping-overwrites-other-mounts-bytes` and `huge-mapping-overwrites-other-mounts-bytes` no longer allow `msync` to fail | **Stricter.** |
| The unit test of a hashed page is now one of a twin that cannot be read | **Its mechanism has gone.** Not compared line by line. |
| `outage-loses-revoked-stores` is unchanged | **Its excuse now covers another cause**, staging without the token. That is the open case `outage-refuses-stores-beside-a-commit`. |
| Beside rewrites, the checker's `fcntl` counter unlocks before its close | **It fits the new rule and no judge is looser, but the load is narrower.** It avoids what failed `races`, `one-way-cuts` and `watched-crowds`, which a8b8603e does not do and which is open as `closing-a-lock-file-publishes-half-a-rewrite`. So their passing says nothing of that. The other loads still end the lock by a close. Undo it if that case is mended. |

## The promise check after the second copy

These were judged from their descriptions, and the first from its diff too.

| Change | Verdict |
| --- | --- |
| `aside/small.py` gives its old descriptor a write that the lapse loses | **As strict as the new rule**, by which a descriptor that has lost nothing works again. |
| A lapse needs a burst or two faults, and a returned change binds through one kill | **Stricter**, but for a mount that writes only its own files, which may now lapse after a cut in a burst, as the documents say. |

## When a crashed session's volume was measured later

| Change | Verdict |
| --- | --- |
| `a_volume_whose_sessions_are_brief_and_end_in_a_crash_stays_small` measured the store after the crash and the pause, not before them (a0ce6e50). It had failed with 12 files' worth against a bound of 11. | **Looser, and it hid a fault. Restored.** A later measurement can miss a peak, and the test's reason, that the deletions had been sent, held by 2 ms. The steward began to delete inherited garbage as writes began, but lists the pins first. So the session's first change returned at 342.505 s, the deletions left at 342.575 s, and it was killed at 342.577 s. A slightly briefer session would have added a file and deleted nothing. After a crash, writes now wait for the deletion of inherited packs, for 0.5 s at most, and the old test passes. |

## The last losses and wrong answers, and the tagged format

We compared every reproducer's code with that of 58f9eee7, and read the changes to the simulator, the checker and the tests on real mounts. No rule was taken out to see a test fail.

| Change | Verdict |
| --- | --- |
| `outage-loses-revoked-stores`, `two-stalls-lapse-without-conflict`, the fsync in `double_faults.rs`, and three simulations that no longer expect a panic | **Stricter.** The old lapses are still asserted, in a new variant each. |
| `neglect.rs`, and the checker's `fcntl` counter | **Stricter.** Both are back as they were before they were eased. |
| `read-only-mount-misses-a-lone-writers-change`, and two tests in `polling.rs` | **As strict as the new rule**, by which a reader waits where it was wrong. Other files must still be prompt. |
| The judge of progress times such a reader's call from its next join | **Slightly looser than the rule.** With no join the call is not judged, so this judge would miss a wait of over 40 s. It also takes the mount's word for why it waits. |
| `a_mount_that_carried_a_void_batch_lapses` opens a file first | **As strict as the new rule.** |
| `destroy-interrupted-at-every-step` | **Stricter on what is left, and looser on the address**, as the new refusal forces. |
| `untraced-direct-close-is-overtaken` | **Stricter on bytes and crashes, and looser on the count.** Its old program now fails: a loss became a refusal. |
| `whole_writes.rs` and `killed-write-takes-only-itself` reach the pages by clearing `O_DIRECT` | **As strict.** The second keeps its old calls as a variant. |
| `synchronous-write-outwaits-deadline`, `stat-beside-slow-sync-write`, `mapping-undoes-sync-write`, `writers-share-mapped-pages` and `extending-zeroes-mapped-append` were left alone | **Narrower.** Their handles had become direct, so they no longer guarded the path through the pages, which untraced callers still take. All five take it again, and hold. |
| The bodies of `spoilt-buffer-takes-a-write-back` and `switched-append-shows-the-wrong-record` moved to helpers | **Each bug was narrowed, not ended**, and has a listed twin. |
| The fuzzers of heads and peers, `cli.rs` and `status.rs` | **As strict**, in the new encoding. |
| The golden heads, and the fuzzer of messages | **As strict as the new rule**, judged from their descriptions. |
| `upgrade.py` expects the earlier build to refuse a converted volume | **The rule was changed:** there is no way back. The bytes are still checked. |
| The closing survey excuses a read-only mount that needs a dead writer's change | **As strict as the new rule, which is looser:** such a mount now refuses until a writer or `tarn gc` comes. Its answers are still judged. |
| The test of a common freeze counts two stewards | **As strict.** The second is that of its new audit. |
| The mirror's judge lets a walk find the old name of a rename that has not returned | **Right**, since the calls overlap. |
| It lets a size lie between two that are both fresh | **Looser than a disk**, since the file never had that size. It must be exact once only one is fresh. |
| It excuses a call that overtakes a FORGET | **An open bug**, which an ignored test shows. It is not in `expected-failures.txt`. |

## The split of `fuse`, the model, and `tarn run`

We compared the body of every Rust test with that of 58f9eee7, by name, and read each change to a test or a judge from 70b48efc to e9f19cff. No rule was taken out to see a test fail.

| Change | Verdict |
| --- | --- |
| Twelve unit tests that moved in the split, and one of bursts | **As strict.** Only their setting up and the names of their calls changed. |
| The model salvages a carried batch, where it lapsed its carrier | **As strict as the new rule.** No promise, bound or milestone changed. One scenario is new, and each of the two new rules must have a counterexample. |
| Five of the checker's sabotages, and one of the simulator's | **The same bugs, on moved lines.** Every patch applies at e9f19cff, but we ran none. Nothing in CI notices when one stops applying, as two had. |
| Seven cases, with `whole_writes.rs`, no longer reach the pages by clearing `O_DIRECT` | **As strict.** Six have the code of 58f9eee7 again, and `killed-write-takes-only-itself` keeps both paths. |
| `untraced-switched-append-shows-the-wrong-record` is gone | **Right, and no fix.** A fix was undone, so its twin fails for every caller, and is listed again. |
| `untraced-direct-close-loses-an-unbuffered-write`, and a run's tests of a death and of a pipeline's newline | **Stricter.** |
| `spoilt_buffers.py`, `outage_stores.py`, fixtures with a batch, and the checker's series and recorder | **As strict.** |
| `spoilt-zeros-take-a-write-back` and `outage-refuses-stores-beside-a-commit` hold | **Each bug was narrowed, not ended**, and has a listed twin. |
| In `outsiders.rs` and `rarer-ways-out-of-a-run`, a member now appends or closes where it only wrote. This had not been declared. | **The tests were wrong.** A write that is never committed never reaches another mount. We ran the old calls: nothing leaks on either mount, and both arrive on the member's own. |
| `run/descriptors.rs` uses a pipe and a FIFO for two files, and a limit on size for `/dev/full` | **As strict as the new rule**, which refuses an extra writable file. That refusal is asserted. |
| Two tests of refused Unix sockets no longer use streams, and a first `listen` comes before the hold | **As strict as the new rule.** New tests require that each of those is held. |
| `descriptor-in-a-datagram-is-not-held` lets the sender be refused | **As strict.** It always allowed a refusal, and a test of the gate pins this one. |
| The checker's observer listens until a run's program has finished | **The test was wrong:** it hung up on runs that were still telling. |
| The same change gave a killed program 10 s to go, and a last message 10 s to arrive, for 5. This had not been declared. | **Looser, and not needed. Restored.** |
| A run's length is no longer counted among the checker's waits | **As strict.** Those figures are only reported. A run that hangs is still a violation. |
| Promises 54, 141, 142 and 147 gained exceptions | **Looser promises.** They name open bugs and documented limits. |
| `mypy` skips a crate's tests | **Right.** It was never meant for tests. |

## From b8319bb8: history, deaths, upgrades and tables

A reader who wrote none of them read the changes to existing tests, judges and promises, and ran both builds where a scene had changed.

### What fell short

| Change | Finding | What we did |
| --- | --- | --- |
| Promise 14 excepted a daemon that is refused `perf_event_open` | **A regression.** Under a seccomp filter 7 of 120 killed writes were torn, and none at b8319bb8. | Such a daemon [has the old rule again](bugs/spoilt-buffer-takes-a-write-back.md), and the exception is gone. Its old bug is listed again too. |
| The fast log read its anchor beside the PUT | **A weakening**, though no test changed. The fencing of a sealed writer rested on clocks, and the manual had gained an exception. | [Undone](fast-log.md#taking-the-anchor-off-a-commits-path). The test of that overlap became one that it would fail. |
| Tests that rely on deletion have `--keep off` | Right, but **incomplete**. `listing-answered-200-with-an-error` and `snapshot-mount-unprotected-after-short-outage` had it on a volume that they never use, so a history kept what they watch for. `read-only-open-file-reclaimed-at-unmount`, the POSIX suite, the siege, a test of stalls, those of succession, and the promises' `record`, `family` and `full` lacked it. | They have it. Forks still keep a day, so a fork's own cleanup is tested less than it was. |
| The checker's list for small machines | It lacked `history` and `tables`. | Added. |

### What stands

| Change | Why |
| --- | --- |
| A write waits 31.6 s for a token, and `blind-write-replaces-appends-after-a-truncation` now has the store down | The old script's cut lasted as long as the write, so it had become a longer fault. With cuts of 10, 20 and 27 s both builds saved the write, and with 35 s both failed the close. `cut-outlasts-a-writes-wait-for-its-token` keeps the old fault. |
| Previews are gone, with three sabotages, and a lookup's time is not judged | GETATTR, the bulk `stat` and the tables each take the lease on a directory's names. But the simulator now does that for itself, so it cannot see the adapter forget. `directory-keeps-its-old-time` checks five kinds of real mount, and holds. Only `AT_STATX_DONT_SYNC`, which promise 2 excepts, can show a lookup's time. |
| Three cases show their reader closed ports | It would now wait for paused writers, which is stricter. They still poll, and assert what they did. |
| A steward falls idle before it is cut off for 5 s | The rule changed: a busy one is replaced, and the changelog says so. |
| A power loss for a kill, a second scene for the slow sealer, a writer marked as harmed, a last second of sleep | Each keeps a scene or its evidence in reach. That writer is really muted, and its calls must still succeed. |
| Promises 11 and 54, the judge of tokens, the kernel model's excuse, exit statuses | Stricter, or as exact. |
| Promise 35 speaks of the live tree | History changes that rule, and 174 bounds the rest. |
| Promise 141 refers to the run's limits | Closing a socket is now held. `shutdown` is newly admitted, and was not held before. |
| The checker excuses the next failure on a path after a replaced daemon's | Only in the new scenarios. It is wider than promise 159, since that call need not be an fsync. |

### What came later

| Change | Judgement |
| --- | --- |
| Threads that queue for one of the kernel's locks are a burst | **Too wide.** With a keeper 5 ms away, one thread that changed a directory every 20 ms had the exception of promise 129. The second copy's design allows that only within 2 ms of the mount's last change, which is now required too. |
| There are 1,024 seats, so `retries-keep-128-lost-mounts-listed` no longer fills them | **It had lost its scene.** The simulator now fills every seat, and allows one try where the case allows two. |
| A lookup's count of a directory's links is not judged | Loosened after a failure, but sound for the same reason as its time. A removed directory's is still judged, and `directory-keeps-its-old-time` now checks counts too, though not under load. |
| A directory's time is judged as of the `stat`'s beginning | That is what promise 2 says. |
| The seal of an id that a sleeping mount has given up is no fault | Sound: such a mount has nothing open, and the other judges still require its changes. But the judge takes the mount's own word, so it would miss one that gave up too readily. |
| A rewrite without `O_TRUNC` may be split by its process's `fcntl` unlock | The judge was wrong, by promise 53. Two tests pin how narrow the excuse is. |
| A point may lose orphans | No path leads to one. |
| The rig aborts a mount whose daemon and sentinel it has killed | Promise 79 has always excepted that. |
| Promises 10 and 121, the line for history in `tarn status`, the specimens | Stricter, or as exact. |
| Promise 156 has no judge | Honest: the old test only printed the time. |

## A judge that demanded more than was promised

`contested-files-outlast-faults` failed when a conflict discarded a write, its program was given `EIO`, and its later append through a new descriptor was saved. That is the documented rule, and was at a8b8603e:
a loss stops only the descriptors that made the lost writes. The judge demanded order across all of a program's descriptors. It still does, unless that program was given `EIO`, and then demands it for each descriptor.
So it is looser in that one case. Its load, faults and seed are unchanged.

Somebody else has read that change, and accepts it: every confirmed call is still required. So with the split of the model's small scenarios into two tests, which between them check each as before.

## Three more corrections of judges

A reviewer who did not write them read and accepted these. The checker's watcher lists its directory when `tarn watch` says `rescan`, as the manual tells users to.
The promise check allows SIGTERM's commit to fall just before a `fallocate` that ended after the signal. The simulator times a read-only mount's call from the end of its last wait for silent writers, and not its first.

## Changes since d99948a6

A reader who wrote none of these read each diff, and ran nothing. All are justified, but the first four are looser than what they replace.

| Change | Judgement |
| --- | --- |
| The simulator excuses a read-only mount's call that begins during its wait for silent writers | Sound: a call that began just before had that excuse. Only a mount with no steward gets it. But if the wait never ends, this judge bounds neither call. **Seed 941001181 was read and not replayed**, and no test pins the excuse. |
| It counts a seal that comes before its mount has joined | Sound: it is the old excuse with two events exchanged, for the same writer's id. Seed 941003374 was not replayed either. |
| Promise 23 excepts `sync` and `syncfs` | **Weaker.** Any program's `sync` can now publish half of another's rewrite. A disk does the same, and the call could not otherwise save what has been written. |
| `killed_writes.py` discounts the `n`s that a case stores itself | The two older cases store none, and are as strict. The new one could overlook two bytes of a killed write. |
| The checker's rests end within a second of the order to stop | The test was wrong: among 256 mounts, a rest could outlast the 120 s that mean a hang. Rests during the load draw the same numbers and last as long, and a call that hangs is still found. |
| The checker has `--rest-ms`, and its survey skips `ballast` | No scenario uses either. A run that does has a lighter load, and must check those files in another way. |
| Four lists of copies in the tests of pacing | They follow the tuning, and are as exact. A new test covers the climb to four copies, which the first list had shown. |
| The promise check no longer excuses a `fallocate` after SIGTERM | Stricter. |
| Its self-test doctors a stale `..` twice, after a synced move and after another | As strict: each must be filed under its own promise. `last-calls` and `self-test` gain scenes of `syncfs`, so their old seeds play other faults. |
| The self-test kills its quiet mount six times, and not three | It only gives a doctor a place to work. No rule of the judge changed. |
| The promises' exceptions follow the manual | Most are narrowed or gone. **Those of 1, 13, 47 and 65 name faults that they had not named**, though the manual had. The lost direct read and the stall among hundreds of mounts are still open bugs. |
| `killed-container-never-ends` keeps no outsider in its namespace | Stricter: it had held without its fix. |
| `call-outwaits-deadline-while-no-heir-starts`, `syncfs-saves-nothing` and `spoilt-memory-takes-a-write-back-without-breakpoints` must hold | Stricter, with the same scripts. The last two bugs are narrowed and not gone, and each has a new listed case. The rig's filter refuses what it did, unless a case asks for more. |
| `id-mapped-mount-is-refused` mounts with `--id-mapped` | It tests that option. **A default mount still refuses an id map**, which is what was first reported. |
| The head's specimen, and the test of a field that would be dropped | Level 1 is unreleased, and no released specimen changed. The test needs CBOR's second byte for 24 fields, and demands the same error. |
| Hints name `fuseblk.tarn`, and paths have the device's major number | As exact. |
| `tarn-bench forks starts` gathers its failures | It prints its figures first, and then still fails. |
| The fixtures of `posix/access.rs`, `life_cycle/forks.rs`, `volume/forks.rs` and the checker's forks | No assertion changed. |

Three older changes to the checker were read again, and stand.

- **A rewrite may be split by its process's `fcntl` close.** Promise 53 requires that commit, and `O_TRUNC` gets no excuse. It is a little wide, since the rewrite need only overlap the whole locked update, and not its close.
- **A point may lose orphans.** Its counts of files, bytes and directories must still be equal, and a summary that cannot be parsed fails.
- **The rig aborts a mount whose daemon and sentinel it has killed.** Promise 79 excepts that. But every final kill of a mount with `--restart` is of this kind, so only other mounts test that a killed daemon ends unaided.

## Changes since f13bc70f

A reader who wrote none of these read each diff up to bbb6344f, and compared the syntax trees of the 140 reported cases with their copies. Only the cases that say so were run, on daafcdc7.
**The first two were not as strict as what they replaced, and have their scenes back.** The first is now expected to fail. The next three are justified, but leave a gap.

| Change | Judgement |
| --- | --- |
| `prompt-status-blocks-git-add` turns on the hook and the untracked cache itself | **Weaker, and the old test was right.** Its scene was a run's defaults, and the manual now warns against these settings. Run in the old scene, and counting the directories visited, git lists all 200 while it holds `index.lock`. The lost save was the worse bug, but this one is back. |
| `syncfs-succeeds-although-writes-were-lost` leaves its last descriptor open | **Weaker.** The mount now stays lapsed, so the case never reaches its rejoin. The original was run with a `tarn rejoin` before its last judgement, and holds. |
| `run-is-like-the-host` waits after each signal to the group | A new test, whose workload was eased after it had lost a signal. That is a bug, which `two-quick-signals-to-a-run-are-miscounted` now keeps on the list. Its Unix sockets are no longer drained before a close, which is stricter. |
| `a_stream_to_the_outside_is_held_and_carries_no_descriptor` demands `EPERM` | Stricter: it had asserted the silent drop. But it needs Linux 6.16, and no longer shows that a descriptor which does get sent is dropped. |
| The checker and the promise check run `tarn rejoin` when the log asks, and excuse a lost change only across it. The test of that judge follows. | Stricter about losses, with the same faults. But both take the mount's word, so they would miss one that asks without need. Promise 76 says "by itself", with no condition. |
| `slow-failing-source-hides-the-machines-role` gives way to `failing-source-takes-the-machines-role` | The old test demanded a fallback that was a hole. The new one has the same two faults, forbids the fallback, and still requires the role when no other source is named. |
| `rejoined-program-writes-under-a-lost-lock`, `rejoin-after-a-long-stall-writes-under-a-lost-lock`, the simulator's `a_barrier_outlasts_an_outage…`, and the lost rename and lost lock of `rejoin.rs` | Stricter, with the same faults. They first demand that the mount stays lapsed or says why, and then all that they did. |
| `rejoin-kills-a-logging-server` | It asserted the replaced rule. One server moves to a second mount with the same pause, and every old assertion stays. It was run, and holds. |
| `rejoined-program-reads-under-a-lost-lock`, `lmdb-holder-stalls`, `slow-inspections-stop-other-users`, two cases of untraced callers, and two tests in `deferred_closes` run `tarn rejoin` | As strict. Without it they would not reach the state that they test. |
| The simulator's judge of lapses forbids a rejoin after a lost change | Stricter. But its random plans never ask for a rejoin, so they no longer go on after a loss. |
| Its chronicle records a change that is taken back as a removal | Sound: only the name that the failing call has made. |
| `histories.py` and `handed-over-writes-are-as-durable-as-their-close` | They asserted that another mount's `fsync` or rename commits nothing. They now demand that commit, as exactly. |
| `umount-cannot-reread-the-head` and `stranded-chunk-stays-in-the-fast-log` kill the writer's mount | As strict: an unmount now strands nothing. The damaged reads are the same, and each still asserts that a chunk was stranded. Both were run, and hold. |
| The first test of `run/git.rs` | It asserted the withdrawn settings, and now demands that there are none. |
| `a_file_with_too_many_extents…` | It had required dead chunks to pass for live. It is now exact, at a bound of 1,024. `upkeep/purge.rs` crosses the real bound. |
| The bound on the record of losses | Stricter: no intact file may be taken for lost. But only the heir's outline is now shown to be bounded. |
| `a_process_that_outsleeps_a_detaching…` deletes through `Upkeep` | The guard has moved there from the store. The stale head and the assertions are the same. |
| The sabotages `4-fenced`, `fork-mounted` and `run-streams` | Each removes the same rule. All sabotages still apply, but none was built. |
| The env-file's complaint, the refused times, the specimens of messages | As exact, or stricter. No released specimen changed. |
| The tests of hints, thinning, lost pages, the steward, and the simulator's history | They follow new signatures. No assertion changed. |
| `a_rollback_refuses_while_an_unfinished_purge…`, now `a_rollback_first_finishes_a_purge…` | It follows a rule that was never released, and demands that the undo survives. |
| Fifteen new cases run only in `test-long.sh` | No older case has left `test.sh`. |
| The other 139 reported cases | 118 have the same syntax tree but for docstrings, and 21 differ only by lint. |

The model of `like-ext4` then failed, since a truncating open now commits earlier writes first. It now demands that commit. Another reader found it as strict: its seeds and calls are the same, and it still refuses half a rewrite.
## The changes since cc36330a

These were judged by reading alone.

| Test | Verdict |
| --- | --- |
| `sleep-lets-a-rename-publish-an-emptied-file` | **As strict about the file:** its mount need no longer sleep and its control is gone, but it idles for longer than a twin that must, so the old code would still fail. |
| `git-am-with-the-hook-overwrites-a-confirmed-save` | **Looser, though no lost save passes:** it accepts a git that is refused with a reason and has changed nothing, and then no save races with git. |
| `promised-room-cannot-be-freed` | **Stricter:** two truncations must free the room too. |
| `read-into-another-mounts-mapping-outlasts-every-drop`, `lost_extensions.py` | **As strict:** they gained only a parameter and functions for new cases. |
| `expected-failures.txt`, `undone-by-upgrades.txt` | **Stricter:** eleven and three more cases must hold, and every added entry is a new case. |
| `long-cases.txt` | **As strict:** every added entry is a new case. |
| The promise check's judge of locks | **Stricter:** a stall excuses a wait only if its mount was using that lock. |
| The promise check's report | **As strict:** only its titles changed. |
| The checker's `timeline.rs` | **Stricter:** after a replacement, only an fsync may report an earlier loss. |
| The simulator's `progress.rs` and `arrears.rs` | **Stricter, but for one corner:** a plain kill, a rewrite and a writer's return now end an excuse, while a failed fsync no longer ends the wait for a vanished writer. |
| The same, beside the manual | **Still wider:** `EIO` after 30 s passes though the writer has been back, or plainly dead, for up to 15 s, and a scripted `Harmed` never ends. |
| The simulator's `striking.rs` and `history.rs` | **As strict:** the faults, times and draws are the same, and each fault's end is recorded. |
| `an_isolated_steward_does_not_blame_a_mount_that_has_just_joined_again` | **Stricter:** it was expected to fail, and must now pass with the same seeds. |
| The tests of the estate and of the progress judge, and the simulator's of dormancy, freezes, history and the fast log | **Stricter:** tests were added, and the old ones assert the same. |
| The steward's rig and the specimens of messages | **As strict:** their new fields are zero or absent. |

## The changes since 8ceece68

A reader who had written none of them judged these, by reading alone.

| Test | Verdict |
| --- | --- |
| The simulator's `Fact::Sealing` | **As strict.** Only empty objects from slot 2^63 on are left out, and none existed before. Every real seal still reaches both judges. Counting a warning would have widened the sharing judge's excuses. |
| The long test of millions of fragments | **As strict.** It asserted an `EFBIG` that had been cured. It now demands success and checks every byte on a cold mount, with the same file and final check. |
| The testbed's `outside.rs` | **As strict.** Only the clearing up changed, and its failure is no longer ignored. It now empties the whole bucket. |
| `scripts/test-stores.sh` | **Two tests fewer on other stores.** Both call `set_store`, which only `tarn store` has, and both still run there. |
| `lmdb-on-a-read-only-mount-mixes-in-a-later-writer` | **Same assertions, other scene.** Its reader has read-only keys, since the writer is now refused otherwise. A new case demands that refusal. No case has `SIGBUS` after a sign has expired. |
| `lmdb-reader-on-a-read-only-mount-dies-between-transactions` | **As strict.** It gained only a parameter. |
| The other cases that left `expected-failures.txt` | **Stricter.** At most their descriptions changed. |
| Three of those that went to `long-cases.txt` | **Stricter in the long run, and outside CI as before.** Only the sleeper's loss has a quick test, in the simulator. |
| `golden.txt` and the specimens | **As strict.** Every line of f13bc70f is unchanged. The two changed lines are of the unreleased register. |
| The simulator's `fast_log.rs` and `dormancy.rs`, upkeep's `purge.rs`, `fast_logs.py` | **As strict.** They gained tests, a shared function or an argument. |
| `lost_extensions.py` and its two cases, judged by a second reader | **Weaker as first changed**, when [a refusal was withdrawn](bugs/refused-stat-has-a-saved-file-started-afresh.md). As that reader asked, the size by name is checked again before the loss and after its report, and each case has a twin with every old assertion, which is expected to fail. |
| `table-shows-a-server-its-file-without-its-writes` | **The same assertions, but expected to fail again**, by that withdrawal. |

## The changes since 169b1bbc

Each was judged by somebody who had not written it.

| Test | Verdict |
| --- | --- |
| `a_daemon_can_be_killed_while_it_waits_for_a_call_of_its_own` | **As strict.** Its daemon may not open by number, and so waits in the same lookup as before. No test kills one that waits in a call by number. |
| `purge-misses-what-a-deleted-snapshot-wrote-late` | **As strict.** Its hook stops the command once, where a spare PUT could stop it again for good. |
| `swamped.rs`, whose text is unchanged | **As strict, with another fault.** [The local store answers 500](bugs/local-store-hangs-up-for-want-of-a-timer.md) where it hung up. |
| `lost_extensions.py`, read again | **Weaker in CI than at 8ceece68.** The size by name after a loss is checked only by cases that are expected to fail. |

## The changes since b7901267

| Test | Change |
| --- | --- |
| `a_child_gets_the_keyboard_though_the_command_ignores_the_signal_that_asks_for_it` | The line and the prompt must still come in order, but the echo of the typed word may now come between them. It leaves by another stream, and came late in about one crowded run of twelve. |
| `another-user-fails-a-run` | It ignores the top bit when it reads the tag from `/proc`, since a keeper now carries the tag with that set. The assertions are the same. |
## For the setting `read-only-keys`

| Test | Change |
| --- | --- |
| The cases and tests whose mounts cannot write to the store and may lack a steward, `posix/read_only_mounts.rs`, the checker's scenarios with such mounts, and three scripts in `tests/promises` | **The same assertions.** Their volumes turn [the setting](first-save.md) on, which every volume used to be like. |
| The simulator's random plans | Those with no read-only mount now have it off, as a new volume does. Scripted plans keep it on. |
| The checker's judges of runs and of saved changes | With `--rejoin`, a 40 s pause must end a run only if a close of any run on its mount is lost, and a later fsync does not answer for the closes of a run that a stall has ended with 125. [That is the new promise](runs-and-lapses.md). Without the flag they are as strict as before. |
| The simulator's clients | Their calls are now those of a program in no run, as on a real mount, and no longer the mount's own. No judge has changed. |

## For the shared census

`the_first_sweep_of_a_crowded_machine_is_put_off` is **deleted** with that delay. It kept each new mount from reading every process, which [one census](one-census.md) now does for all. `every-daemon-reads-every-process` counts the reads.
## For direct reads into a mapping

| Test | Change |
| --- | --- |
| `unseen-read-into-mapping-lost`, which was expected to fail | It accepts `EIO` from the `fsync` in place of the bytes, since [the fix](bugs/unseen-read-into-mapping-lost.md#the-refusal) is a refusal. It has ten more scenes. |

## For the size of lost writes

| Test | Change |
| --- | --- |
| `restart-ends-a-sendfile-after-a-lookup-as-if-complete`, which was expected to fail | Stricter. It also lists and opens the file, and checks what a later program sees. |

## For a long pause beside dirty pages

| Test | Change |
| --- | --- |
| `many-stores-of-a-long-paused-mount-hide-a-write`, which was expected to fail | It accepts `SIGBUS` in place of the new byte, since the daemon is killed. So its mapping is in a process of its own. The pages and the byte are the same, and the pause lasts until the close. |

## For quiet volumes

The specimen of `Renewed`, and its line in `golden.txt`, gained a field. That line was already of the unreleased level.
## For Azure

| Test | Change |
| --- | --- |
| `wrong_keys` and `an_unreachable_store`, in `cli.rs` | The hint that each expects now also says what to check for `az://`. |
| `lone-mount-meets-a-newcomer`, and the simulator's `a_lone_mounts_change_comes_back_unless_a_visitor_has_used_its_keys` and `stall_amid_changes` | A lone mount's machine is now cut off too until the newcomer has started, since [one that answers is waited for](lone-mounts-and-shared-machines.md). No assertion has changed. |
| The simulator's judge of progress | A new mount that has found a lone steward stalled may take 40 s to start, and no longer 15. |

## For waiting before the kernel's locks

| Test | Change |
| --- | --- |
| `waiting-rename-holds-up-a-mounts-other-renames` | It holds, and is no longer expected to fail. |
| `waiting-rename-stops-reads-of-a-cold-tree` | Its `mv` now replaces a file, since a rename to a free name no longer waits for a stalled writer. |
## A second reading of the changes from b7901267 to 2e8d64fb

Somebody who had written none of them read the changes to `tests`, to the crates' tests, to the checker, the simulator, the model and the testbed, and the assertions that the crates' sources lost. Of the benchmarks, only the audit and its test were read. No sabotage was run.

| Test | Verdict |
| --- | --- |
| The checker's `may_outlive` | **Weaker than the new promise.** It demands 125 only if the run's own close is lost, though every run must end if any change or lock was. Only the simulator checks the rest (`runs/lapses.rs`). |
| The checker's `may_go_on_without` | **A little weaker than the new promise.** It counts a fork as a stall, for the closes of a run that ended with 125. An `fsync` before the stall still answers for them. |
| The simulator's judge of progress | **Weaker as the new wait requires, and a little more.** It takes the daemon's word that it has found a lone steward, so a newcomer that said so wrongly would get 40 s too. |
| `lone-mount-meets-a-newcomer`, `a_lone_mounts_change_comes_back_unless_a_visitor_has_used_its_keys` and `stall_amid_changes` | **As strict, with another fault.** The old fault is now that of `newcomer-lapses-a-stalled-lone-mount` and of a new test in `copies.rs`, which demand more. |
| `unseen-read-into-mapping-lost` and `many-stores-of-a-long-paused-mount-hide-a-write` | **Stricter in CI**, where both were expected to fail. Each accepts a refusal, and never wrong bytes. The second does not check that the mount comes back. |
| `restart-ends-a-sendfile-after-a-lookup-as-if-complete`, and the refusal of `gs://` in `url.rs` | **Stricter.** |
| All that turn `read-only-keys` on | **As strict.** Only the volume's setting has changed, to what it was. Scripted plans keep it, and so do the random ones that have such a mount. |
| `the_first_sweep_of_a_crowded_machine_is_put_off` | **Rightly deleted**, with its delay. |
| `a_child_gets_the_keyboard_though_the_command_ignores_the_signal_that_asks_for_it` | **As strict** about the keyboard. It no longer forbids other bytes between the line and the prompt. |
| `another-user-fails-a-run`, the hints in `cli.rs`, the simulator's clients and errors, the gate's host, the mirror's seeds and the busy workspace's audit | **As strict.** |
| The line of `Renewed` in `golden.txt` | **As strict.** 8ceece68 did not have that line. |
| The sabotages `4-fenced` and `run-signals` | They take the same rules away, by reading. |
| The other changes | They only add tests, rename types, or list new cases. Two new cases are expected to fail: `rerun-in-place-leaves-a-vanished-workers-file-barred` and `short-cut-of-two-machines-needs-an-operator`. |

## SQLite in WAL mode from several mounts

| Test | Change |
| --- | --- |
| `a_write_ahead_log_that_several_mounts_use_at_once_keeps_every_confirmed_commit` | **Stricter.** No connection may be refused, so all 300 commits must be confirmed, where 101 were enough. |
| `a_write_ahead_log_works_on_one_mount_at_a_time` | Only renamed, to `a_write_ahead_log_passes_from_one_mount_to_the_next`. |
| `reading-a-wal-database-waits-for-the-store` | **Stricter** than as it was reported. It holds every PUT in place of timing the reader, and adds an idle connection on another mount. It drops the scene in a run, which held before. |

## With the shared template

| Test | Why it has changed |
| --- | --- |
| `each_pod_has_a_cache_of_its_own_which_goes_with_it` | Pods now [share the agent's cache](shared-templates.md). Its successor expects that, and still that a pod's own cache is removed. What kept tenants apart is now tested in `chunks/tests/reader/forks.rs`. |
| `no_command_costs_any_volume_an_object_or_an_undo` | Its loop also serves a second test, of `--fork-of`. Its own seeds, commands and limits are the same. |
| `reading-a-wal-database-waits-for-the-store` | **Stricter** than as it was reported. It holds every PUT in place of timing the reader, and adds an idle connection on another mount. Its first form failed on a crowded machine, for a real wait that is mended. It now holds both mounts' PUTs, which fails every time without that fix, and gives the reader 30 s in place of 10 to show that it is not waiting. It drops the scene in a run, which held before. |

## A second reading of the changes from e47d27c6 to b88d36cd

By somebody who wrote none of them, and by reading.

| Test | Verdict |
| --- | --- |
| The two of `a_write_ahead_log_*` | **Stricter, and only renamed**, as is said above. |
| `reading-a-wal-database-waits-for-the-store` | **Stricter about waits, but it had stopped checking the row.** That check is back, with another value in each scene. The longer limit excuses no wait for a PUT, since those are held throughout. |
| `each_pod_has_a_cache_of_its_own_which_goes_with_it` | **As strict, but for the sharing that was asked for.** It no longer shows that one pod's end leaves another's cache alone, which no pod now has. |
| `no_command_costs_any_volume_an_object_or_an_undo` | **The same.** Its menu, its draws and its count of rollbacks are unchanged. |
| `a_peek_fetches_nothing_ahead_and_streams_share_one_allowance`, which was not listed | **As strict.** The allowance is now given to it, and it tries two. |
| The golden `record-of-merges`, which was not listed | It has two more fields. No release has stored the earlier form. |
| The other edits to tests under `crates/*/tests`, `tests/` and the simulator's `commands` | Those that I read follow a new signature, move a helper, or add a scene or a check. I did not read those of `format`, `index` and `upkeep`. |

## The merges' URLs, and the build server's case

| Test | Verdict of a reader who did not change it |
| --- | --- |
| All of `merging`, whose volumes [have other names](ci-schedule.md#idle-mounts-that-never-slept) | **The same** assertions, limits, workloads and seeds. The first version could no longer run with a fast log or an outside store. That was put back after the reading. |
| `build-server-hears-a-save-after-catching-up`, in place of `build-server-misses-a-save-that-it-can-read` | **A fair replacement.** It lacked the renames over old files, the reading back and the pauses, which were put back after the reading. No case times an event. |

## A slow rewrite across an upgrade

The checker's judge let no upgrade split a rewrite, although the manual and `unsaved_writes_carry_on` require that of one which does not end. [The daemon now gives each a second](bugs/upgrade-publishes-half-a-quick-save.md), and the judge allows only what is left.
A read may find a rewrite as one of its calls has left it if it overlaps that rewrite, and if an upgrade of the writer's mount was under way once the rewrite had taken a second. A refused upgrade is now recorded, since it can commit too.
No workload, limit or seed has changed. The daemon from before the fix still fails the new judge, 9 times in 105 upgrades.
A reader who did not write it found it justified, and as narrow as the contract. A refused upgrade excuses no error.
## A second reading of the judges and cases from 8ceece68 to 9bae2432

By somebody who wrote none of them, and by reading. It covers the judges of the checker, the simulator and the promise check, and every case that was deleted or changed. No sabotage was run.
The numbers are those of the issues, and "withdrawn" means that the changelog says so.

| Judge | Verdict |
| --- | --- |
| The simulator's `arrears.rs`, deleted | **Replaced, and stricter overall** (61, ruling 1). It only excused waits and errors. `debts.rs` and `claims.rs` do that now, and no longer excuse a directory's rename, a link or a rename to a free name for a loss. The new `publishing.rs` also demands the refusals. |
| Its new excuses | **Justified.** A call may fail after 5 s, and not 30, beside a writer that is out of reach (withdrawn). A dead mount's loss lasts until a commit or a failed `fsync`, and not 30 s (ruling 1). |
| `claims.rs`, beyond that | **A little weaker than the promise.** The 5 s excuse takes any call that uses the file, even a link or a rename to a free name beside a *suspended* writer, which should not wait at all. If such a call succeeds late it is still caught. It also no longer asks that the debtor was harmed, so a loss that a healthy mount has refused excuses an `EIO`, as the contract does. |
| The simulator's `FoundLoneStall` | **Justified** (65, item 5, and withdrawn). The earlier reading's objection is met: the history must also show at most one writer at work. |
| The simulator's `looked_at` | **A little wider.** A write that has marked its file counts as having looked when it began, so more of its conflicts are excused. That follows from ruling 1, under which a first write can wait. |
| The checker's `unsaved.rs` | **One rule more, and two excuses** (ruling 1, both withdrawn). It is **a little weaker than the promise**: a failed replacing rename is excused until an `fsync` on that mount has failed, even if a later commit has ended the loss. The simulator checks that end. |
| The checker's `contents.rs` | **As strict.** A draft's bytes may be read under the names that its workload gives them, and no others. |
| The checker's `may_outlive` and `may_go_on_without` | **Justified** (65, items 1 and 2). The first is still weaker than the promise, as was found before. The second now takes only pauses, cuts and stalls. |
| The promise check's `holds_unsaved` and `has_left_a_loss`, which were not listed | **Justified** by four withdrawn promises. They are **wider than those**: any `chmod` is excused, and not only a grant over overwritten bytes, and a write may wait for a stalled mount's `grow`, whether or not that had the file mapped yet. No rule about data has changed. |

| Deleted case | Verdict |
| --- | --- |
| `directorys-rename-publishes-a-file-that-a-kill-has-emptied`, `directorys-rename-publishes-a-linked-file-that-lost-writes`, `directorys-rename-after-a-rejoin-publishes-an-empty-file`, `roots-directory-swap-publishes-a-users-emptied-file` | **Justified** (ruling 1, and withdrawn). All four held at 8ceece68. What they describe now happens by design, and `lost-write-holds-back-no-directory` demands it. |
| `git-am-with-the-hook-overwrites-a-confirmed-save`, `git-with-the-hook-misses-a-save-between-its-steps`, `bulk-stat-sees-under-mounts`, `bulk-stat-sees-under-a-moving-mount` | **Justified** (61): the hook and its `ioctl` are gone. |
| `busy-mount-cannot-be-upgraded-under-the-last-releases-steward`, `last-releases-rewrite-leaves-a-saved-file-barred`, `last-releases-steward-lets-a-rename-publish-a-lost-file` | **Justified** (ruling 4): no volume is shared with an older daemon. The last two were expected to fail. |
| `killed-batch-of-unequal-aio-appends-is-torn`, `killed-first-of-unequal-aio-appends-is-torn` | **Justified** (withdrawn): such appends give `EINVAL`, which `aio-append-killed-at-anothers-length-is-torn` demands. Kills of equal ones are still tried. |
| `lmdb-on-a-read-only-mount-mixes-in-a-later-writer` | **Justified** (withdrawn): its reader is refused, which `lmdb-reader-on-a-read-only-mount-dies-between-transactions` demands. |

| Changed cases, most of which this page did not list | Verdict |
| --- | --- |
| Those of cleanup that give the store `--signature-seconds` | **The same assertions.** A purge now waits until a signature has expired, and they shorten that. |
| Those that read by `saved_bytes`, `cat` or `O_NONBLOCK`, and `restart-shows-a-sharer-of-memory-its-file-without-its-writes` | **Justified** (withdrawn): a program that has outlived a loss is refused. Each still checks the bytes, or demands the refusal. |
| `lost-writes-fail-every-call-that-publishes-or-confirms`, `stalled-writers-file-is-never-published-empty`, `vanished-machine-bars-a-harmless-chmod`, `waiting-rename-holds-up-a-mounts-other-renames` | **Justified** (ruling 1). Each demands success where it demanded a refusal, and keeps the refusal of a replacing rename. |
| The cases of mappings that resume their mount by a timer, or write before the pause, and `scattered-changes-over-deleted-fragments-stall-a-mount` | **Justified** (withdrawn): a change waits for a stalled mapper. Two are stricter, since `msync` may no longer fail. |
| `waiting-write-hides-new-size` | **The same assertions, with a narrower scene.** Its writer's descriptor is now write-only, [for the same withdrawal](attacks/mappings.md). Nobody has shown that it still fails without its fix. |
| The three of dormancy that expect `ESTALE` | **Justified** (withdrawn). |
| The cases of polling that now cut their writers from the store, and the three that expect a reader's refusal | **Justified** (withdrawn): a reader no longer polls beside a silent writer. `read-only-mount-misses-a-lone-writers-change` no longer checks that other directories are answered meanwhile. |
| The rest | They change a description, turn `read-only-keys` on, drop the hook, or add a scene. |

`PROMISES.md` was read too. Its rows 20, 65, 106, 109, 117, 133, 134, 144 and 195 were weakened or removed, each as the changelog says. Row 342 has two more kinds of rewritten object, which no program sees. Two rows were weakened with no plain word among the withdrawn promises:

- **56.** A WAL commit that is not synced used to be durable, through its unlock, and a crash can now take it.
- **103.** An inotify event used to follow only a durable change, and can now tell of one that a crash takes back.

## The seeded test of repacking

Before it first landed, `repacking-under-faults-keeps-every-byte` failed three times through its own mistakes, and [was changed for each](crossing-large-files-and-keys.md#wrong-guesses): its bound on stored bytes leaves one hint out,
it collects before it mounts `URL@now`, and it no longer destroys its volume. A second reader finds all three **fair**. Every byte is still compared. The one hint's size has no bound, a point may lack the last seconds by its contract, and nothing now destroys a volume that has aged so.

## The last day's changes

Each was read by somebody who had not written it.

| Test | Verdict |
| --- | --- |
| The checker's `is_shown_by_upgrade` | **Justified, and as narrow as the contract.** It excuses only a read that overlaps the rewrite, after a second, beside an upgrade of the writer's own mount. Its test has each opposite. |
| The checker's `STOPPING`, by which a call that returns within 2 s of a pause's start is no zombie's | **As strict.** No lease has lapsed by then, so such a success cannot be false. |
| The checker's second `tarn destroy`, after the documented minute | **Stricter.** It allows only that one refusal, must then succeed, and goes on to read the forks. |
| `wal-reader-misses-a-synced-commit` | **The same.** Its C source has only moved. |
| `guest-binds-a-port-that-its-landlock-forbids` and `pause-beside-dirty-pages-needs-an-operator` | **Stricter.** Only their descriptions changed, and they must now hold. |

The promise check's judge no longer takes a later close to confirm an `munmap` that a lapse has caught. [That call cannot fail](last-check-of-0.2.0.md), and row 31 already excepts it. A second reader finds it **as strict as the promise**, from the code alone: the operation's own `msync`, `fsync` or close still confirms it.

## Seven more cases that `run --upgrades` leaves out

Of the 166 cases of under 8 s that `scripts/test-long.sh upgrades` runs, 161 held at 67d5cd30. Only about ten of its slower ones were run. CI does not use this list, and each case still runs without upgrades. A second reader found all seven **justified**, and noted that no test now has a slow store's stalled rename beside an upgrade.

| Case | Why it failed with upgrades |
| --- | --- |
| `lock-is-freed-before-writes-kept-from-an-outage` | The upgrade commits the staged write. The next is then a first write after a commit, which waits out the outage and gives `EIO`, so the scene never forms. |
| `readers-unlock-publishes-half-a-rewrite`, `copying-readers-unlock-publishes-half-a-rewrite`, `only-a-shared-lock-leaves-a-busy-rewrite-alone` and `unfinished-rewrite-strips-the-old-files-capabilities` | Each keeps a rewrite open across steps, and the upgrade between those commits it, as the contract says. |
| `stalled-rename-leaves-a-lock-behind` | Its store takes 4 s for each request, and the upgrades used up its 180 s. |
| `woken-shell-climbs-to-its-removed-directorys-old-parent` | The upgrade wakes the mount. It then gave the new mode and parent, as the case demands of a mount that is awake. |

`rootless-left-behind-watch-goes-deaf` fails with upgrades too, at 8ceece68 as well. That is a real bug, so it stays in, and is among the known issues.

## A case's own race, and the terms that stay

A second reader found the first **as strict**. The second is **weaker, as the format requires**, and the changelog lists that. Its first bound went by the number of mounts, which that reader found four times too loose, so it now goes by the volume's epoch.

| Test | Change |
| --- | --- |
| `run-tells-of-kept-work-whose-file-is-still-open` | It [could begin its outage before the job's write had ended](attacks/last-fixes.md), and then never formed its scene. Now the outage begins between that write and the job's exit. 8ceece68 fails it 3 times of 3, and it held 12 of 12 on three cores. |
| `history_costs_nothing` | The long run left 19 objects besides seals, against 3 at first. Level 2 keeps [one object for each 32 epochs](../docs/format.md#restored-and-copied-prefixes) on purpose, and the long test had not been run since. It now counts those apart, and bounds them. The bound on all others is unchanged. |

## A case that filled its own queue

`moving_trees.py` slept for 2 s after an upgrade, while its three programs raised 10,000 events a second by their own opens. On a quick machine that overflowed the kernel's queue. It now reads events for those 2 s.
A second reader found that the same programs overflow it on a local disk, 3 times of 3, and that the new test is **as strict**. An upgrade that took over 1.6 s could still overflow it.

## The judges of a stop, and `may_fail`

Each was read by somebody who had not written it, who also made the stricter rules.

| Judge | Verdict |
| --- | --- |
| The checker excuses a stopped mount's failures (12933b5f) | **Kinder than the manual.** Any error of any call passed, and a stop needed no cause. Now the kill must have failed a call that was writing. In the half second before the rejoin only `EIO` may come, no listing or `stat` by name may fail, and a read only if its file was being written. |
| `check_stops`, which fails a change or a sync in that half second | **Stricter**, and kept, in `judge/stops.rs`. |
| Its exemption of a nest's moves (8a24f783) | **Too wide.** It spared every move for the sake of those that go nowhere. The client now records those as no change, and the exemption is gone. |
| The first `msync` through an old mapping may fail once (12933b5f) | **As the manual says**: each descriptor that was open hears of a loss. From reading alone. |
| `rivals` in the promise check's `keeps_lock` (65a689fc) | **The same operations**, found by an index. From reading alone. |
| The rig's `may_fail` | **Kinder than the manual.** It hid every `OSError`. It now passes `EIO`, `ENOTCONN` and `ECONNABORTED`. Three cases add `EFAULT`, for a page that cannot be had, and one scene `ENOENT`, for a mount that it detaches. |
| The workspace check's WAL databases | **Nearly idle since WAL again admits one mount**, and every refusal was excused. Each mount now has a database of its own, which may never be refused, and all visit a fifth. One rule is narrower, as the contract is: a commit that only another run has read must survive once that run has reported. |

We doctored a real record of `replacements` with a failed listing, an `ESTALE` and a stop after an upgrade. The judge of before passed it, and the new one found all three. Its unit tests have those and a nest's move.
The new rules are still kind in two ways. Under load most kills fail some writer's call, so a needless stop would seldom be noticed. And they ask for no cause once another kind of fault has come, as in `troubled-replacements`.

On three crowded cores the new judge passed seven whole runs of `replacements` and one of half the length, with 114 stops. It passed two of `replaced-runs` and one each of `replaced-tables` and `troubled-replacements`, and with one round of faults three more of the first and four of the second. So the last is short of five, but CI runs only `replacements`.
Twelve cases that use `may_fail` held five times each, and the two that came back 20 times. The two other cases that share `recovered_points.py` were not run.
The workspace check passed its deck `self-test` and one run of three faults, and 46 of its 47 doctors were caught. The record had no place for the last, which is about merges. Its longer decks were not run.

## The cases of the cached mount

e47d27c6 had 18 cases in `cases/cached`, and 32 more came before [the option was withdrawn](withdrawing-cached-mounts.md). Twenty of the 50 moved to plain mounts, six of them among those 18. A second reader went through the other twelve, and ran all but three on plain mounts, without their checks of what the kernel keeps. Each held.

| Deleted case | Verdict |
| --- | --- |
| `input-waits-for-a-stopped-daemon` | **Its first half was about plain mounts**: input enters a run by 12 channels while the daemon is stopped. That is back as `runs/input-waits-for-no-daemon`, with all 13 beside a cut. |
| `cached-ancestors-refuse-a-rename-that-makes-no-loop` | **It applies to any mount**, and is back as `moved-directories/old-ancestors-make-no-false-loop`. |
| `starved-caller-leads-no-member-to-a-stale-answer` | **Justified.** It needs old attributes in the kernel. On a plain mount three attempts planted none. |
| `cached-mode-gives-no-descriptor` | **Justified.** Its opens begin before the `chmod`, so on a plain mount either answer is right. |
| `cached-mount-loses-a-rename-of-a-kept-name`, `cached-mount-takes-a-renames-source-for-its-target`, `cached-mount-tells-a-truncate-from-an-open`, `cached-names-end-with-a-lapse`, `cached-names-end-with-a-sleep` | **Justified.** Each is about a lookup or a request that a cached mount left out, and a plain one sends. |
| `cached-mount-answers-warm-calls-by-itself`, `cached-option-passes-through-fstab-and-the-agent`, `cached-listing-behind-a-rename-outwaits-deadline` | **Justified**, and not run. The first two test the option, and the third only repeats a plain case. |

Six of the later cases were run on plain mounts too, and held. The other deleted ones were judged by their descriptions alone.

## The cases of the mended losses and limits

A second reader compared each with its form in e8bb45e8. The old forms of the first seven were also run on 382928d9, once each, and held.

| Change | Verdict |
| --- | --- |
| `earlier-readers-unlock-publishes-half-a-rewrite` | **Stricter.** The old scene is the first of four, and two more demand that the end of the rewriter's own lock still commits. |
| `earlier-store-to-a-mapping-spoils-another-mounts-later-save` | **Stricter.** The old scene is one of eight, and both mounts must read the saved bytes. Its control is gone. |
| `childs-read-into-an-inherited-mapping-is-lost` | **Stricter**, by two kinds of orphan. It takes `EIO` for an answer, as it did. Its control is gone. |
| `forked-childs-read-into-mapping-lost` was deleted (0d1a89b7) | **Justified.** It was the case above, but for an `msync` before the `fsync`. |
| `stopped-mount-saves-stores-to-an-old-mapping` | **Stricter.** A store from before the child's exit must also be saved. |
| `fanotify-tells-of-a-runs-close` | **Stricter.** It has three kinds of mark, and one that is older than the run. |
| `other-mounts-utime-publishes-half-a-rewrite` | **Stricter.** It calls `utime` itself in place of `touch -d`, and also checks the times. |
| `append-in-gvisor-overwrites-a-closed-record` | **Stricter.** The sandbox's own records are counted too. |
| `large-writes-exceed-a-cap-on-requests`, `files-under-a-mebibyte-fail-their-closes-on-full-links` | **The same**, but for their text. The second is now among the long cases. |
| `many-written-open-files-exhaust-memory` | **The same**, but for its text. It always allowed a refusal, and that is how it holds now. It would also pass a refusal that came far too early, or with the wrong error. |
| `a_small_chunk_comes_from_its_author_without_the_strangers_around_it` (4b53e708) | **Required by the change, and as strict.** It demanded over 500 kB of neighbours, and now exactly 128 KiB. Its other checks are as they were. |
| The sabotage `run-tables` (382928d9) | **The same sabotage**, at the line that has moved. From reading alone. |
| `other-mounts-directory-swap-overtakes-kept-writes`, `rename-publishes-a-file-without-a-dead-mounts-appends`, `rename-publishes-a-file-whose-lone-writer-has-died` | **The same**, but for their text, and a switch in the first that makes the other mount the steward. From reading alone. |
| The simulator's `judge/debts.rs` (f13f2990) | **Only a comment** changed. |

The changes to renames' turns and to prepared leases changed no test.

## Moments, keepers, and merges after a kill

Each was read by somebody who had not written it. Only those that say so were also run against an earlier build.

| Test or judge | Verdict |
| --- | --- |
| `database-that-is-opened-amid-a-merge-is-half-of-each-side` uses `lstat` | **As strict.** It still opens the database as soon as its path has changed. |
| `later-merge-undoes-…` and `merging/interruptions.rs` look for the lock in its new place | **As strict.** |
| `merge-drops-a-save-from-a-working-directory`, which was not changed with them | **It broke**, since it waited for a name that had moved. It now looks in both places, and e47d27c6 still fails it. No save can succeed at that moment any more, so a second scene saves as the tree begins to go. That save succeeded and was kept in 20 runs of 20. This change has had no second reader. |
| `merge-of-a-deep-tree-…` counts calls at depths of 70 and 420, and not seconds at 200 and 1,200 | **Stricter about the daemon's calls.** e8bb45e8 fails all three parts, by factors of 29 to 42 against 12. **But it no longer sees the merge's own processor time**, and each row still keeps its whole path. |
| `merge-after-a-killed-one-…`, and `last_release_merges.py` in place of its case | **Stricter.** The second now runs only with the other releases' tests. |
| `roots-merge-puts-unreadable-names-in-a-users-tree` | **The same code.** Its docstring no longer speaks of watchers or restores, which it never tried. Those are among the known issues. |
| `life_cycle/undo.rs` leaves out regular files' times | **Required**, since a restore now dates them. It compares all else, and `restored-source-is-older-than-its-build` has the new times. |
| The golden `numbered-record-of-merges` | **Justified.** No release has stored it. |
| The families' model (c5c40ed4, 14e4e3a6), which was not listed | **Kinder in three ways.** Bytes that equal the fork's start are no work, as in any three-way merge. A refusal beside a save must change nothing. A fork of a snapshot may have conflicts after a rollback, which follows the code, and the manual was changed to match. |
| The simulator's judge of progress lets a newcomer wait beside read-only mounts or stalled neighbours | **Required** by the new rule. A healthy neighbour must still take over. One harm excuses a mount for the rest of its seed, as elsewhere in that judge. |
| `a_lost_change_never_comes_back…` adds 300 seeds on 64 machines | **As strict.** Its check is made twice as often, and it must still reach over 100 conflicts, though now of 600 runs. |
| The simulator's operator and `history.rs`, and the checker's `points.rs`, allow for no point | **Required, but kinder than the manual.** Only a short history or none can leave no point, and the first two do not ask whether theirs is short. The checker's is 15 s, and it still fails if no point is made. |
| `sabotage/fork-lanes.patch` | **The same fault**, under a new name. |
| `dormant-mount-waits-8-s-for-a-stalled-steward` has a third mount | **Required**: its old scene demanded the haste that lapsed a lone writer. The bound is the same. No case bounds the wait for a lone steward that never wakes, which took 33 s in one run. |
| The workspace check: a commit that only another run has read must survive once that run has reported (f644a6c2) | **Required if both are in runs**, since those see each other's changes at once. **It also spares an outsider's commit**, whose unlock waits for the store, so there it is kinder than the manual. A synced commit, and one that an outsider has read, are owed as before. |

## The simulator, after one more message

[The scope of a steward's bursts](a-silent-stewards-keys.md) added a message, which moved fixed seeds onto other paths. It has been removed, but these errors of the tests remain mended. Two others read both changes, and did not see the failures.

| Change | Why | Verdict |
| --- | --- | --- |
| `a_recovery_that_holds_up_every_new_steward_is_given_its_time` waits 5 s before it ends | A seed ended in the very millisecond of a PUT's answer. The judges count a batch as durable only once a steward has heard of it, so they called it lost. | **As strict for its subject.** Its seeds, faults and bound are the same. It would no longer catch a sync that returned just before its PUT. |
| The judge of progress no longer takes a welcome from an earlier epoch for a sealed mount's return | A mount woke, and read a welcome from before its seal. The judge then counted two machines at work, and did not allow a newcomer its wait for the only one. | **Justified, and slightly kinder.** A mount that had truly resumed counts as sealed until it joins again, and so does any of a younger fork. That bears only on this wait. |
