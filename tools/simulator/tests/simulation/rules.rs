//! One scenario for each of the protocol's delicate rules. Each shows from the mounts' own log that
//! it got as far as the rule.

use std::time::Duration;

use tarn_simulator::Activity::*;
use tarn_simulator::Fault::*;
use tarn_simulator::Target::{All, Bystander, Logging, Member, ReadOnlyMount, Steward};
use tarn_simulator::{CutKind, Outage};

use crate::scenario::Scenario;

const SHARING: &str = "which lanes are used share=true";
const DEPOSED: &str = "another mount has taken over";

#[test]
fn sealing_the_shared_lane_fills_its_whole_window() {
    Scenario::new()
        .doing(&[Append, Read])
        .with(|plan| (plan.mounts, plan.service.late) = (4, 0.05))
        .strike(200, Steward, PowerLoss, 1000)
        .strike(0, Steward, StoreCut(Outage::Storm), 300)
        .rushing()
        .reaches(&[SHARING, "whole window with seals"]);
}

#[test]
fn a_newcomer_has_no_id_until_the_head_lists_it() {
    Scenario::new()
        .strike(0, Logging("registering a newcomer"), Pause, 6000)
        .strike(500, Member, Kill, 100)
        .reaches(&["registering a newcomer", DEPOSED]);
}

#[test]
fn a_mount_may_leave_with_a_put_unsettled_once_its_batches_are_durable() {
    Scenario::new()
        .doing(&[Append, Rewrite, Read])
        .with(|plan| (plan.service.late, plan.service.lost_reply) = (0.1, 0.1))
        .strike(2000, Member, Leave, 100)
        .strike(3000, Member, Leave, 100)
        .reaches(&["asking to leave is_sending=true"]);
}

#[test]
fn a_join_for_an_earlier_epoch_or_link_is_ignored() {
    Scenario::new()
        .with(|plan| plan.mounts = 4)
        .strike(1000, All, Cut(CutKind::Laggy), 25_000)
        .strike(1000, Steward, Leave, 100)
        .strike(4000, All, Reset, 0)
        .strike(6000, Steward, StoreCut(Outage::Silent), 4000)
        .reaches(&["ignoring a stale join"]);
}

#[test]
fn fresh_inode_numbers_are_an_ordinary_grant() {
    Scenario::new()
        .doing(&[Create, Directory, List, Stat])
        .strike(1000, Steward, Leave, 100)
        .strike(2000, All, Reset, 0)
        .reaches(&["fresh inode numbers", "joined the volume epoch=2"]);
}

#[test]
fn no_mount_shows_an_old_directory_time_though_one_is_cut_off() {
    Scenario::new()
        .doing(&[Create, Stat, Stat])
        .with(|plan| plan.workload.rest_max_ms = 150)
        .strike(1500, Member, Cut(CutKind::Mute), 5000)
        .reaches(&["suspending a mount"]);
}

#[test]
fn an_offered_batch_outlives_its_writer_and_is_applied_once() {
    Scenario::new()
        .doing(&[Append, Locked, Read])
        .strike(1400, Steward, StoreCut(Outage::Storm), 4000)
        .strike(1450, Member, Kill, 0)
        .strike(1500, Member, Kill, 0)
        .with(|plan| plan.service.slow = 0.1)
        .reaches(&["another mount's batch first", "a second copy", "suspending a mount"]);
}

#[test]
fn a_carried_batch_is_stored_ahead_of_what_depends_on_it() {
    let without_store = || {
        Scenario::new()
            .doing(&[Append, Rename, Replace, Read])
            .strike(1000, Steward, StoreCut(Outage::Silent), 5000)
            .strike(1000, Member, StoreCut(Outage::Silent), 5000)
            .strike(2000, Member, Kill, 0)
    };
    without_store().reaches(&["another mount's batch first"]);
    without_store()
        .strike(2500, Steward, Cut(CutKind::Both), 5000)
        .reaches(&["another mount's batch first", "this mount has lapsed"]);
}

#[test]
fn locks_survive_a_change_of_steward_and_end_with_a_seal() {
    Scenario::new()
        .doing(&[Locked])
        .strike(1000, Steward, Leave, 100)
        .strike(2000, Member, Pause, 8000)
        .reaches(&["joined the volume epoch=2", "that it was alive"]);
}

#[test]
fn an_open_orphan_is_not_reclaimed() {
    Scenario::new().doing(&[Rewrite, Orphan]).reaches(&["sparing an orphan"]);
}

#[test]
fn read_lease_counts_from_when_it_was_asked_for() {
    Scenario::new()
        .doing(&[Rewrite, Read, Stat])
        .with(|plan| plan.network_delay_max_ms = 60)
        .strike(2000, Member, Pause, 5000)
        .strike(8000, Member, Cut(CutKind::Deaf), 5000)
        .reaches(&["a read lease ran out on its way"]);
}

#[test]
fn silence_counts_only_while_the_store_answers() {
    Scenario::new()
        .strike(2000, All, StoreDown(Outage::Silent), 10_000)
        .never(&["suspending a mount", DEPOSED])
        .reaches(&["cannot read the head"]);
}

#[test]
fn a_seal_is_never_deleted() {
    Scenario::new()
        .doing(&[Append, Rewrite, Read])
        .strike(1000, Member, Isolate, 14_000)
        .strike(7000, Steward, Cleanup, 6000)
        .reaches(&["suspending a mount", "sending deletions"]);
    // That zombie nearly always hears of its eviction first. This one gets only the store back,
    // and meets its seal if it sends its commit again before it next reads the head.
    let with_store_back_after = |ms| {
        Scenario::new()
            .with(|plan| plan.mounts = 2)
            .doing(&[Append, Rewrite, Read])
            .strike(1000, Member, Cut(CutKind::Both), 18_000)
            .strike(1000, Member, StoreCut(Outage::Silent), ms)
            .strike(7000, Steward, Cleanup, 6000)
    };
    with_store_back_after(14_000).reaches(&["sending deletions"]);
    with_store_back_after(15_250).reaches(&["found a seal", "sending deletions"]);
}

#[test]
fn a_slow_sealer_ends_no_lane() {
    let paused = || {
        Scenario::new()
            .with(|plan| plan.mounts = 4)
            .doing(&[Append, Rewrite, Read, Collect])
            .strike(1000, Member, Cut(CutKind::Both), 5000)
            .strike(1000, Logging("suspending a mount"), Pause, 16_000)
    };
    paused().reaches(&["suspending a mount", "sending deletions", "its successor has called"]);
    // This one carries on for longer once it has woken.
    paused().strike(1000, Logging("suspending a mount"), Cut(CutKind::Both), 18_000).reaches(&[
        "suspending a mount",
        "sending deletions",
        DEPOSED,
    ]);
}

#[test]
fn authority_counts_from_when_the_swap_was_sent() {
    Scenario::new()
        .doing(&[SetMode, Rewrite, Stat, Stat])
        .with(|plan| (plan.workload.rest_max_ms, plan.service.delay_max_ms) = (100, 100))
        .strike(2000, Steward, Cleanup, 100)
        .strike(2000, Logging("sending a run of the index"), Pause, 8000)
        .reaches(&["Pause strikes", DEPOSED]);
}

#[test]
fn an_unanswered_recall_stops_read_lease() {
    Scenario::new()
        .doing(&[Directory, MoveDirectory, Stat, Stat])
        .strike(1500, Member, Jam, 2000)
        .reaches(&["withholding a read lease"]);
}

#[test]
fn a_sealed_mounts_keys_move_only_once_its_read_lease_has_run_out() {
    Scenario::new()
        .doing(&[SetMode, Rewrite, Stat, Stat])
        .with(|plan| {
            (plan.workload.programs, plan.workload.names, plan.workload.rest_max_ms) = (1, 1, 150);
        })
        .strike(1500, Member, Cut(CutKind::HalfOpen), 4000)
        .reaches(&["did not join in time"]);
}

#[test]
fn a_silent_reader_is_waited_out_and_resumes() {
    Scenario::new()
        .doing(&[Read, Read, Stat, Stat, List, Rewrite])
        .strike(1500, Member, Pause, 8000)
        .reaches(&["resuming after"]);
}

#[test]
fn a_successor_waits_out_the_read_lease_that_its_predecessor_gave() {
    Scenario::new()
        .doing(&[Rewrite, Read, Stat, Stat])
        .with(|plan| (plan.mounts, plan.workload.rest_max_ms) = (2, 150))
        .strike(1500, All, Cut(CutKind::Misleading), 4000)
        .strike(1500, Member, Kill, 0)
        .reaches(&["writes must wait", DEPOSED]);
}

#[test]
fn a_steward_that_leaves_waits_out_the_read_lease_that_it_inherited() {
    Scenario::new()
        .doing(&[Read, Stat])
        .with(|plan| plan.mounts = 1)
        .strike(1000, Steward, Kill, 0)
        .strike(2000, Steward, Leave, 0)
        .reaches(&["retiring has_strays=true"]);
}

#[test]
fn a_long_pause_lapses_a_mount_even_if_nobody_took_over() {
    Scenario::new()
        .doing(&[Sync, Append, Read])
        .with(|plan| plan.mounts = 1)
        .strike(1000, All, Pause, 40_000)
        .reaches(&["this mount has lapsed"]);
}

#[test]
fn a_revived_mount_acknowledges_nothing_through_its_old_files() {
    Scenario::new()
        .with(|plan| plan.rejoins = true)
        .strike(1000, Member, Isolate, 36_000)
        .strike(39_000, Steward, Pause, 36_000)
        .reaches(&["this mount writes again"]);
}

#[test]
fn a_deposed_steward_that_carries_on_cleaning_does_no_harm() {
    Scenario::new()
        .doing(&[Rewrite, Replace, Read, Collect])
        .with(|plan| plan.workload.rest_max_ms = 1500)
        .strike(1000, Logging("sending moved chunks"), Pause, 10_000)
        .strike(14_000, Logging("sending deletions"), Pause, 10_000)
        .reaches(&["sending moved chunks", "sending deletions", DEPOSED]);
}

#[test]
fn a_zombies_packs_are_its_own_until_its_lane_ends() {
    Scenario::new()
        .doing(&[Rewrite, Read])
        .with(|plan| {
            plan.workload.large_writes = (1, 8 << 20);
            plan.workload.rest_max_ms = 1000;
            plan.workload.names = 4;
        })
        .strike(0, Logging("sending a pack"), Pause, 2000)
        .strike(500, Steward, Cleanup, 4000)
        .strike(2000, Steward, Cleanup, 4000)
        .reaches(&["Pause strikes", "sending a pack", "sending deletions"]);
}

#[test]
fn a_read_only_mount_reads_the_head_for_every_call_until_there_is_a_steward() {
    Scenario::new()
        .with(|plan| (plan.mounts, plan.read_only_mounts, plan.workload.rest_max_ms) = (1, 2, 300))
        .strike(1000, Steward, Leave, 5000)
        .reaches(&["the volume is paused", "its mount is leaving", "volume epoch=2 writer=6"]);
}

#[test]
fn a_read_only_mount_reads_the_lanes_of_a_crashed_volume_until_it_is_recovered() {
    Scenario::new()
        .with(|plan| (plan.mounts, plan.read_only_mounts, plan.workload.rest_max_ms) = (1, 2, 300))
        .strike(1500, Steward, Kill, 40_000)
        .reaches(&["will read the lanes", "joined the volume epoch=2"]);
}

#[test]
fn a_read_only_mount_follows_the_lanes_of_writers_that_were_only_cut_off() {
    Scenario::new()
        .doing(&[Append, Replace, Create])
        .with(|plan| (plan.mounts, plan.read_only_mounts, plan.workload.rest_max_ms) = (2, 2, 100))
        .strike(1500, Steward, StoreCut(Outage::Silent), 9000)
        .strike(1500, Member, StoreCut(Outage::Silent), 8000)
        .reaches(&["will read the lanes"]);
}

#[test]
fn a_read_only_mount_shows_nothing_that_it_could_not_save() {
    let without_store = || {
        Scenario::new()
            .doing(&[Append, Replace, Create])
            .with(|plan| (plan.read_only_mounts, plan.workload.rest_max_ms) = (2, 200))
            .strike(1000, Steward, StoreCut(Outage::Silent), 7000)
    };
    without_store().reaches(&["dropping what this read-only mount carried"]);
    without_store()
        .strike(2500, Steward, Cut(CutKind::Both), 5500)
        .reaches(&["dropping what this read-only mount carried"]);
    // By then another mount is usually the steward, so this cut comes before the takeover.
    without_store()
        .strike(1500, Steward, Cut(CutKind::Both), 6500)
        .reaches(&["dropping what this read-only mount carried", "resuming after the batches"]);
}

#[test]
fn a_silent_read_only_mount_is_waited_out_before_the_volume_closes() {
    Scenario::new()
        .doing(&[SetMode, Rewrite])
        .with(|plan| (plan.mounts, plan.read_only_mounts, plan.workload.rest_max_ms) = (1, 1, 100))
        .strike(1500, ReadOnlyMount, Cut(CutKind::Deaf), 6000)
        .strike(1500, Steward, Leave, 0)
        .reaches(&["its mount is leaving", "joined the volume epoch=2"]);
}

#[test]
fn a_handover_survives_the_loss_of_any_party_to_it() {
    for cue in ["the steward is retiring", "no longer the steward", "is now the steward"] {
        for fault in [Kill, Pause, Reset, Cut(CutKind::HalfOpen), StoreCut(Outage::Stalled)] {
            Scenario::new()
                .doing(&[Append, SetMode, Replace, Read, Stat])
                .with(|plan| (plan.mounts, plan.aftermath) = (4, Duration::from_secs(1)))
                .strike(500, Steward, Leave, 100)
                .strike(500, Logging(cue), fault, 4000)
                .strike(500, Bystander(cue), fault, 4000)
                .reaches(&["the steward is retiring", "joined the volume epoch=2"]);
        }
    }
}

#[test]
fn a_struggling_store_gets_nobody_sealed_though_stewards_come_and_go() {
    use Outage::{Crawling, Sluggish, WriteStorm};
    for (outages, for_ms) in [([WriteStorm, Sluggish], 40_000), ([WriteStorm, Crawling], 10_000)] {
        let scenario = Scenario::new().with(|plan| plan.mounts = 6);
        (outages.into_iter())
            .fold(scenario, |it, outage| it.strike(1500, All, StoreDown(outage), for_ms))
            .never(&["suspending a mount", "has lapsed"])
            .reaches(&["joined the volume epoch=2"]);
    }
}

#[test]
fn a_postponed_reader_sees_every_change_whatever_becomes_of_the_steward() {
    for fault in [Kill, Pause, Leave] {
        Scenario::new()
            .doing(&[Append, Read])
            .with(|plan| (plan.mounts, plan.workload.large_writes) = (4, (400, 20_000)))
            .strike(0, Logging("postponing a grant"), fault, 3000)
            .rushing()
            .reaches(&[SHARING, "postponing a grant"]);
    }
}
