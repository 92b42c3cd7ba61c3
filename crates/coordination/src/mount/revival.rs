//! Coming back from a lapse, which users allow with `--rejoin`. The code calls that a revival.
//!
//! A lapsed mount registers again in any case, so that it can read. Reviving only lets it write
//! too. Its callers must then refuse whatever began in an earlier [`Life`].

use std::collections::BTreeSet;

use tarn_format::Ino;

use super::in_use::{Call, Registry};
use super::losses::Loss;
use super::shared::Mount;
use super::state::State;
use super::writer::Life;
use crate::Unavailable;

impl Mount {
    /// From now on a lapse lasts only until this mount has a lease as a new writer.
    pub fn allow_revival(&self) {
        self.shared.with_state(|state| state.may_revive = true);
    }

    /// Fails if this mount has been revived since `life`.
    pub fn check_life(&self, life: Life) -> Result<(), Unavailable> {
        let is_current = self.shared.with_state(|state| state.life == life);
        is_current.then_some(()).ok_or(Unavailable::Lapsed)
    }

    /// The files on which locks from before a lapse have yet to be given up.
    pub fn lost_locks(&self) -> BTreeSet<Ino> {
        self.shared.in_use.lost_locks()
    }

    /// See [`Call`].
    pub fn begin_call(&self) -> Call {
        self.shared.in_use.begin_call()
    }

    /// Fails, once, if an earlier life lost changes to `ino`. A program that renames a file, and
    /// only then opens the directory to sync it, would otherwise never learn of the loss.
    pub fn report_loss(&self, ino: Ino) -> Result<(), Unavailable> {
        let was_lost = self.shared.with_state(|state| state.lost_earlier.remove(&ino));
        if was_lost { Err(Unavailable::Lapsed) } else { Ok(()) }
    }
}

impl State {
    /// To be called when a steward has answered a heartbeat.
    pub(super) fn revive_if_allowed(&mut self, in_use: &Registry) {
        if self.may_revive && !in_use.has_misled_calls() && self.lapse.take().is_some() {
            tracing::warn!("this mount writes again, but not through files opened before now");
            self.life.0 += 1;
            let lost = std::mem::take(&mut self.lost).into_iter();
            self.lost_earlier
                .extend(lost.filter(|(_, loss)| *loss > Loss::Lock).map(|(ino, _)| ino));
        }
    }
}
