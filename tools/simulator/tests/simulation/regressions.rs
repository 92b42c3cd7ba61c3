//! The situations in which the simulator found bugs. A seed stops meaning the same thing as soon
//! as the code changes, so each is kept as a plan.

use std::time::Duration;

use tarn_simulator::Activity::*;
use tarn_simulator::Fault::*;
use tarn_simulator::Target::{All, Bystander, Logging, Member, ReadOnlyMount, Steward};
use tarn_simulator::{CutKind, Ending, Outage, Side, run};

use crate::scenario::Scenario;

#[test]
fn two_mounts_changes_give_a_directory_different_times() {
    Scenario::new()
        .doing(&[Create, Unlink, Rewrite, Directory, Stat, Stat, Sync])
        .with(|plan| {
            (plan.mounts, plan.workload.depth, plan.workload.names) = (6, 0.0, 4);
            plan.workload.programs = 1;
            plan.hardware.skew = Duration::from_secs(10_000);
        })
        .reaches(&[]);
}

#[test]
fn a_dead_stewards_last_swap_is_no_sign_of_life() {
    Scenario::new()
        .with(|plan| {
            (plan.ending, plan.aftermath) = (Ending::Crash, Duration::from_millis(1050));
            (plan.service.delay_max_ms, plan.service.slow) = (100, 0.1);
        })
        .strike(0, All, Cleanup, 0)
        .reaches(&[]);
}

#[test]
fn a_successor_that_stood_aside_does_not_wait_all_over_again() {
    Scenario::new()
        .with(|plan| {
            (plan.mounts, plan.ending) = (4, Ending::Crash);
            plan.aftermath = Duration::ZERO;
            plan.workload.rest_max_ms = 3000;
        })
        .strike(1200, All, PowerLoss, 0)
        .reaches(&["did not join in time"]);
}

#[test]
fn mounts_follow_whoever_wins_an_epoch_that_was_meant_for_another() {
    let losing_store = |victim| {
        Scenario::new()
            .doing(&[Locked, Append])
            .with(|plan| plan.mounts = 4)
            .strike(1000, Steward, Leave, 0)
            .strike(1000, victim, StoreCut(Outage::Failing), 10_000)
    };
    losing_store(Member).reaches(&["its mount is leaving"]);
    losing_store(Bystander("its mount is leaving")).reaches(&["its mount is leaving"]);
    losing_store(Bystander("naming a successor"))
        .reaches(&["its mount is leaving", "cannot read the head"]);
}

#[test]
fn a_newcomer_does_not_give_up_on_a_steward_that_has_just_come_back() {
    Scenario::new()
        .with(|plan| (plan.mounts, plan.service.delay_max_ms) = (6, 10))
        .strike(0, Logging("this mount is now the steward"), Isolate, 6000)
        .reaches(&["registering a newcomer"]);
}

#[test]
fn stray_store_errors_do_not_put_off_a_takeover() {
    Scenario::new()
        .with(|plan| (plan.mounts, plan.service.throttled) = (1, 0.2))
        .strike(1000, Steward, PowerLoss, 0)
        .with(|plan| plan.aftermath = Duration::from_secs(25))
        .reaches(&["joined the volume epoch=2"]);
}

#[test]
fn a_steward_leaves_promptly_though_its_likely_successors_have_lost_the_store() {
    Scenario::new()
        .strike(1000, Member, StoreCut(Outage::Unanswered), 24_000)
        .strike(1000, Member, StoreCut(Outage::Unanswered), 32_000)
        .strike(2000, Steward, Leave, 1000)
        .strike(2000, Logging("this mount is now the steward"), Leave, 20_000)
        .reaches(&["no other mount can reach the store"]);
}

#[test]
fn a_read_only_mount_that_is_mounting_gives_the_writers_time_to_take_over() {
    Scenario::new()
        .with(|plan| (plan.mounts, plan.read_only_mounts) = (4, 1))
        .strike(1000, ReadOnlyMount, Kill, 100)
        .strike(1000, Logging("registering a newcomer"), Pause, 6000)
        .reaches(&["joined the volume epoch=2"]);
}

#[test]
fn a_steward_without_the_store_does_not_keep_calling_its_read_only_mounts_away_from_it() {
    Scenario::new()
        .with(|plan| (plan.mounts, plan.read_only_mounts) = (1, 2))
        .with(|plan| (plan.service.delay_max_ms, plan.network_delay_max_ms) = (80, 1))
        .strike(1500, Steward, StoreCut(Outage::Silent), 40_000)
        .reaches(&["will read the lanes"]);
}

#[test]
fn a_read_only_mount_sits_out_a_short_outage() {
    Scenario::new()
        .with(|plan| (plan.mounts, plan.read_only_mounts) = (1, 2))
        .strike(500, Steward, Leave, 15_000)
        .strike(5000, All, StoreDown(Outage::Silent), 10_000)
        .reaches(&["the volume is paused", "still waiting for the steward"]);
}

#[test]
fn a_store_that_turns_most_requests_away_costs_no_mount_its_lease() {
    let Scenario(plan) = Scenario::new()
        .with(|plan| (plan.service.throttled, plan.aftermath) = (0.7, Duration::from_secs(40)));
    for seed in 0..8 {
        let outcome = run(&plan, seed);
        let upsets = ["has lapsed", "suspending a mount", "another mount has taken over"];
        let upset = upsets.into_iter().find(|words| outcome.mentions(words) > 0);
        let wrong = outcome.violations.iter().find(|it| !it.starts_with("progress"));
        assert_eq!((upset, wrong), (None, None), "{}seed {seed}", outcome.transcript());
    }
}

#[test]
fn read_only_mounts_come_and_go_while_idle_writers_have_yet_to_notice_a_dead_steward() {
    Scenario::new()
        .with(|plan| {
            (plan.mounts, plan.read_only_mounts, plan.aftermath) = (2, 1, Duration::from_secs(15));
            (plan.workload.rest, plan.workload.rest_max_ms) = (1.0, 400_000);
        })
        .strike(6000, Steward, PowerLoss, 30_000)
        .strike(6000, ReadOnlyMount, Leave, 0)
        .reaches(&["could not say goodbye", "joined the volume epoch=2"]);
}

#[test]
fn a_store_whose_clock_has_jumped_starts_no_war_of_succession() {
    Scenario::new()
        .with(|plan| plan.mounts = 5)
        .strike(0, All, StoreDown(Outage::Misdated), 5000)
        .strike(1000, Member, Kill, 0)
        .never(&["this mount is now the steward epoch=12"])
        .reaches(&["its lease ran out long ago"]);
}

#[test]
fn a_steward_whose_own_mount_cannot_answer_gives_way() {
    let jammed = |target| Scenario::new().strike(1000, target, Jam, 40_000);
    jammed(Steward).reaches(&["its own mount is stuck", "joined the volume epoch=2"]);
    // Here it is a successor.
    jammed(Member).strike(1010, Steward, PowerLoss, 20_000).reaches(&["its own mount is stuck"]);
    // Here a newcomer takes over first.
    jammed(Member).strike(1010, Steward, Kill, 0).reaches(&["suspending a mount"]);
}

#[test]
fn a_steward_that_is_leaving_names_a_stuck_successor_only_once() {
    // The mount has been stuck for long enough to let others take over first.
    let scenario = Scenario::new()
        .doing(&[Stat])
        .with(|plan| plan.mounts = 2)
        .strike(1000, Member, Jam, 40_000)
        .strike(6000, Steward, Leave, 30_000);
    for seed in 0..40 {
        let outcome = run(&scenario.0, seed);
        assert!(outcome.mentions("naming a successor") <= 1, "{}seed {seed}", outcome.transcript());
    }
    scenario.reaches(&["the only other writer did not take over"]);
}

#[test]
fn idle_mounts_replace_a_steward_that_is_cut_off_before_it_can_seal_them() {
    Scenario::new()
        .doing(&[SetMode, Append])
        .with(|plan| (plan.workload.rest, plan.workload.rest_max_ms) = (1.0, 60_000))
        .strike(5000, Steward, Cut(CutKind::Both), 45_000)
        .reaches(&["another mount has taken over"]);
}

#[test]
fn a_steward_that_is_cut_off_as_it_leaves_seals_nobody() {
    let cues = ["naming a successor", "its mount is leaving"];
    let cuts = cues.into_iter().flat_map(|cue| [3500, 4500, 5500, 6500].map(|ms| (cue, ms)));
    for (seed, (cue, cut_ms)) in (0..24).flat_map(|seed| cuts.clone().map(move |cut| (seed, cut))) {
        let Scenario(plan) = Scenario::new()
            .with(|plan| {
                (plan.mounts, plan.workload.rest, plan.workload.rest_max_ms) = (4, 0.1, 100)
            })
            .strike(900, Logging(cue), Cut(CutKind::Both), cut_ms)
            .strike(1000, Steward, Leave, 30_000);
        let outcome = run(&plan, seed);
        // It may be sealed itself.
        let is_right = outcome.violations.is_empty() && outcome.mentions("suspending a mount") <= 1;
        assert!(is_right, "{}seed {seed}: {:?}", outcome.transcript(), outcome.violations);
    }
}

#[test]
fn a_successor_that_is_cut_off_while_mounts_are_joining_seals_nobody() {
    // The pause makes one mount's join late.
    let Scenario(plan) = Scenario::new()
        .with(|plan| (plan.mounts, plan.workload.rest, plan.workload.rest_max_ms) = (5, 0.1, 100))
        .strike(900, Bystander("the steward is retiring"), Pause, 600)
        .strike(900, Logging("now the steward epoch=2"), Cut(CutKind::Both), 8000)
        .strike(1000, Steward, Leave, 30_000);
    for seed in 0..24 {
        let outcome = run(&plan, seed);
        let transcript = outcome.transcript();
        let speaker = |line: &str| line.split_whitespace().nth(1).map(str::to_owned);
        let says = |words| transcript.lines().filter(move |line| line.contains(words));
        let successor = says("now the steward epoch=2").next().and_then(speaker);
        let has_sealed = says("suspending a mount").any(|line| speaker(line) == successor);
        assert!(outcome.violations.is_empty() && !has_sealed, "{transcript}seed {seed}");
    }
}

#[test]
fn a_mount_that_waits_longer_than_a_lease_for_its_welcome_does_not_begin_lapsed() {
    Scenario::new()
        .doing(&[Stat])
        .strike(1000, All, Kill, 100)
        .strike(1000, All, StoreDown(Outage::HeadOnly), 36_000)
        .never(&["has lapsed"])
        .reaches(&["joined the volume epoch=2"]);
}

#[test]
fn no_mount_lapses_on_a_store_that_takes_seconds_over_every_request() {
    for mounts in [1, 3] {
        Scenario::new()
            .doing(&[Stat])
            .with(|plan| plan.mounts = mounts)
            .strike(2000, All, StoreDown(Outage::Swamped), 120_000)
            .never(&["has lapsed"])
            .reaches(&["still waiting for the steward"]);
    }
}

#[test]
fn a_takeover_seals_no_writer_for_being_slow_to_store() {
    let working = || {
        Scenario::new().with(|plan| {
            (plan.mounts, plan.workload.rest, plan.workload.rest_max_ms) = (5, 0.1, 100);
        })
    };
    let sealed = ["suspending a mount", "has lapsed"];
    working()
        .strike(1000, Member, StoreCut(Outage::Stalled), 9000)
        .strike(1000, Steward, StoreCut(Outage::Stalled), 9000)
        .never(&sealed)
        .reaches(&["joined the volume epoch=2"]);
    working()
        .strike(1000, Member, StoreCut(Outage::Silent), 9000)
        .strike(1100, Steward, Leave, 100)
        .never(&sealed)
        .reaches(&["joined the volume epoch=2"]);
}

#[test]
fn a_steward_that_hears_but_is_not_heard_is_replaced_before_it_can_seal() {
    for rest_max_ms in [100, 60_000] {
        Scenario::new()
            .with(|plan| (plan.mounts, plan.workload.rest_max_ms) = (5, rest_max_ms))
            .strike(3000, Steward, Cut(CutKind::Mute), 20_000)
            .never(&["did not give back a lease"])
            .reaches(&["another mount has taken over"]);
    }
}

#[test]
fn newcomers_that_refuse_each_other_take_over_only_once_each() {
    Scenario::new()
        .with(|plan| plan.mounts = 7)
        .strike(20, All, Cut(CutKind::Misleading), 3000)
        .never(&["this mount is now the steward epoch=20"])
        .reaches(&["suspending a mount: it is gone"]);
}

#[test]
fn mounts_that_are_stuck_leave_the_office_to_one_that_is_not() {
    Scenario::new()
        .with(|plan| plan.mounts = 5)
        .strike(500, Member, Leave, 5000)
        .strike(1000, All, Jam, 45_000)
        .reaches(&["its own mount is stuck", "naming a successor"]);
}

#[test]
fn a_lone_writer_that_is_stuck_lets_its_read_only_mounts_read_the_lanes() {
    Scenario::new()
        .with(|plan| (plan.mounts, plan.read_only_mounts) = (1, 2))
        .strike(1000, Steward, Jam, 45_000)
        .reaches(&["its own mount is stuck", "every operation will read the lanes"]);
}

/// The simulated seconds from the first line with `from` to the next with `to`.
fn gap(transcript: &str, from: &str, to: &str) -> f64 {
    let mut lines = transcript.lines();
    let mut time_of = |words| -> f64 {
        let line = lines.find(|line| line.contains(words)).expect(transcript);
        line.split_whitespace().next().unwrap().parse().unwrap()
    };
    let began = time_of(from);
    time_of(to) - began
}

#[test]
fn a_renewal_that_nobody_was_told_of_hardly_delays_a_takeover() {
    // Some of these cuts come just before a swap of the head.
    for (seed, at_ms) in (0..).zip((2000..3000).step_by(25)) {
        let Scenario(plan) = Scenario::new()
            .with(|plan| (plan.mounts, plan.workload.rest_max_ms) = (8, 300))
            .with(|plan| plan.aftermath = Duration::ZERO)
            .strike(at_ms, Steward, Cut(CutKind::Both), 4000);
        let transcript = run(&plan, seed).transcript();
        let waited = gap(&transcript, " strikes process", "now the steward");
        assert!(waited < 2.6, "{transcript}seed {seed}: {waited} s");
    }
}

#[test]
fn a_silent_stewards_lane_is_read_while_it_is_waited_for() {
    for seed in 0..16 {
        let Scenario(plan) = Scenario::new().strike(3000, Steward, Pause, 6000).rushing();
        let transcript = run(&plan, seed).transcript();
        let took = gap(&transcript, "suspending a mount", "must wait for a sealed");
        let one_request = 2.0 * (plan.service.delay_max_ms + 2) as f64 / 1000.0;
        assert!(took < one_request, "{transcript}seed {seed}: {took} s");
    }
}

/// Nobody could have replaced it while it stood aside.
#[test]
fn a_steward_that_is_cut_off_stands_aside_again_after_an_outage() {
    let outages = [(1500, 10_000), (1500, 4000), (2300, 10_000), (2300, 4000), (3500, 5000)];
    for (seed, (outage_at, outage_ms)) in (0..8).flat_map(|seed| outages.map(|it| (seed, it))) {
        let Scenario(plan) = Scenario::new()
            .with(|plan| plan.mounts = 5)
            .strike(1000, Steward, Cut(CutKind::Both), 25_000)
            .strike(outage_at, All, StoreDown(Outage::Silent), outage_ms);
        let outcome = run(&plan, seed);
        assert!(outcome.violations.is_empty(), "{:#?}", outcome.violations);
        // The judge of progress excuses everybody when two faults overlap.
        let transcript = outcome.transcript();
        let mut seals = transcript.lines().filter(|line| line.contains("suspending a mount"));
        // It is sealed again only if it has resumed in between.
        let counts = 1..=1 + outcome.mentions("resuming after");
        let is_right =
            counts.contains(&seals.clone().count()) && seals.all(|line| line.ends_with("writer=1"));
        assert!(is_right, "{transcript}seed {seed}, {outage_ms} ms");
    }
}

/// It could still swap the head, so nobody replaced it, and nobody could be sealed.
#[test]
fn a_steward_that_is_cut_off_from_the_fast_log_alone_gives_way() {
    for outage in [Outage::Silent, Outage::Failing] {
        Scenario::new()
            .with(|plan| (plan.mounts, plan.fast_log) = (4, Some(Side::Log)))
            .strike(1000, Steward, StoreCut(outage), 45_000)
            .strike(1500, Member, Kill, 45_000)
            .reaches(&["the steward stands aside"]);
    }
}

/// It could not finish its recovery, nobody was welcomed who could be named, and it kept renewing.
#[test]
fn a_successor_that_is_cut_off_from_the_fast_log_stands_aside() {
    for outage in [Outage::Silent, Outage::Failing] {
        Scenario::new()
            .with(|plan| (plan.mounts, plan.fast_log) = (4, Some(Side::Log)))
            .strike(1000, Steward, Kill, 45_000)
            .strike(1000, Logging("this mount is now the steward"), StoreCut(outage), 45_000)
            .reaches(&["the steward stands aside"]);
    }
}

#[test]
fn a_mount_that_hears_no_steward_is_slow_to_depose_the_next() {
    let Scenario(plan) = Scenario::new()
        .with(|plan| plan.mounts = 5)
        .strike(500, Member, Leave, 5000)
        .strike(1000, All, Jam, 45_000);
    let failed: Vec<_> =
        (160..220).filter(|seed| !run(&plan, *seed).violations.is_empty()).collect();
    assert_eq!(failed, [0; 0]);
}

/// The only mount that can take over recovers at the pace of its own store.
#[test]
fn a_read_only_mount_does_not_wait_for_a_successor_whose_store_crawls() {
    Scenario::new()
        .with(|plan| (plan.mounts, plan.read_only_mounts, plan.fast_log) = (2, 1, Some(Side::Any)))
        .strike(1000, Member, StoreCut(Outage::Crawling), 45_000)
        .strike(1300, Steward, Kill, 45_000)
        .reaches(&[]);
}

/// Its port is closed, and it advertises the steward's host but cannot be found there.
#[test]
fn a_mount_that_passes_for_dead_outlasts_a_collection() {
    Scenario::new()
        .doing(&[Create, Rewrite, Unlink, Collect])
        .strike(1000, Member, Cut(CutKind::HalfOpen), 10_000)
        .reaches(&[]);
}
