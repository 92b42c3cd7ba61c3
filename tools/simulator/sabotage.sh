#!/bin/bash
# Shows that the simulator can fail: removes one rule at a time from a copy of HEAD, and expects
# the test that is named with it to fail, or else any other. With a pattern, only the rules whose
# names match it. With --check it runs no tests, and only makes sure that each rule can still be
# found in the working tree.
#
#     tools/simulator/sabotage.sh [--check] [PATTERN]
set -euo pipefail

cd "$(dirname "$(realpath "$0")")/../.."
only_checks=false
if [[ ${1:-} == --check ]]; then
    only_checks=true
    shift
fi
pattern=${1:-.}
work=$PWD/target/simulator-sabotage
if ! $only_checks; then
    rm -rf "$work/source"
    mkdir -p "$work/source"
    git archive HEAD | tar --extract --touch --directory "$work/source"
    cd "$work/source"
fi
missed=0

export CARGO_TARGET_DIR=$work/build CARGO_INCREMENTAL=1 CARGO_PROFILE_DEV_DEBUG=false

# Runs the tests whose names contain $2, and says which judges noticed that rule $1 is gone.
is_caught() {
    local log=$work/${1// /-}.txt judges failed
    cargo test --lib --test simulation --no-fail-fast --package tarn-simulator --package tarn-coordination \
        -- --skip replays "$2" >"$log" 2>&1 || true
    judges=$(sed -n 's/^    "\([a-z ]*\): .*/\1/p' "$log" | sort --unique | paste -sd,)
    failed=$(sed -n 's/^test .*::\(.*\) \.\.\. FAILED/\1/p' "$log" | head -3 | paste -sd,)
    [[ $failed ]] && echo "caught  $1: by ${judges:-its script}, in $failed"
}

# changes SED-EXPRESSION FILE...: whether it would change any of them.
changes() {
    ! cmp --quiet <(sed --null-data "$@") <(sed --null-data '' "${@:2}")
}

# without NAME TEST CRATE SED-EXPRESSION
without() {
    [[ $1 =~ $pattern ]] || return 0
    local file files changed=()
    mapfile -t files < <(find "crates/$3/src" -name '*.rs')
    if ! changes "$4" "${files[@]}"; then
        echo "STALE   $1: it is no longer in crates/$3"
        missed=1
    elif ! $only_checks; then
        for file in "${files[@]}"; do
            if changes "$4" "$file"; then changed+=("$file"); fi
        done
        sed --in-place=.sound --null-data "$4" "${changed[@]}"
        if ! is_caught "$1" "$2" && ! is_caught "$1" ::; then
            echo "MISSED  $1: see $work/${1// /-}.txt"
            missed=1
        fi
        for file in "${changed[@]}"; do cat "$file.sound" >"$file"; done
    fi
}

if ! $only_checks && is_caught "nothing" ::; then
    echo "The tests fail with every rule in place."
    exit 1
fi

without "close waits for the store" random_plans \
    coordination 's/(is_durable && is_shown)/(is_durable | true \&\& is_shown)/'
without "close waits for alerts" a_close_waits \
    coordination 's/(is_durable && is_shown)/(is_durable \&\& is_shown | true)/'
without "a mount tells of its open files" a_close_waits \
    coordination 's/session.sender.send(&open);//'
without "a request that waits for a silent mount can be passed" keeps_no_reader_waiting \
    coordination 's/ && !may_pass()//'
without "the long silent are no rivals" outnumber \
    coordination 's/peer.heard_at > timing::LINGER/peer.heard_at > timing::TURN/'
without "a starved mount's link is not judged" mounts_are_starved \
    coordination 's/if heartbeat.is_starved {/if false {/'
without "slots are acknowledged in order" sealing_the_shared_lane \
    coordination 's/{ lane, ..\(.*\)\(let settled = lane.land(\)/{ lane, outbox, ..\1batches.iter().filter(|it| outbox.remove(it.batch.id)).for_each(|it| state.view.apply_durable(it)); \2/'
without "a grant follows the offers that wrote its keys" an_offered_batch \
    coordination 's/peer.supply(granted, offers,/peer.supply(granted, Vec::new(),/'
without "a carried batch is stored" a_carried_batch \
    coordination 's/writer.outbox.carry(now, loose);//'
without "a release spares the grants that it crossed" random_plans \
    coordination 's/\*number > grants_seen/*number > grants_seen + 1000/'
without "a read lease counts from the heartbeat" a_slow_sealer \
    coordination 's/session.valid_until.max(sent/session.valid_until.max(now/;s/contact.valid_until.max(sent/contact.valid_until.max(contact.heard_at/'
without "a sealed mount is waited out" a_sealed_mounts_keys \
    coordination 's/is_recorded && self.now >= peer.valid_until/is_recorded/'
without "a successor waits out the old read lease" a_successor_waits_out \
    coordination 's/self.strays.add(writer);//'
without "the head passes on a stray read lease" the_head_passes_on \
    coordination 's/, current.head.stray_read_lease/, false/'
without "a seal is never deleted" a_seal_is_never_deleted \
    coordination 's/last_slot + 2\.\./last_slot + 1../'
without "a stale join is ignored" a_join_for_an_earlier \
    coordination 's/if epoch < self.renewal.head().epoch\n *|| /if epoch.0 == u64::MAX \&\& /'
without "only a listed id is sealed" no_seal_is_made \
    coordination 's/_ if !is_recorded || /_ if /'
without "a newcomer waits to be listed" no_seal_is_made \
    coordination 's/Joined if is_recorded && /Joined if /'
without "only committed garbage is deleted" random_plans \
    coordination 's/lot.revision <= head.revision/lot.revision <= head.revision + 9/'
without "an open orphan is spared" an_open_orphan \
    coordination 's/inodes.may_be_open(ino)/& \& false/g'
without "a lease runs out" a_long_pause \
    coordination 's/state.now - before > LEASE/state.now - before > 2 * LEASE/'
without "a sealed lock holder lapses" only_if_it_holds_a_write_lease \
    coordination 's/ || self.in_use.has_stakes()//'
without "a directory move reads its new ancestors" random_plans \
    fs 's/while ancestor != Ino::ROOT/while ancestor != Ino::ROOT \&\& depth == 0/'
without "authority counts from the swap" authority_counts_from \
    coordination 's/self.renewed_at = sent;/self.renewed_at = now;/'
without "a read lease stays within authority" authority_counts_from \
    coordination 's/renewed_at + term - arrived).min(term)/renewed_at + term - arrived).max(term)/'
without "silence counts only while the store answers" cut_off_while_mounts_are_joining \
    coordination 's/self.renewal.is_recent(self.now) && //;s/since.max(self.steady_since)/since/'
without "an fsync needs a read lease" a_sealed_mounts_fsync \
    coordination 's/self.transact(|_| Ok::<_, Unavailable>(())).await?;//'
without "unlocking commits" unlocking_commits \
    fs 's/Commit => self.commits.commit_inode(ino).await,/Commit => Ok(()),/'
without "an exclusive lock ends only once its work is stored" an_unlock_stores \
    fs 's/self.context.mount.store_changes().await?;//g'
without "an fsync receives the changes of other mounts" random_plans \
    fs 's/self.receive_changes(&open).await?;//'
without "an offer brings what it depends on" an_offer_depends \
    coordination 's/depends_on: origin.depends_on.clone()/depends_on: Frontier([(id.writer, id.sequence)].into())/'
without "a view is kept only on the same index" a_seal_is_never_deleted \
    coordination 's/progress.revision >= self.chores/progress.revision + 99 >= self.chores/'
without "a leaver declares no leases" a_mount_that_has_asked \
    coordination 's/writer.retained = Holdings::default();//'
without "a read-only mount reads the head for every call" a_read_only_mount_reads_the_head \
    coordination 's/polling.confirmed_by >= look/polling.confirmed_by >= look.min(Look(0))/'
without "a read-only mount reads the lanes" a_read_only_mount_reads_the_lanes \
    coordination 's/read = tails.catch_up(&shared.setup.store)/read = async { Ok::<_, String>(()) }/'
without "a read-only mount reads the lanes for every call" polling_finds \
    upkeep 's/self.beyond.as_ref() == Some(&slots)/self.beyond.is_some()/'
without "a read-only mount shows only what is durable" a_read_only_mount_shows_nothing \
    coordination 's/(result, _) if shared.setup.may_store/& | true/'
without "a read-only mount is waited out" a_volume_closes_only \
    coordination 's/peer.is_live() && self.now >= peer.valid_until/peer.is_live()/'
without "a join brings its own offers" a_join_brings_what_its_mount_had \
    coordination 's/filter(|pending| pending.offered)/filter(|it| it.offered \&\& it.loose.batch.id.writer != self.id)/'
without "a join brings what it carries" a_join_brings_what_its_mount_carries \
    coordination 's/filter(|pending| pending.offered)/filter(|it| it.offered \&\& it.loose.batch.id.writer == self.id)/'
without "a secret needs its lease" a_join_keeps_no_secret \
    coordination 's/|= !are_held/|= !are_held \& false/'
without "offers are set aside in recovery" offers_wait_until \
    coordination 's/return recovery.offers.push((origin, offers));//'
without "offers outlast their link" offers_outlast \
    coordination 's/"a mount.s link broke");/& self.recovery.iter_mut().for_each(|it| it.offers.retain(|it| it.0 != writer));/'
without "a known offer keeps its place" an_offer_that_is_brought_again \
    coordination 's/if self.by_id.contains_key(&id)/if false/'
without "a known offer joins the dependencies" an_offer_depends \
    coordination 's/for frontier in \[&mut origin.depends_on/if self.by_id.contains_key(\&id) { return; } &/'
without "the steward ignores an unlisted batch" a_batch_of_a_forgotten \
    coordination 's/is_none_or(|watermark| batch.sequence/is_some_and(|watermark| batch.sequence/'
without "a mount drops an unlisted batch" a_batch_of_a_forgotten \
    coordination 's/get(&id.writer).is_none_or/get(\&id.writer).is_some_and/'
without "a new view gets the outbox" a_new_view_gets \
    coordination 's/_ = view.apply_loose(&pending.loose)/_ = pending/'
without "a new view gets the untold slots" a_slot_that_settles \
    coordination 's/untold.filter(is_news)/untold.take(0).filter(is_news)/'
without "untold slots are reported" random_plans \
    coordination 's/uncheckpointed_after(joining.settled_slot)/uncheckpointed_after(u64::MAX)/'
without "a seal is recorded before it publishes" what_a_seal_finds \
    coordination 's/peer.recorded_in <= revision);/peer.recorded_in <= revision || self.recovery.is_none());/'
without "a seal is recorded before recovery ends" nothing_comes_of_a_seal \
    coordination 's/peer.recorded_in <= revision);/peer.recorded_in <= revision || self.recovery.is_some());/'

# The fixes for what the simulator and the history checker found.
without "fix for equal directory times" two_mounts_changes \
    format 's/STEP_BITS: u32 = 15/STEP_BITS: u32 = 1/;s/ + shortfall.rem_euclid(Seat::COUNT.into())//'
without "fix for the orphan poll" an_orphan_poll \
    coordination 's/&& peer.standing != Standing::Joined//'
without "fix for the last swap" a_dead_stewards_last_swap \
    coordination 's/self.renewals >= 2/self.renewals >= 1/;s/seen.first_read < HEARTBEAT/seen.first_read < HEARTBEAT * 99/'
without "fix for stray errors" stray_store_errors \
    coordination 's/(now - seen.first_seen).max(age) >=/(now - seen.first_seen.max(answering_since)) >=/'
without "fix for half-reclaimed orphans" a_half_reclaimed_orphan \
    fs 's/present == page.allocated/present <= page.allocated/'
without "fix for the second wait" the_only_survivor \
    coordination 's/ && (is_slow || !stood_aside)//'
without "fix for the wrong successor" wait_at_a_paused_successor \
    coordination 's/&& (!self.is_linked_to(facts, steward) ||/\&\& (self.link.is_none() ||/'
without "fix for giving up early" has_just_come_back \
    coordination 's/self.revived_at = now;//'
without "fix for a deposed sealer" a_seal_that_no_head_records \
    coordination 's/while self.host.now() >= \*self.mandate.0.lock()/while false \&\& self.host.now() >= *self.mandate.0.lock()/'
without "fix for the locks of strays" a_sealed_mounts_lock \
    coordination 's/!is_member && self.roster.has_strays/false/'
without "fix for wars of succession" no_war_of_succession \
    coordination 's/age.min(now - followed)/age.max(now - followed)/'
without "fix for idle mounts" idle_mounts_replace \
    coordination 's/is_renewed && contact.hears_steward(now)/is_renewed/'
without "fix for a steward that stopped again" has_stopped_renewing \
    coordination 's/seen.first_read < HEARTBEAT/seen.first_read < HEARTBEAT * 99/'
without "fix for a stuck steward" own_mount_cannot_answer \
    coordination 's/let is_stuck = match/let is_stuck = false \&\& match/'
without "fix for a steward that is stuck again" stands_aside_again \
    coordination 's/timing::RENEWAL && situation.holds/timing::LEASE * 9 \&\& situation.holds/;s/self.give_way();//'
without "fix for a stuck writer's read-only mounts" lets_its_read_only_mounts_read \
    coordination 's/ && !is_in_the_way//'
without "fix for an unlock that fails" cannot_give_up_a_lock \
    fs 's/self.context.mount.lapse("it could not give up a lock");//'
without "fix for an outage while standing aside" stands_aside_again \
    coordination 's/called_at.max(self.store_failed_at)/called_at/'
without "fix for a successor that is cut off" cut_off_while_mounts_are_joining \
    coordination 's/(rivals \/ 2).min(1)/0/'
without "fix for a mute steward" hears_but_is_not_heard \
    coordination 's/(false, _) => rivals \/ 2/(false, _) => 0/'
without "fix for slow joins" slow_to_store \
    coordination 's/usize = Link::MESSAGE_BYTES_MAX \/ 2/usize = 0/'
without "fix for feuding newcomers" newcomers_that_refuse \
    coordination 's/&& !self.has_held_office//'
without "fix for a deadline that overflows" a_request_outlasts \
    store 's/(deadline \* 2 - DEADLINE).min(self.patience + transfer)/deadline * 2 - DEADLINE/;s/is_retry) = (None, true)/is_retry) = (None, false)/'
without "a lost burst comes back only if its keys are unused" a_lost_burst_comes_back \
    coordination 's/is_leased(key) && vacated.is_taken(key)/false \&\& &/'
without "a mount that carried a lost batch lapses" only_if_the_file_survives \
    coordination 's/return Some(Err(Refusal::CarriedLost));//'
without "a voided call runs again" a_call_in_flight_takes_effect_once \
    coordination 's/self.in_flight.void_after(last);//'
without "a keeper stores what it keeps" the_others_see_all_that_it_has_returned \
    coordination 's/self.take_offers(Some(writer), kept);/drop(kept);/'
without "fix for a recovery without the fast log" a_successor_that_is_cut_off_from_the_fast_log \
    coordination 's/if self.recovery.is_some() && self.is_cut_off_from_log/if false/'
without "fix for survivors that are all suspended" survivors_that_have_all \
    coordination 's/{ resuming.count() }/{ 0 * resuming.count() }/'
without "fix for a deposed steward's missing object" does_not_call_an_object_missing \
    coordination 's/state.has_read_lease() && self.liveness/(true || state.has_read_lease()) \&\& self.liveness/'
without "an unmount answers for a lost unlock" has_taken_an_unlock \
    coordination 's/match state.lost.is_empty() {/match state.lost.values().all(|it| *it == Loss::Lock) {/'
without "fix for a stuck successor" names_a_stuck_successor \
    coordination 's/self.failures >= if candidates/false \&\& &/'
without "a successor waits out long read leases" gives_no_stale_answer \
    coordination 's/read_lease.max(head.long_read_lease())/read_lease/'
without "a write marks its file" unsaved_files_are_published \
    fs 's/self.context.mark(file.ino, open.life(), reason).await?;/let _ = reason;/'
without "the mark of a writer that has gone is a loss" unsaved_files_are_published \
    fs 's/mark.is_lost || !transaction.is_listed/mark.is_lost || false \&\& !transaction.is_listed/'
without "a rename waits for a suspended writer" unsaved_files_are_published \
    fs 's/is_needed: marks/is_needed: false \&\& marks/'
without "a free name minds no mark" until_a_commit_or_an_fsync \
    fs 's/Self::Name => false/Self::Name => true/'
without "a grant minds overwritten bytes" unsaved_files_are_published \
    fs 's/Self::Grant => reason/Self::Grant => false \&\& reason/'
without "a grant minds only those" until_a_commit_or_an_fsync \
    fs 's/Self::Grant => reason/Self::Grant => true || reason/'
without "a commit ends a loss" until_a_commit_or_an_fsync \
    fs 's/=> mark.writer == own && is_still_lost()/=> true || mark.writer == own \&\& is_still_lost()/'
without "fix for a rename that gains a target" saved_only_while_it_asks \
    fs 's/asked.contains(&(ino, purpose))/asked.iter().any(|it| it.0 == ino)/'
without "a selective welcome brings what a mount holds" mounts_stay_selective \
    coordination 's/readable(&self.table, recipient.seat, &leases)/readable(\&self.table, recipient.seat, \&leases[..0])/'
without "a selective welcome brings a mount's own changes" mounts_stay_selective \
    coordination 's/durable.batch.id.writer == writer);/durable.batch.id.writer == writer \&\& false);/'
without "mounts leave a throttling store to their steward" leave_a_throttling_store \
    coordination 's/store.health() == Health::Throttling/store.health() == Health::Throttling \&\& false/'
without "no preview while anything is withheld" no_preview_tells \
    coordination 's/if writer.outbox.pending_mark().is_some() {/if writer.outbox.pending_mark().is_some() \&\& false {/'
without "a preview passes no earlier batch" a_follower_ends_with_the_true_names \
    coordination 's/sequence > \*last + 1 ||/false \&\& sequence > *last + 1 ||/'
without "a steward that stands aside still renews its write lease" the_only_writer_outlasts \
    coordination 's/&& self.now < self.renewal.renewed_at() + timing::LEASE//'
without "an index is dated only if no lane was further" no_fork_has_a_later_fsync \
    coordination 's/check.lanes.is_empty() && check.batches_left == 0/check.batches_left == 0/'
without "a reader takes only lanes that have stood still" no_fork_has_a_later_fsync \
    upkeep 's/if moving.is_empty() || moved.len() == 1 {/if true {/'
without "an heir gets its keeper's copies" an_upgrade_keeps_the_copies \
    coordination 's/it.0 == state.generation)/it.0 > state.generation)/'
without "the deputy is on another machine" no_change_returns_with_its_copy \
    coordination 's/let needs_distant = self.has_distant_writer();/let needs_distant = false;/'
exit $missed
