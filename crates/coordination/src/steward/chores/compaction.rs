//! A compaction: survey the index, ask every mount which orphans it has open, and rewrite the rest.

use std::collections::BTreeSet;

use tarn_format::Ino;
use tarn_host::Moment;
use tarn_upkeep::{Compacted, Survey};

use super::context::Context;
use crate::message::ToMount;
use crate::steward::job::{Job, Running};
use crate::steward::peer::{Demand, Peer, Standing};
use crate::steward::peers::Peers;
use crate::timing;

pub(in crate::steward) struct Compaction {
    phase: Phase,
    /// The runs that the compaction in progress is rewriting.
    frozen_runs: usize,
    /// No compaction starts by itself before this.
    not_before: Moment,
    /// Until this, a read-only mount that the steward has yet to hear of may have any orphan open.
    all_known_at: Moment,
}

enum Phase {
    Idle,
    Working(#[expect(dead_code, reason = "held to keep it running")] Running),
    /// Mounts are being asked which orphans they have open.
    AskingMounts {
        survey: Box<Survey>,
        condemned: BTreeSet<Ino>,
    },
    Done(Box<Compacted>),
}

impl Compaction {
    /// No compaction is in progress, and none starts by itself for a while.
    pub(super) fn idle(now: Moment) -> Self {
        Self {
            phase: Phase::Idle,
            frozen_runs: 0,
            not_before: now + timing::FIRST_COMPACTION,
            all_known_at: now + timing::FIRST_RECLAIM,
        }
    }

    pub(super) fn is_running(&self) -> bool {
        !matches!(self.phase, Phase::Idle)
    }

    pub(super) fn has_rested(&self, now: Moment) -> bool {
        now >= self.not_before
    }

    pub(super) fn frozen_runs(&self) -> usize {
        self.frozen_runs
    }

    pub(super) fn start(&mut self, context: &mut Context) {
        let head = Box::new(context.renewal.head().clone());
        self.frozen_runs = head.manifest.runs.len();
        self.phase = Phase::Working(context.actions.start(Job::SurveyIndex(head)));
    }

    pub(super) fn surveyed(&mut self, survey: Box<Survey>, context: &mut Context) {
        let condemned = survey.orphans().into_iter().collect();
        self.phase = Phase::AskingMounts { survey, condemned };
        context.peers.iter_mut().for_each(|peer| self.ask_about_orphans(context.now, peer));
    }

    pub(in crate::steward) fn ask_about_orphans(&self, now: Moment, peer: &mut Peer) {
        if let Phase::AskingMounts { condemned, .. } = &self.phase
            && !condemned.is_empty()
            // A mount that is still joining is asked when it is welcomed, if the question is still
            // open.
            && peer.standing != Standing::Joined
        {
            peer.demand(Demand::Orphans, now);
            peer.send(&ToMount::Condemn(condemned.iter().copied().collect()));
        }
    }

    pub(in crate::steward) fn spare(&mut self, orphans: &[Ino]) {
        if let Phase::AskingMounts { condemned, .. } = &mut self.phase {
            for ino in orphans.iter().filter(|ino| condemned.remove(ino)) {
                tracing::debug!(%ino, "sparing an orphan that is open");
            }
        }
    }

    /// Starts rewriting the index once every mount has said which orphans it has open.
    pub(super) fn finish_asking(&mut self, context: &mut Context) {
        let is_awaited = |peer: &Peer| {
            peer.standing == Standing::Joined || peer.demands.contains_key(&Demand::Orphans)
        };
        self.phase = match std::mem::replace(&mut self.phase, Phase::Idle) {
            Phase::AskingMounts { survey, mut condemned }
                if !context.peers.iter().any(is_awaited)
                    && (condemned.is_empty() || context.now >= self.all_known_at) =>
            {
                if must_spare_orphans(context.peers) {
                    condemned.clear();
                }
                Phase::Working(context.actions.start(Job::Compact { survey, condemned }))
            }
            phase => phase,
        };
    }

    pub(super) fn rewritten(&mut self, compacted: Box<Compacted>) {
        self.phase = Phase::Done(compacted);
    }

    /// Ends the compaction, if it has its result.
    pub(super) fn take_result(&mut self, now: Moment) -> Option<Box<Compacted>> {
        match std::mem::replace(&mut self.phase, Phase::Idle) {
            Phase::Done(compacted) => {
                self.frozen_runs = 0;
                self.not_before = now + timing::COMPACTION_SPACING;
                Some(compacted)
            }
            phase => {
                self.phase = phase;
                None
            }
        }
    }
}

/// Whether a mount that cannot be asked may have any of the orphans open.
pub(super) fn must_spare_orphans(peers: &Peers) -> bool {
    peers.iter().any(Peer::is_out_of_touch)
}
