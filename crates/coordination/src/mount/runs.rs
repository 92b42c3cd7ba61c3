//! The waits that `tarn run` needs: the barrier of its gate, and that of a reply for what is [withheld](super::withheld).

use std::sync::Arc;
use std::time::Duration;

use tarn_format::{Ino, Key};

use super::call_context::{Learnt, Mark, Party, Spell};
use super::in_use::LiveRun;
use super::shared::{Mount, Shared};
use super::state::State;
use crate::Unavailable;

impl Mount {
    /// The present spell. It fails if this mount has lapsed or stopped.
    pub fn spell(&self) -> Result<Spell, Unavailable> {
        self.shared.with_state(|state| match state.is_refusing() {
            false => Ok(Spell(*state.spells.borrow())),
            true => Err(Unavailable::Lapsed),
        })
    }

    /// See [`LiveRun`]. Call [`Self::try_revival`] after dropping it.
    pub fn count_run(&self) -> LiveRun {
        self.shared.in_use.count_run()
    }

    /// Waits until `spell` is over. It may be dropped.
    pub async fn outlast(&self, spell: Spell) {
        let mut spells = self.shared.with_state(|state| state.spells.subscribe());
        let _ = spells.wait_for(|present| *present != spell.0).await;
    }

    /// Waits, for however long it takes, until all that this mount has made or carried is durable, other than changes of
    /// locks. It fails if `spell` is over. It may be dropped.
    pub async fn barrier(&self, spell: Spell) -> Result<(), Unavailable> {
        self.shared.barrier(spell).await
    }

    /// The same in the present spell, even if this mount has stopped.
    pub async fn store_all(&self) -> Result<(), Unavailable> {
        self.check_lease()?;
        self.shared.store_all().await
    }

    /// Whether the caller is a member of a run. If so it need not wait for the store, since whoever could
    /// learn of its call now waits instead.
    pub fn defer_if_member(&self) -> bool {
        let is_member = Party::current().is_member();
        if is_member {
            self.shared.with_state(|it| it.writer.iter_mut().for_each(|it| it.outbox.defer()));
        }
        is_member
    }

    /// Notes that a program in no run has been spared its wait for the last change to `ino`, and may act as if that were saved.
    pub fn vouch_for(&self, ino: Ino) {
        self.shared.with_state(|state| {
            let last = state.view.last_write(&Key::first_of(ino));
            if let Some((writer, last)) = state.writer.as_mut().zip(last)
                && last.writer == writer.id
            {
                writer.last_told = writer.last_told.max(last.sequence);
            }
        });
    }

    /// Starts to store a commit that stands in for a close. A member's gathers with its closes instead.
    pub fn hurry_unless_member(&self) {
        if !self.defer_if_member() {
            self.hurry(Duration::ZERO);
        }
    }

    /// The mark of the last wait that a member has been spared, unless it is durable.
    pub fn deferred(&self) -> Option<Mark> {
        self.shared.state.read().writer.as_ref()?.outbox.pending_deferral()
    }

    /// Withholds `key` as if it had been written. Call it before changing anything outside the view that `key` stands for.
    /// It fails as a transaction would for a member of a run that has failed.
    pub fn withhold(&self, key: &Key) -> Result<(), Unavailable> {
        let has_mark = match &*self.shared.state.read() {
            state if state.has_failed_caller() => return Err(Unavailable::Lapsed),
            state => state.writer.as_ref().is_some_and(|it| it.outbox.pending_mark().is_some()),
        };
        if has_mark {
            self.shared
                .with_state(|it| it.writer.iter_mut().for_each(|it| it.outbox.withhold(key)));
        }
        Ok(())
    }

    /// Runs `undo`, which gives up something of the caller's. If that is a member of a run that has failed, and so may change
    /// nothing, it runs again for the mount.
    pub async fn even_after_failure<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        undo: impl Fn() -> F,
    ) -> Result<T, E> {
        match undo().await {
            Err(_) if self.shared.state.read().has_failed_caller() => {
                Box::pin(Party::Mount.run(undo())).await
            }
            outcome => outcome,
        }
    }

    /// What any outsider would learn from `key`.
    pub fn learnt_from(&self, key: &Key) -> Learnt {
        let state = self.shared.state.read();
        let outbox = state.writer.as_ref().map(|writer| &writer.outbox);
        outbox.map(|it| it.withheld_within(key..=key, Party::Outsider(None))).unwrap_or_default()
    }

    /// Hurries everything before `mark` to the store, and waits until it is durable. It may be dropped.
    pub async fn await_mark(&self, mark: Mark) -> Result<(), Unavailable> {
        // All that a read-only mount shows is durable already.
        if !self.shared.setup.may_store {
            return Ok(());
        }
        self.shared.with_state(|state| {
            if let (Party::Member(_), Some(writer)) = (Party::current(), &mut state.writer) {
                // It waits as a close outside a run does, and must be no slower.
                writer.lane.pacing.note_awaited(state.now);
            }
            self.shared.hurry_to(state, mark, Duration::ZERO);
        });
        let _waiting = self.shared.waiting();
        self.shared.wait(|state| state.fate_of(mark)).await?
    }
}

impl Shared {
    /// Passes the barrier of the present spell.
    pub(super) async fn store_all(self: &Arc<Self>) -> Result<(), Unavailable> {
        self.barrier(self.with_state(|state| Spell(*state.spells.borrow()))).await
    }

    async fn barrier(self: &Arc<Self>, spell: Spell) -> Result<(), Unavailable> {
        let mut mark = None;
        let mut check = |state: &mut State| {
            if *state.spells.borrow() != spell.0 {
                return Some(Err(Unavailable::Lapsed));
            } else if state.doubt.is_some() {
                return None;
            }
            let mark = *mark.get_or_insert_with(|| {
                let writer = state.writer.as_mut().filter(|_| self.setup.may_store)?;
                let mark = writer.outbox.pending_changes()?;
                if writer.outbox.is_holding_back(mark, state.now) {
                    let mounts = state.roster.members.len();
                    let delay = writer.lane.pacing.delay_of_barrier(state.now, mounts);
                    self.hurry_to(state, mark, delay);
                }
                Some(mark)
            });
            // A writer that has ended within the spell had nothing left to store.
            mark.is_none_or(|mark| state.fate_of(mark).is_some()).then_some(Ok(()))
        };
        if let Some(outcome) = self.with_state(&mut check) {
            return outcome;
        }
        let _waiting = self.waiting();
        self.until(check).await
    }

    /// Has everything before `mark` sent within `delay`.
    fn hurry_to(self: &Arc<Self>, state: &mut State, mark: Mark, delay: Duration) {
        let writer = state.writer.as_mut().filter(|writer| writer.id == mark.writer);
        if let Some(writer) = writer.filter(|it| it.outbox.is_holding_back(mark, state.now)) {
            writer.outbox.close_within(state.now, delay);
            writer.outbox.send_by(state.now + delay);
            self.dispatch(state);
        }
    }
}

impl State {
    /// Whether the caller is a member of a run that has failed. Any change of its could tell of a close that is lost.
    pub(super) fn has_failed_caller(&self) -> bool {
        matches!(Party::current(), Party::Member(spell) if spell.0 != *self.spells.borrow())
    }

    /// `None` while `mark` may yet become durable.
    fn fate_of(&self, mark: Mark) -> Option<Result<(), Unavailable>> {
        match self.writer.as_ref().filter(|writer| writer.id == mark.writer) {
            Some(writer) => (mark.changes <= writer.outbox.durable_changes()).then_some(Ok(())),
            None => Some(Err(Unavailable::Lapsed)),
        }
    }
}
