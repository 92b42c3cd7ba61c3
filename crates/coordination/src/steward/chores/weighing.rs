//! Weighing what the writers that crashed have leaked, so that a crash need not cost a compaction.
//!
//! A weighing that fails, or whose steward ends, is not repeated. Its lanes stay unweighed, which makes a compaction due.

use tarn_format::{Head, WriterId};
use tarn_upkeep::Weighed;

use crate::steward::job::{Actions, Job, Running};

#[derive(Default)]
pub(super) struct Weighing {
    /// The sealed writers that have been dismissed since the last weighing began.
    pub(super) waiting: Vec<WriterId>,
    running: Option<Running>,
    pub(super) result: Option<Weighed>,
}

impl Weighing {
    pub(super) fn is_running(&self) -> bool {
        self.running.is_some() || self.result.is_some()
    }

    pub(super) fn is_due(&self) -> bool {
        !self.waiting.is_empty() && !self.is_running()
    }

    pub(super) fn start(&mut self, mut head: Box<Head>, actions: &mut Actions) {
        let writers = std::mem::take(&mut self.waiting);
        head.members.retain(|member| !writers.contains(&member.writer));
        self.running = Some(actions.start(Job::Weigh { head, writers }));
    }

    pub(super) fn end(&mut self, result: Option<Weighed>) {
        (self.running, self.result) = (None, result);
    }
}
