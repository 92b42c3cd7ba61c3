//! How a run's owner gives it up, and learns that a command has failed through no fault of its own.

use super::{BatchRoot, BatchTag, Batches};
use crate::{Handle, Result};

impl Batches {
    /// Ends a run whose programs are about to be killed.
    pub fn abort(&self, run: Handle) -> Result<()> {
        self.spell_of(run)?;
        self.end_those(
            &mut self.running.lock(),
            |directory, _| directory == run,
            |it| it.is_aborted = true,
        );
        Ok(())
    }

    /// Whether `handle` has been opened for writing in a run that has been aborted, or has gone, or whose keeper `has_died`.
    pub fn is_cut_off(&self, handle: Handle, has_died: impl Fn(BatchRoot) -> bool) -> bool {
        let runs = {
            let batches = self.running.lock();
            let runs = batches.values().filter(|it| it.opened.contains(&handle));
            Vec::from_iter(runs.map(|it| (it.is_aborted, it.maker.map(|it| it.root))))
        };
        let is_over = |(is_aborted, root): (bool, Option<BatchRoot>)| {
            is_aborted || root.is_some_and(|root| root.is_keeper && has_died(root))
        };
        runs.into_iter().any(is_over) || self.orphaned.lock().contains(&handle)
    }

    /// Forgets a run that has had no member, though its handle stays open.
    pub fn cancel(&self, run: Handle) -> Result<()> {
        self.spell_of(run).map(|_| self.note_release(run, false))
    }

    /// Notes that this mount could not serve a process's call. `tag` is called only while there is a run.
    pub fn note_failed_call(&self, tag: impl FnOnce() -> Option<BatchTag>) {
        if let Some(run) = self.gate_of(tag) {
            _ = self.change_run(run, |it| it.has_failed_call = true);
        }
    }

    /// The same if that may have been anybody's call, or one that the kernel fails by itself.
    pub fn note_failed_calls(&self) {
        let runs = Vec::from_iter(self.running.lock().keys().copied());
        runs.into_iter().for_each(|run| _ = self.change_run(run, |it| it.has_failed_call = true));
    }

    /// Whether either has been noted of `run`.
    pub fn has_failed_call(&self, run: Handle) -> bool {
        self.running.lock().get(&run).is_some_and(|it| it.has_failed_call)
    }
}
