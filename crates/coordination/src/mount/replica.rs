//! A copy of some of the view, which programs read without asking this mount.
//!
//! It rests on just what an answer of the mount's own does: a lease on each key, and the read lease. It is filled
//! under the shared lock on the state, and told of each change under the exclusive one, so it can miss none.

use std::sync::Arc;

use tarn_format::{Ino, Key};
use tarn_host::Moment;

use super::call_context::{Learnt, Party};
use super::listeners::Replica;
use super::shared::Mount;
use super::transaction::Transaction;

/// Access to whatever can be read at once: with no new lease, no fetch, and no wait for a close to become durable.
pub struct Peek<'a> {
    transaction: Transaction<'a>,
    party: Party,
    /// The end of the read lease.
    pub valid_until: Moment,
    /// Whether the keys that are read count as in use, so that recalls of others spare them.
    pub is_use: bool,
}

impl Mount {
    /// From now on `replica` is kept true. There is one at a time.
    pub fn keep_replica(&self, replica: Arc<dyn Replica>) {
        self.shared.with_state(|state| state.view.replica = Some(replica));
    }

    /// Voids the replica's copy of the attributes of `file`, to which writes may now be staged.
    pub fn void_replica_of(&self, file: Ino) {
        let key = &Key::first_of(file);
        self.shared.state.read().view.tell_replica(|replica| replica.void_key(key));
    }

    /// Lets `fill` copy what `party` may know into the replica, unless this mount has no leases to keep it true by.
    pub fn peek(&self, party: Party, fill: impl FnOnce(Peek<'_>)) {
        let (shared, state) = (&self.shared, self.shared.state.read());
        if let (Some(writer), Some(session)) = (&state.writer, &state.session)
            && shared.setup.may_store
            && !state.is_leaving
            && shared.setup.host.now() < session.valid_until
        {
            let transaction = shared.reading(&state, writer, session);
            fill(Peek { transaction, party, valid_until: session.valid_until, is_use: true });
        }
    }
}

impl Peek<'_> {
    /// The value that a read-only `operation` gives, if it lacks nothing and reads nothing that is withheld.
    pub fn read<T, E>(
        &mut self,
        operation: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Option<T> {
        let (outcome, learnt) = self.party.learning(|| operation(&mut self.transaction));
        let effects = std::mem::take(&mut self.transaction.effects);
        if !effects.is_plain_read() || !matches!(learnt, Learnt { keys: None, tallies: None }) {
            return None;
        }
        if self.is_use {
            let keys = effects.leases.into_iter().map(|lease| lease.range.start);
            self.transaction.holdings.note_reads(keys);
        }
        outcome.ok()
    }
}
