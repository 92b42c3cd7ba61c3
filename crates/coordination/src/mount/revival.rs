//! Coming back from a lapse, which users allow with `--rejoin` or `tarn rejoin`. The code calls that a revival.
//!
//! A lapsed mount registers again in any case, so that it can read. Reviving only lets it write
//! too. Its callers must then refuse whatever began in an earlier [`Life`], unless it has lost nothing.
//!
//! Unasked, a mount revives only when no program can be building on what it has lost. So a change that had returned
//! keeps it lapsed until `tarn rejoin`, and a lock until its holder gives it up (journal/rejoining-only-without-loss.md).
//! But a change that only runs have heard of does so just until those have ended (journal/runs-and-lapses.md).
//! Lost writes count as such changes, and their [stop](super::stop) ends with the lapse.

use std::collections::BTreeSet;

use tarn_format::{Ino, Key};

use super::in_use::{Call, Registry};
use super::outbox::Loss;
use super::shared::Mount;
use super::state::{EarlierLoss, State};
use super::writer::Life;
use crate::Unavailable;
use crate::message::ToSteward;

/// Why a lapse does not end.
enum Hindrance {
    NotAllowed,
    /// No steward has yet said whether its last changes have survived.
    Doubt,
    LostChanges,
    LostLock(Ino),
    /// The programs that may be building on the lost changes have yet to be killed.
    FailedRun,
}

impl Mount {
    /// From now on a lapse that has lost no change which had returned to a program in no run lasts only until this mount
    /// has a lease as a new writer, its lost locks have been given up, and any runs that it has failed have ended.
    pub fn allow_revival(&self) {
        self.shared.with_state(|state| state.revives_unasked = true);
    }

    /// Lets the present lapse end, whatever it has lost. Returns false if there is none.
    pub fn allow_one_revival(&self) -> bool {
        self.shared.with_state(|state| {
            state.is_revival_asked = state.is_refusing();
            state.is_revival_asked
        })
    }

    /// Waits until this mount is not lapsed. It fails at once if that is not allowed as things stand. So it does for a caller
    /// that `has_call`, while the revival is waiting for any [`Call`], since that may be its own.
    pub async fn await_revival(&self, has_call: bool) -> Result<(), Unavailable> {
        let (shared, _waiting) = (&self.shared, self.shared.waiting());
        let outcome = |state: &mut State| {
            state.revive_if_served(&shared.in_use);
            let is_hopeless =
                !matches!(state.hindrance(&shared.in_use), None | Some(Hindrance::Doubt))
                    || has_call && shared.in_use.has_misled_calls();
            match state.is_refusing() {
                false => Some(Ok(())),
                true => is_hopeless.then_some(Err(Unavailable::Lapsed)),
            }
        };
        shared.wait(outcome).await?
    }

    /// Waits until this mount is not lapsed, or will stay so until it is asked. It may be dropped.
    pub async fn outlast_brief_lapse(&self) {
        let (shared, _waiting) = (&self.shared, self.shared.waiting());
        let is_over = |state: &mut State| !state.is_refusing() || state.is_lapsed_until_asked();
        shared.until(|state| is_over(state).then_some(())).await
    }

    /// Says that a lost lock has been given up or a run has ended, which may be all that a revival was waiting for.
    pub fn try_revival(&self) {
        self.shared.with_state(|state| state.revive_if_served(&self.shared.in_use));
        self.shared.progress.notify_waiters();
    }

    /// The keys of the names, and of the inodes' attributes, whose changes had returned and may have gone with the last lapse.
    pub fn lost_changes(&self) -> BTreeSet<Key> {
        self.shared.with_state(|state| state.lost_changes.clone())
    }

    /// Whether this mount has ever been revived.
    pub fn has_revived(&self) -> bool {
        self.shared.state.read().life != Life::default()
    }

    /// Its present life.
    pub fn life(&self) -> Life {
        self.shared.state.read().life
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

    /// Whether a lapse that still lasts has lost changes that this mount had made to `ino`.
    pub fn has_just_lost(&self, ino: Ino) -> bool {
        self.shared.state.read().lost.get(&ino) == Some(&Loss::Own)
    }

    /// Whether a lapse that has ended since the start of `life` has lost changes to `ino`.
    pub fn has_lost_since(&self, ino: Ino, life: Life) -> bool {
        self.shared
            .with_state(|state| state.lost_earlier.get(&ino).is_some_and(|it| it.life >= life))
    }

    /// Gives `note` the inodes whose changes an earlier life has lost, if there are any that it has not had, and the
    /// [commits](super::Transaction::note_commit) among those. The caller answers for reporting them from then on.
    pub fn hand_over_losses(&self, note: impl FnOnce(Vec<Ino>, Vec<(Ino, u64)>, Life)) {
        self.shared.with_state(|state| {
            let lost = Vec::from_iter(state.lost_earlier.iter_mut().filter_map(|(ino, loss)| {
                (!std::mem::replace(&mut loss.is_reported, true)).then_some(*ino)
            }));
            if !lost.is_empty() {
                // Those of a lapse that still lasts can be marked only after it.
                let commits = state.lost_commits.extract_if(.., |_| state.lapse.is_none());
                note(lost, commits.collect(), state.life);
                state.record_standing();
            }
        })
    }
}

impl State {
    /// To be called when a steward has answered a heartbeat.
    pub(super) fn revive_if_allowed(&mut self, in_use: &Registry) {
        // An heir learns of its programs' locks only as it takes them over.
        let is_allowed = self.lapse.is_some()
            && self.hindrance(in_use).is_none()
            && !in_use.has_misled_calls()
            && !in_use.is_inheriting();
        if is_allowed {
            let is_as_after_a_crash = !self.lost_changes.is_empty() && !self.is_revival_asked;
            (self.lapse, self.is_revival_asked, self.is_expelled) = (None, false, false);
            self.end_stop();
            tracing::warn!("this mount writes again, but not to open files that have lost changes");
            let mut lost = std::mem::take(&mut self.lost);
            lost.retain(|_, loss| *loss > Loss::Lock);
            // Those who knew of the lost names and attributes are dead, so no later fsync need fail for them.
            let commits = BTreeSet::from_iter(self.lost_commits.iter().map(|(ino, _)| *ino));
            for ino in lost.into_keys() {
                let is_reported = is_as_after_a_crash && !commits.contains(&ino);
                self.note_earlier_loss(ino, is_reported);
            }
            self.life.0 += 1;
            self.send(&ToSteward::Revived);
            self.record_standing();
        }
    }

    pub(super) fn note_earlier_loss(&mut self, ino: Ino, is_reported: bool) {
        let is_reported =
            is_reported && self.lost_earlier.get(&ino).is_none_or(|it| it.is_reported);
        self.lost_earlier.insert(ino, EarlierLoss { life: self.life, is_reported });
    }

    /// Fails the runs of a lapsed mount, unless it is going to revive by itself, and may turn out to have lost nothing.
    pub(super) fn end_spell_unless_spared(&mut self, in_use: &Registry) {
        let is_spared = self.may_revive_unasked()
            && (self.lost_changes.is_empty() || self.doubt.is_some())
            && in_use.lost_locks().is_empty();
        if self.lapse.is_some() && !is_spared {
            self.end_spell();
        }
    }

    /// Whether it has lapsed or stopped.
    pub(super) fn is_refusing(&self) -> bool {
        self.lapse.is_some() || self.stop.is_some()
    }

    /// Whether changes are lost after which this mount does not revive by itself.
    pub(super) fn needs_asking(&self) -> bool {
        self.stop.as_ref().is_some_and(|stop| stop.is_told)
            || self.lapse.is_some()
                && !self.lost_changes.is_empty()
                && self.doubt.is_none()
                && (self.is_loss_told || !self.may_revive_unasked())
    }

    fn may_revive_unasked(&self) -> bool {
        self.revives_unasked && !self.is_expelled
    }

    fn is_lapsed_until_asked(&self) -> bool {
        !self.is_revival_asked
            && (self.needs_asking() || self.lapse.is_some() && !self.may_revive_unasked())
    }

    pub(super) fn revive_if_served(&mut self, in_use: &Registry) {
        self.go_on_if_allowed(in_use);
        if self.has_read_lease() {
            self.revive_if_allowed(in_use);
        }
    }

    fn hindrance(&self, in_use: &Registry) -> Option<Hindrance> {
        if self.is_revival_asked {
            None
        } else if self.needs_asking() {
            Some(Hindrance::LostChanges)
        } else if !self.may_revive_unasked() {
            Some(Hindrance::NotAllowed)
        } else if let Some(ino) = in_use.lost_locks().pop_first() {
            Some(Hindrance::LostLock(ino))
        } else if self.doubt.is_some() {
            Some(Hindrance::Doubt)
        } else {
            let has_lost = !self.lost_changes.is_empty() || self.stop.is_some();
            (has_lost && in_use.has_runs()).then_some(Hindrance::FailedRun)
        }
    }

    /// Why this mount has lapsed and stays so, unless that is about to end.
    pub(super) fn lasting_lapse(&self, in_use: &Registry) -> Option<String> {
        let reason = self.lapse.as_ref()?;
        Some(match self.hindrance(in_use)? {
            Hindrance::NotAllowed | Hindrance::Doubt => reason.clone(),
            Hindrance::LostChanges => {
                format!(
                    "{reason}; changes that had returned may be lost, so it needs `tarn rejoin`"
                )
            }
            Hindrance::FailedRun => format!("{reason}; it rejoins once its runs have ended"),
            Hindrance::LostLock(ino) => {
                format!(
                    "{reason}; it rejoins once the lock that it lost on inode {ino} is given up"
                )
            }
        })
    }
}
