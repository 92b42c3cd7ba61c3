//! The protocol keeps its promises, and would not without any one of its rules.

use clap::ValueEnum;
use tarn_model::{Promise, Rule, SCENARIOS, Scenario, check};

#[test]
fn half_of_the_small_scenarios_keep_the_promises_and_reach_their_milestones() {
    check_every_other_small_scenario(0);
}

#[test]
fn so_do_the_other_small_scenarios() {
    check_every_other_small_scenario(1);
}

/// Together they are the suite's longest test, so the halves run side by side.
fn check_every_other_small_scenario(first: usize) {
    for scenario in SCENARIOS.iter().filter(|scenario| !scenario.is_large).skip(first).step_by(2) {
        let outcome = check(scenario, None, Promise::value_variants(), 4);
        assert!(outcome.counterexample.is_none(), "{}: {outcome:#?}", scenario.name);
        assert_eq!(outcome.missed, [], "{}", scenario.name);
    }
}

#[test]
fn removing_any_rule_breaks_a_promise() {
    for &rule in Rule::value_variants() {
        let (name, promise) = consequence(rule);
        let scenario = Scenario::named(name).filter(|scenario| !scenario.is_large).unwrap();
        // One thread finds the same counterexample every time.
        let broken = check(scenario, Some(rule), &[promise], 1).counterexample;
        assert!(broken.is_some(), "{promise:?} holds without {rule:?}, in {name}");
    }
}

/// Where to look, and the promise that it is for.
fn consequence(rule: Rule) -> (&'static str, Promise) {
    use Promise::*;
    use Rule::*;
    match rule {
        AcknowledgeInOrder => ("eviction", Durable),
        SealBeforeLeasesMove => ("eviction", Durable),
        KeepSeals => ("eviction", Durable),
        StoreCarriedBeforeLeaving => ("turnover", Durable),
        CarryNothingAfterLeaving => ("last-look", Durable),
        SwapConditionally => ("takeover", Fenced),
        RegisterBeforeWelcome => ("turnover", Durable),
        RecordSealBeforeLocksMove => ("takeover", Fenced),
        RecordSealBeforePublishing => ("bringing", Ordered),
        RecordSealBeforeServing => ("old-leases", Exclusive),
        DeleteOnlyCommittedGarbage => ("eviction", Durable),
        KeepSlotsOfLaterParts => ("parts", Durable),
        OfferBeforeRelease => ("leases", Fresh),
        CarryBeforeGrant => ("leases", Fresh),
        DependOnEarlierOffers => ("carrying", Ordered),
        DependOnGrantedOffers => ("chains", Ordered),
        StoreWhatIsCarried => ("leases", Ordered),
        IgnoreCopies => ("leases", Ordered),
        StayListedWhileOnOffer => ("eviction", Durable),
        CrossedGrantsStand => ("leases", Fresh),
        AccountForEveryLane => ("takeover", Fresh),
        RecoverInStampOrder => ("takeover", Ordered),
        ShunOlderEpochs => ("rivals", Fresh),
        RefuseJoinsOfOtherEpochs => ("late-joins", Fresh),
        RefuseOvertakenJoins => ("late-joins", Fresh),
        DeclareNothingAfterLeaving => ("handover", Exclusive),
        KeepViewOnlyOnSameIndex => ("catching-up", Ordered),
        BringOwnOffers => ("bringing", Ordered),
        BringWhatIsCarried => ("bringing", Durable),
        OfferUnguardedSecrets => ("bringing", Fresh),
        SetOffersAside => ("bringing", Fresh),
        KeepOffersOfAbsent => ("bringing", Fresh),
        KeepPlaceOfKnownOffers => ("reunion", Ordered),
        DependOnKnownOffers => ("reunion", Ordered),
        IgnoreOffersOfUnlisted => ("latecomer", Ordered),
        DropBatchesOfUnlisted => ("latecomer", Ordered),
        ReportUntoldSlots => ("catching-up", Ordered),
        ReapplyUntoldSlots => ("catching-up", Fresh),
        ReapplyOutbox => ("catching-up", Fresh),
        ResumeBeyondLatePuts => ("resuming", Once),
        ResumeWhenCheckpointed => ("resuming", Durable),
        ResumeWhenNothingIsOnOffer => ("resuming", Once),
        RecordResumptionBeforeWelcome => ("resuming", Durable),
        KeepLocksWhileListed => ("locks", Fenced),
        RecordDismissalBeforeLocksMove => ("locks", Fenced),
        WaitForTheKeeper => ("keeping", Spared),
        OfferKeptWhenLinkEnds => ("keeping", Spared),
        KeepCopiesOfKnownOffers => ("deputy", Ordered),
        SendDeputyWhatIsCarried => ("deputy", Ordered),
        DeputyBringsItsCopies => ("deputy", Spared),
        SuspendedDeputyDropsItsCopies => ("stale-copies", Once),
        OfferLostBatches => ("keeping", Punctual),
        PromiseNothingWhileSuspended => ("keeping", Punctual),
        LapseIfKeysWereUsed => ("keeping", Punctual),
        StrangersMayHaveHeldAnything => ("records", Punctual),
        LapseWithoutARecord => ("records", Punctual),
        LeaveRecordsToOneEpoch => ("records", Punctual),
        SalvageOnlyUnusedKeys => ("two-stalls", Punctual),
        SalvageEarlierBatchesToo => ("salvage", Ordered),
        LapseOverLostCarriedBatches => ("two-stalls", Punctual),
        CutOffOnResuming => ("reused-numbers", Punctual),
        CutOffOnDismissal => ("two-stalls", Punctual),
        ReadOnlyMountsDeclareNothing => ("read-only", Fresh),
        WaitOutReadOnlyMounts => ("read-only", Fresh),
        LookForEveryCall => ("polling", Fresh),
        LookAtLanes => ("polling", Fresh),
        LookUntilNothingIsNew => ("wake", Ordered),
        LookAtHeadLast => ("polling", Fresh),
        GiveReadLeaseWithinAuthority => ("clocks", Fresh),
        CountAuthorityFromSending => ("clocks", Fresh),
        CountReadLeaseFromAsking => ("clocks", Fresh),
        WaitOutSealedMount => ("eviction", Fresh),
        WaitOutStrays => ("takeover", Fresh),
        LeaveStraysTheirLocks => ("takeover", Fenced),
        VoidCachesBeforeTheWill | WaitOutTheOtherStrays => ("deaths", Fresh),
        RecordStrayReadLease => ("strays", Fresh),
    }
}
