//! Taking the steps that a suspension has left, each as a transaction.

use std::sync::Arc;
use std::time::Duration;

use tarn_format::{Attributes, BatchId, Ino, Key, Part, Seat, Tally, Time, Value};
use tokio::time::sleep;

use super::locks::{self, held};
use super::times::{is_same_or_redated, postpone};
use super::{Change, Premise, Redo, Step, is_xattr, names_of, tallies_of, without_seat};
use crate::Unavailable;
use crate::lease::Mode;
use crate::message::Gap;
use crate::missed;
use crate::mount::doubts::Fate;
use crate::mount::record::Record;
use crate::mount::shared::Shared;
use crate::mount::state::State;
use crate::mount::transaction::{Incomplete, Transaction};
use crate::timing::{COMPLAINT, MOMENT, RESPITE};

/// Why a step was not taken.
#[derive(Clone, Copy, Debug)]
enum Setback {
    /// The mount must lapse, for this reason.
    Conflict(&'static str),
    /// The step needs something from another absent writer: a change made again, word of its uses, or of its locks.
    Early {
        is_maker_free: bool,
    },
    Unavailable(Unavailable),
}

const BASIS_CHANGED: &str = "another mount has changed what its unsaved changes were based on";
const CHANGED: Setback = Setback::Conflict(BASIS_CHANGED);
const WRITES_UNKNOWN: Setback =
    Setback::Conflict("a mount that has gone may have written below a directory that it had moved");
const LOCK_LOST: Setback = Setback::Conflict("a lock that it held has been given to another mount");

/// Takes the steps that each suspension leaves, while every other operation waits.
pub(in crate::mount) async fn redo_whatever_is_lost(shared: Arc<Shared>) {
    let mut waited = Duration::ZERO;
    loop {
        shared.until(|state| (state.must_redo() && !state.is_leaving).then_some(())).await;
        let is_due = |state: &State| state.has_read_lease() && state.must_redo();
        let mut writer = None;
        let step = shared.run(is_due, |transaction| {
            writer = Some(transaction.writer());
            transaction.writer.outbox.redo.step(transaction, shared.setup.host.wall_clock_ns())
        });
        let outcome = step.await;
        let waited_before = std::mem::take(&mut waited);
        let reason = match outcome {
            // A maker that is free to go on needs only moments. If it takes longer, it has met a
            // conflict itself, and may be waiting for this mount in turn.
            Err(Setback::Early { .. }) if waited_before > COMPLAINT => BASIS_CHANGED,
            Err(Setback::Early { is_maker_free }) => {
                waited = if is_maker_free { waited_before + MOMENT } else { Duration::ZERO };
                sleep(MOMENT).await;
                continue;
            }
            Ok(()) => continue,
            Err(Setback::Unavailable(Unavailable::Unreachable)) => {
                sleep(RESPITE).await;
                continue;
            }
            Err(Setback::Conflict(reason)) => reason,
            Err(Setback::Unavailable(_)) => "its unsaved changes could not be made again",
        };
        shared.with_state(|state| {
            if state.writer_id() == writer {
                shared.lapse(state, reason);
            }
        });
    }
}

impl Redo {
    /// Takes the next step in `transaction`. If that succeeds, [`Self::finish_step`] must follow.
    fn step(&self, transaction: &mut Transaction<'_>, now: Time) -> Result<(), Setback> {
        match self.pending.front() {
            None => {}
            Some(Step::ConfirmLocks(ino)) => {
                locks::confirm(transaction, *ino)?.then_some(()).ok_or(LOCK_LOST)?
            }
            Some(Step::DropLocks(ino)) => locks::give_up(transaction, *ino)?,
            Some(Step::Repeat(change)) => {
                if let Some(lock_change) = change.lock_change() {
                    if locks::repeat(transaction, lock_change, &self.first_locks[&lock_change.0])? {
                        return Ok(());
                    }
                    let awaited = |premise| self.awaited_for(premise, transaction);
                    return Err(change.premises.iter().find_map(awaited).unwrap_or(LOCK_LOST));
                }
                // Otherwise it could land beneath what a healthy mount has staged meanwhile.
                if let Some((ino, right)) = change.record.token {
                    transaction.require_token(ino, right)?;
                }
                // The transaction runs to its end even if a premise fails, so that all its leases
                // are asked for at once.
                let (mut holds, mut early) = (true, None);
                for premise in &change.premises {
                    if !self.holds(premise, transaction)? {
                        let awaited = self.awaited_for(premise, transaction);
                        (holds, early) = (holds && awaited.is_some(), early.or(awaited));
                    }
                }
                // The inodes that it makes are no longer fresh, so this time they too will have premises.
                for key in
                    change.record.changes.keys().filter(|it| it.part() == Some(Part::Attributes))
                {
                    transaction.get_leased(key)?;
                }
                holds &= !self.meanwhile.breaks_tie(change, transaction)?;
                if self.meanwhile.may_break_tie(change, transaction)? {
                    early = early.or(Some(Setback::Early { is_maker_free: false }));
                }
                let record = self.bring_up_to_date(change, transaction, now)?;
                transaction.repeat(record);
                if !holds || self.meanwhile.is_undone_by(change) {
                    return Err(CHANGED);
                }
                early.map_or(Ok(()), Err)?;
                match transaction.roster.gaps.get(&transaction.writer()) {
                    Some(Gap::Awaited) if self.meanwhile.needs_all_opens(change) => {
                        return Err(Setback::Early { is_maker_free: false });
                    }
                    Some(Gap::Lost) if self.meanwhile.needs_all_writes(change) => {
                        return Err(WRITES_UNKNOWN);
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// If `premise` may fail only because a batch that this writer dropped is still missing, says so.
    fn awaited_for(&self, premise: &Premise, reader: &Transaction<'_>) -> Option<Setback> {
        let keys = match premise {
            Premise::Value(key, _) if is_xattr(key) => Key::first_of(key.ino()).alone(),
            Premise::Value(key, _) => key.alone(),
            Premise::Empty(range) => range.clone(),
            Premise::Unknown => return None,
        };
        let mut batches = self.dropped.range(keys).map(|(_, batch)| *batch);
        batches.find(|it| Fate::of(*it, reader.roster, reader.view) == Fate::Undecided)?;
        // A maker that is back may itself be waiting for any mount that is not.
        Some(Setback::Early { is_maker_free: reader.roster.suspended.is_empty() })
    }

    /// What `change` writes this time. That differs from the first time only in its times.
    fn bring_up_to_date(
        &self,
        change: &Change,
        reader: &mut Transaction<'_>,
        now: Time,
    ) -> Result<Record, Incomplete> {
        let mut record = change.record.clone();
        for (key, value) in &change.record.changes {
            match (key.part(), value, change.found(key)) {
                (Some(Part::Attributes), _, Some(then)) if self.may_be_redated(key, reader) => {
                    let then: Attributes = reader.decode(key, then)?;
                    let Some(current) = reader.get::<Attributes>(key)? else { continue };
                    record.edit_attributes(key.ino(), |attributes| {
                        if attributes.modified == then.modified {
                            attributes.modified = current.modified;
                        }
                        attributes.changed = postpone(attributes.changed, current.changed);
                    });
                }
                // Others may have been shown the first time as a preview, and then the directory
                // without the change. So that time must not come back.
                (Some(Part::Tally(seat)), Some(value), _) if key.ino() != Ino(0) => {
                    let Tally { subdirectories, version, .. } = reader.decode(key, value)?;
                    let current = reader.get::<Tally>(key)?.filter(|it| it.version == version);
                    let mut tally =
                        Tally { subdirectories, version, ..current.unwrap_or_default() };
                    tally.note_change(seat, now, &reader.tallies(key.ino())?);
                    record.changes.insert(key.clone(), Some(tally.encode()));
                }
                _ => {}
            }
        }
        reader.effects.namesakes = self.meanwhile.namesakes(change, reader)?;
        self.meanwhile.redate(change, &reader.effects.namesakes, &mut record, now);
        // Names that others have changed since came after these times were set, and so must move them.
        for directory in self.meanwhile.busy_directories_of(change) {
            // This brings the changes of names that are not stored yet, and their tallies with them.
            reader.need(names_of(directory), Mode::Shared);
            if !self.has_same_tallies(directory, reader)? {
                record.edit_attributes(directory, |attributes| {
                    attributes.changed =
                        postpone(attributes.changed, now.max(attributes.changed.saturating_add(1)));
                    attributes.modified = attributes.changed;
                });
            }
        }
        Ok(record)
    }

    /// Whether the other writers' tallies of `directory` are known to be as they were at the suspension.
    fn has_same_tallies(
        &self,
        directory: Ino,
        reader: &mut Transaction<'_>,
    ) -> Result<bool, Incomplete> {
        let found = reader.scan(&tallies_of(directory), Seat::COUNT.into())?;
        Ok(self.tallies.get(&directory) == Some(&Some(without_seat(found, reader.seat()))))
    }

    /// Whether a redo, this writer's or another's, may have moved the times in the attributes `key`.
    fn may_be_redated(&self, key: &Key, reader: &Transaction<'_>) -> bool {
        // While a dropped change is missing, the times may be all that shows it.
        let is_back = |batch: &BatchId| {
            matches!(Fate::of(*batch, reader.roster, reader.view), Fate::Found | Fate::WithItsMaker)
        };
        self.meanwhile.is_redated(key.ino()) || self.dropped.get(key).is_some_and(is_back)
    }

    fn holds(&self, premise: &Premise, reader: &mut Transaction<'_>) -> Result<bool, Incomplete> {
        let (key, then) = match premise {
            Premise::Value(key, then) => (key, then),
            Premise::Empty(range) => return Ok(reader.scan(range, 1)?.is_empty()),
            Premise::Unknown => return Ok(false),
        };
        let now = reader.get_bytes(key)?;
        let was_untouched = reader.view.missed.as_ref().and_then(|keys| missed::spares(keys, key));
        Ok(match (key.part(), was_untouched) {
            (Some(Part::Locks), _) => held(&now) == held(then),
            (Some(Part::Attributes), _) if self.may_be_redated(key, reader) => {
                is_same_or_redated(then, &now)
            }
            _ if now != *then => false,
            (Some(Part::Entry(_)), Some(was_untouched)) => was_untouched,
            // The steward does not know which names were made and removed during the suspension. So
            // an absent name holds only if no other writer has changed any name in its directory.
            (Some(Part::Entry(_)), None) if now.is_none() => {
                self.has_same_tallies(key.ino(), reader)?
            }
            _ => true,
        })
    }
}

impl From<Incomplete> for Setback {
    /// No caller sees this error: the transaction is run again, or fails for its own reason.
    fn from(_: Incomplete) -> Self {
        Self::Unavailable(Unavailable::Unreadable)
    }
}

impl From<Unavailable> for Setback {
    fn from(why: Unavailable) -> Self {
        Self::Unavailable(why)
    }
}
