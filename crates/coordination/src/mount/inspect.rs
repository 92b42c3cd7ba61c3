//! Read-only operations that run side by side.
//!
//! Most operations only read, and find every lease and index block in memory. They need nothing from the
//! mount but its view, so they share the lock on its state. Any other falls back to a transaction.

use std::time::Duration;

use super::session::Session;
use super::shared::{Mount, Shared};
use super::state::State;
use super::transaction::{Effects, Transaction};
use super::writer::Writer;
use crate::Unavailable;

/// Only a full transaction notes that the mount is in use, and notices that its process has been
/// paused. So a read is run as a full transaction whenever the last one was this long ago.
const BOOKKEEPING_INTERVAL: Duration = Duration::from_millis(50);

impl Mount {
    /// Like [`Self::transact`], but quicker for an `operation` that changes nothing.
    pub async fn inspect<T, E: From<Unavailable>>(
        &self,
        mut operation: impl FnMut(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<T, E> {
        match self.try_inspect(&mut operation) {
            Some(outcome) => outcome,
            // Boxed, or every read's future would have room for all the ways of waiting.
            None => Box::pin(self.transact(operation)).await,
        }
    }

    fn try_inspect<T>(&self, operation: impl FnOnce(&mut Transaction<'_>) -> T) -> Option<T> {
        let (shared, state) = (&self.shared, self.shared.state.read());
        let (now, writer, session) =
            (shared.setup.host.now(), state.writer.as_ref()?, state.session.as_ref()?);
        // A read-only mount must first wait for what it carries to be stored.
        let may_answer = shared.setup.may_store && !state.is_leaving && state.has_read_lease();
        if !may_answer || now >= session.valid_until || now - state.used_at > BOOKKEEPING_INTERVAL {
            return None;
        }
        let mut transaction = shared.reading(&state, writer, session);
        let outcome = operation(&mut transaction);
        let effects = transaction.effects;
        effects.is_plain_read().then(|| {
            session.holdings.note_reads(effects.leases.into_iter().map(|lease| lease.range.start));
            outcome
        })
    }
}

impl Shared {
    /// A transaction that may only read.
    pub(super) fn reading<'a>(
        &'a self,
        state: &'a State,
        writer: &'a Writer,
        session: &'a Session,
    ) -> Transaction<'a> {
        Transaction {
            view: &state.view,
            holdings: &session.holdings,
            writer,
            roster: &state.roster,
            in_use: &self.in_use,
            recalled: &[],
            has_leases: true,
            may_write: false,
            has_lapsed: state.lapse.is_some(),
            life: state.life,
            effects: Effects::default(),
        }
    }
}
