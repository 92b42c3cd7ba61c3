#!/bin/bash
# Shows that the simulator can fail: removes one rule at a time from a copy of HEAD, and expects
# its tests to report a violation. With a pattern, only the rules whose names match it. With
# --check it runs no tests, and only makes sure that each rule can still be found in the code.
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
$only_checks && work+=-check
rm -rf "$work/source"
mkdir -p "$work/source"
git archive HEAD | tar --extract --touch --directory "$work/source"
cd "$work/source"
missed=0

# Runs the tests, and says which judges noticed that rule $1 is gone.
try() {
    local log=$work/${1// /-}.txt judges failed
    cargo test --quiet --no-fail-fast --profile simulation --package tarn-simulator \
        --target-dir "$work/build" -- --skip replays >"$log" 2>&1 || true
    judges=$(sed -n 's/^    "\([a-z ]*\): .*/\1/p' "$log" | sort --unique | paste -sd,)
    failed=$(grep --count -- '--- FAILED' "$log" || true)
    if ((failed)); then
        echo "caught  $1: by ${judges:-its scenario}, in $failed tests"
    else
        echo "MISSED  $1: see $log"
        missed=1
    fi
}

# without NAME CRATE SED-EXPRESSION
without() {
    [[ $1 =~ $pattern ]] || return 0
    local file changed=()
    while read -r file; do
        sed --null-data "$3" "$file" | cmp --quiet - "$file" || changed+=("$file")
    done < <(find "crates/$2/src" -name '*.rs')
    if ((${#changed[@]} == 0)); then
        echo "STALE   $1: it is no longer in crates/$2"
        missed=1
    elif ! $only_checks; then
        sed --in-place=.sound --null-data "$3" "${changed[@]}"
        try "$1"
        for file in "${changed[@]}"; do cat "$file.sound" >"$file"; done
    fi
}

without "close waits for the store" coordination 's/(is_durable && is_shown)/(is_durable | true \&\& is_shown)/'
without "close waits for previews" coordination 's/(is_durable && is_shown)/(is_durable \&\& is_shown | true)/'
without "close waits for previews of a directory that others read" coordination 's/covers(&attributes, Mode::Exclusive)/covers(\&attributes, Mode::Shared)/'
without "slots are acknowledged in order" coordination 's/lane.in_flight\[(slot/batches.iter().filter(|it| outbox.remove(it.batch.id)).for_each(|it| state.view.apply_durable(it)); &/'
without "a grant follows the offers that wrote its keys" coordination 's/peer.carry(offers);/drop(offers);/'
without "a carried batch is stored" coordination 's/writer.outbox.push(now, loose);//'
without "a release waits for the kernel" coordination 's/join_all(forgetting).await;/drop(join_all(forgetting));/'
without "a release spares the grants that it crossed" coordination 's/\*number > grants_seen/*number > grants_seen + 1000/'
without "validity counts from the heartbeat" coordination 's/valid_until.max(sent + validity)/valid_until.max(now + validity)/'
without "a sealed mount is waited out" coordination 's/is_recorded && self.now >= peer.valid_until/is_recorded/'
without "a successor waits out old validity" coordination 's/self.strays_until = self.inherited_validity;//'
without "the head passes on stray validity" coordination 's/if head.stray_validity/if false/'
without "a seal is never deleted" coordination 's/last_slot + 2\.\./last_slot + 1../'
without "a stale join is ignored" coordination 's/_ if epoch < self.committed.head.epoch\n *|| /_ if epoch.0 == u64::MAX \&\& /'
without "only a listed id is sealed" coordination 's/_ if !is_recorded || /_ if /'
without "a newcomer waits to be listed" coordination 's/Joined if is_recorded && /Joined if /'
without "only committed garbage is deleted" coordination 's/lot.revision <= revision/lot.revision <= revision + 9/'
without "an open orphan is spared" coordination 's/inodes.open.contains_key(ino)/inodes.open.contains_key(ino) \& false/'
without "a lease runs out" coordination 's/state.now > until/state.now > until + Timing::LEASE/'
without "a sealed lock holder lapses" coordination 's/ || self.in_use.has_stakes()//'
without "a directory move reads its new ancestors" fs 's/while ancestor != Ino::ROOT/while ancestor != Ino::ROOT \&\& seen.is_empty()/'
without "authority counts from the swap" coordination 's/self.renewal.renewed_at = sent;/self.renewal.renewed_at = self.now;/'
without "validity stays within authority" coordination 's/(renewed_at + term - arrived).min(term)/(renewed_at + term - arrived).max(term)/'
without "silence counts only while the store answers" coordination 's/now < self.renewed_at + Timing::VALIDITY && !self.is_abstaining/!self.is_abstaining/;s/sighting.first_seen.max(answering_since);/sighting.first_seen;/;s/first_read >= SECOND_LOOK/first_read >= SECOND_LOOK * 0/'
without "an fsync needs validity" coordination 's/self.transact(|_| Ok::<_, Unavailable>(())).await?;//'
without "unlocking commits" fs 's/let committed = self.commit_inode(ino).await;/let committed = Ok(());/'
without "an offer brings what it depends on" coordination 's/depends_on: origin.depends_on.clone()/depends_on: Frontier([(id.writer, id.sequence)].into())/'
without "a view is kept only on the same index" coordination 's/progress.revision >= self.index_revision/progress.revision + 99 >= self.index_revision/'
without "only recent leases are declared" coordination 's/vouched_in.0 + 1 < epoch.0/vouched_in.0 + 9 < epoch.0/'
without "a leaver declares no leases" coordination 's/writer.retained = None;/let _ = writer;/'
without "a visitor reads the head for every call" coordination 's/vigil.confirmed_by >= look/vigil.confirmed_by >= look.min(Look(0))/'
without "a visitor reads the lanes" coordination 's/tails.catch_up(&self.setup.store).await.map_err(|error| error.to_string())?;//'
without "a visitor reads the lanes for every call" upkeep 's/self.beyond.as_ref() == Some(&slots)/self.beyond.is_some()/'
without "a visitor shows only what is durable" coordination 's/Ok(result) if shared.setup.may_store/Ok(result) if shared.setup.may_store | true/'
without "a visitor is waited out" coordination 's/peer.is_live() && self.now >= peer.valid_until/peer.is_live()/'

# The fixes for what the simulator found.
without "fix for equal directory times" format 's/STEP_BITS: u32 = 15/STEP_BITS: u32 = 1/'
without "fix for the orphan poll" coordination 's/&& self.peers\[&writer\].standing != Standing::Joined//'
without "fix for the last swap" coordination 's/self.steward_seen.1 >= 2/self.steward_seen.1 >= 1/;s/seen.first_read < JUST_NOW/seen.first_read < JUST_NOW * 99/'
without "fix for stray errors" coordination 's/(state.now - sighting.first_seen).max(age)/(state.now - still_since)/'
without "fix for half-swept orphans" fs 's/require(present == allocated, libc::ESTALE)/Ok(())/'
without "fix for the second wait" coordination 's/ && !stood_aside//'
without "fix for the wrong successor" coordination 's/(is_settled || link.address/(is_settled | true || link.address/'
without "fix for giving up early" coordination 's/self.revived_at = state.now;//'
without "fix for a deposed sealer" coordination 's/while self.host.now() >= \*self.mandate.lock()/while false \&\& self.host.now() >= *self.mandate.lock()/'
without "fix for latent seals" coordination 's/self.probe_lane(state);//'
without "fix for previews under a carried change" coordination 's/sequence_through(ticket);/sequence_through(0);/'
without "fix for kept names" coordination 's/_ => Holders::default().raised(seat, \*mode)/_ => holders.raised(seat, *mode)/'
without "fix for the locks of strays" coordination 's/!is_member && self.roster.has_strays/false/'
without "fix for wars of succession" coordination 's/age.min(now - followed)/age.max(now - followed)/'
without "fix for idle mounts" coordination 's/else { is_heard }/else { is_heard | true }/'
without "fix for a steward that stopped again" coordination 's/seen.first_read < JUST_NOW/seen.first_read < JUST_NOW * 99/'
without "fix for stuck successors" coordination 's/.filter(|_| !is_forgetting)//'
without "fix for a stuck steward" coordination 's/self.host_is_stuck() &&/self.host_is_stuck() \& false \&\&/'
without "fix for a leaver that is cut off" coordination 's/=> LEAVER_DEFERENCE/=> LEAVER_DEFERENCE * 0/;s/now - at < MENDING/now - at < MENDING * 0/'
without "fix for a successor that is cut off" coordination 's/self.is_live()\n *&& (self.has_refused/self.is_live() \&\& self.standing != Standing::Joined \&\& (self.has_refused/'
exit $missed
