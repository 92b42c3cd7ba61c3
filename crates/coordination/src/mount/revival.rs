//! Coming back from a lapse, which users allow with `--rejoin` or `tarn rejoin`. The code calls that a revival.
//!
//! A lapsed mount registers again in any case, so that it can read. Reviving only lets it write
//! too. Its callers must then refuse whatever began in an earlier [`Life`], unless it has lost nothing.

use std::collections::BTreeSet;

use tarn_format::Ino;

use super::in_use::{Call, Registry};
use super::outbox::Loss;
use super::shared::Mount;
use super::state::{EarlierLoss, Revivals, State};
use super::writer::Life;
use crate::Unavailable;
use crate::message::ToSteward;

impl Mount {
    /// From now on a lapse lasts only until this mount has a lease as a new writer.
    pub fn allow_revival(&self) {
        self.shared.with_state(|state| state.revivals = Revivals::Always);
    }

    /// The same for the present lapse alone. Returns false if there is none.
    pub fn allow_one_revival(&self) -> bool {
        self.shared.with_state(|state| {
            if state.lapse.is_some() && state.revivals == Revivals::Never {
                state.revivals = Revivals::Once;
            }
            state.lapse.is_some()
        })
    }

    /// Waits until this mount is not lapsed. It fails at once if that has not been allowed. So it does for a caller
    /// that `has_call`, while the revival is waiting for any [`Call`], since that may be its own.
    pub async fn await_revival(&self, has_call: bool) -> Result<(), Unavailable> {
        let (shared, _waiting) = (&self.shared, self.shared.waiting());
        let outcome = |state: &mut State| {
            let is_hopeless = !state.may_revive() || has_call && shared.in_use.has_misled_calls();
            match state.lapse {
                None => Some(Ok(())),
                Some(_) => is_hopeless.then_some(Err(Unavailable::Lapsed)),
            }
        };
        shared.wait(outcome).await?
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
        // A mount that has just been woken lapses here, so that the call counts as coming after that.
        self.shared.with_state(|state| {
            self.shared.in_use.begin_call(state.lapse.is_some() || state.life != Life::default())
        })
    }

    /// Whether a lapse that has ended since the start of `life` has lost changes to `ino`.
    pub fn has_lost_since(&self, ino: Ino, life: Life) -> bool {
        self.shared
            .with_state(|state| state.lost_earlier.get(&ino).is_some_and(|it| it.life >= life))
    }

    /// Fails, once, if an earlier life lost changes to `ino`. A program that renames a file, and
    /// only then opens the directory to sync it, would otherwise never learn of the loss.
    pub fn report_loss(&self, ino: Ino) -> Result<(), Unavailable> {
        let was_lost = self.shared.with_state(|state| {
            let loss = state.lost_earlier.get_mut(&ino);
            loss.is_some_and(|it| !std::mem::replace(&mut it.is_reported, true))
        });
        if was_lost { Err(Unavailable::Lapsed) } else { Ok(()) }
    }
}

impl State {
    /// To be called when a steward has answered a heartbeat.
    pub(super) fn revive_if_allowed(&mut self, in_use: &Registry) {
        if self.may_revive() && !in_use.has_misled_calls() && self.lapse.take().is_some() {
            tracing::warn!("this mount writes again, but not to open files that have lost changes");
            let mut lost = std::mem::take(&mut self.lost);
            lost.retain(|_, loss| *loss > Loss::Lock);
            self.note_earlier_losses(lost.into_keys());
            self.life.0 += 1;
            if self.revivals == Revivals::Once {
                self.revivals = Revivals::Never;
                self.send(&ToSteward::Revived);
            }
            self.record_standing();
        }
    }

    pub(super) fn note_earlier_losses(&mut self, inodes: impl IntoIterator<Item = Ino>) {
        let loss = || EarlierLoss { life: self.life, is_reported: false };
        self.lost_earlier.extend(inodes.into_iter().map(|ino| (ino, loss())));
    }

    pub(super) fn may_revive(&self) -> bool {
        self.revivals != Revivals::Never
    }
}
