//! A copy of some of the view, which programs read without asking this mount.
//!
//! It rests on just what an answer of the mount's own does: a lease on each key, and the read lease. It is filled
//! under the shared lock on the state, and told of each change under the exclusive one, so it can miss none.

use std::sync::Arc;
use std::time::Duration;

use tarn_format::{Ino, Key};
use tarn_host::Moment;
use tarn_index::{Index, Miss};
use tokio::time::timeout;

use super::call_context::{Learnt, Party};
use super::listeners::Replica;
use super::shared::Mount;
use super::transaction::Transaction;

/// How long one peek waits for the index's blocks, in all. A program's real call follows, and has a deadline of its own.
const LOAD_PATIENCE: Duration = Duration::from_millis(200);
const LOADS_MAX: usize = 64;

/// Access to whatever can be read at once: with no new lease, no fetch, and no wait for a close to become durable.
pub struct Peek<'a> {
    transaction: Transaction<'a>,
    party: Party,
    /// The end of the read lease.
    pub valid_until: Moment,
    /// Whether the keys that are read count as in use, so that recalls of others spare them.
    pub is_use: bool,
    /// The first blocks for want of which such a key could not be read.
    miss: Option<Miss>,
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
    /// If a key in use lacks only a block of the index, `fill` is called again once that has been loaded.
    pub async fn peek(&self, party: Party, mut fill: impl FnMut(&mut Peek<'_>)) {
        let Some(first) = self.peek_once(party, &mut fill) else { return };
        let load_all = async {
            let (mut missed, mut loaded) = (Some(first), Vec::new());
            while let Some((index, miss)) = missed
                && loaded.len() < LOADS_MAX
                && let Ok(blocks) = index.load(miss).await
            {
                loaded.push(blocks);
                missed = self.peek_once(party, &mut fill);
            }
        };
        _ = Box::pin(timeout(LOAD_PATIENCE, load_all)).await;
    }

    fn peek_once(&self, party: Party, fill: impl FnOnce(&mut Peek<'_>)) -> Option<(Index, Miss)> {
        let (shared, state) = (&self.shared, self.shared.state.read());
        let (writer, session) = (state.writer.as_ref()?, state.session.as_ref()?);
        let valid_until = session.valid_until;
        if !shared.setup.may_store || state.is_leaving || shared.setup.host.now() >= valid_until {
            return None;
        }
        let transaction = shared.reading(&state, writer, session);
        let mut peek = Peek { transaction, party, valid_until, is_use: true, miss: None };
        fill(&mut peek);
        peek.miss.map(|miss| (state.view.index.clone(), miss))
    }
}

impl Peek<'_> {
    /// Whether it is worth trying again with more of the index.
    pub fn lacks_block(&self) -> bool {
        self.miss.is_some()
    }

    /// The value that a read-only `operation` gives, if it lacks nothing and reads nothing that is withheld.
    pub fn read<T, E>(
        &mut self,
        operation: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Option<T> {
        let (outcome, learnt) = self.party.learning(|| operation(&mut self.transaction));
        let mut effects = std::mem::take(&mut self.transaction.effects);
        let miss = effects.miss.take();
        if !effects.is_plain_read() || !matches!(learnt, Learnt { keys: None, tallies: None }) {
            return None;
        } else if miss.is_some() {
            self.miss = self.miss.take().or(miss.filter(|_| self.is_use));
            return None;
        }
        if self.is_use {
            let keys = effects.leases.into_iter().map(|lease| lease.range.start);
            self.transaction.holdings.note_reads(keys);
        }
        outcome.ok()
    }
}
