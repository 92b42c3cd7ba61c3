//! The history that the next head will have, and when to thin it.

use tarn_format::{Head, History, Manifest, ObjectId, Purge};
use tarn_upkeep::{Thinned, history_of, thinning_is_due};

use crate::message::Retention;
use crate::steward::job::{Actions, Job, Running};

pub(in crate::steward) struct Thinning {
    pub(in crate::steward) history: History,
    running: Option<Running>,
    /// Whether one is wanted, however little has been recorded.
    pub(super) is_wanted: bool,
    /// One that has failed is tried again only after the next pass over the index.
    pub(super) has_failed: bool,
}

impl Thinning {
    pub(super) fn new(head: &Head) -> Self {
        Self { history: history_of(head), running: None, is_wanted: false, has_failed: false }
    }

    pub(super) fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Taking the same request again changes nothing.
    pub(in crate::steward) fn set(&mut self, retention: Retention) {
        let (history, purges) = (&mut self.history, retention.purges);
        let (keep_seconds, bytes_max) = retention.settings_for(history);
        self.is_wanted |= (history.keep_seconds, history.bytes_max) != (keep_seconds, bytes_max);
        (history.keep_seconds, history.bytes_max) = (keep_seconds, bytes_max);
        if purges > history.purges {
            (history.purges, history.purge) = (purges, Some(Purge::Scrubbing));
        }
    }

    pub(super) fn start_if_due(&mut self, manifest: &Manifest, actions: &mut Actions) {
        if self.is_running() || self.has_failed {
            return;
        }
        let is_wanted = std::mem::take(&mut self.is_wanted) && self.history.has_earlier_points();
        if is_wanted || thinning_is_due(&self.history) {
            let (history, manifest) = (Box::new(self.history.clone()), manifest.clone());
            self.running = Some(actions.start(Job::Thin { history, manifest }));
        }
    }

    /// Gives what has become garbage.
    pub(super) fn succeeded(&mut self, thinned: Thinned) -> Vec<ObjectId> {
        self.running = None;
        thinned.apply(&mut self.history)
    }

    pub(super) fn failed(&mut self) {
        (self.running, self.is_wanted, self.has_failed) = (None, true, true);
    }
}
