//! Reading what this mount happens to know, without waiting for any other.

use tarn_format::{Seat, WriterId};

use super::holdings::Holdings;
use super::shared::Mount;
use super::transaction::{Effects, Incomplete, Transaction};
use super::writer::Writer;
use crate::Unavailable;

impl Mount {
    /// Runs a read-only `operation` with no lease of any kind, so that what it reads may be out
    /// of date. It waits only for blocks of the index.
    pub async fn glimpse<T>(
        &self,
        mut operation: impl FnMut(&mut Transaction<'_>) -> Result<T, Incomplete>,
    ) -> Result<T, Unavailable> {
        let mut blocks = Vec::new();
        loop {
            let (index, miss, generation) = {
                let (state, nobody) = (self.shared.state.read(), std::cell::OnceCell::new());
                let nobody = || nobody.get_or_init(|| Writer::new(WriterId::default(), Seat(0)));
                let mut transaction = Transaction {
                    view: &state.view,
                    holdings: &Holdings::default(),
                    writer: state.writer.as_ref().unwrap_or_else(nobody),
                    roster: &state.roster,
                    in_use: &self.shared.in_use,
                    recalled: &[],
                    has_leases: false,
                    may_write: false,
                    has_lapsed: state.lapse.is_some(),
                    life: state.life,
                    effects: Effects::default(),
                };
                let outcome = operation(&mut transaction);
                match transaction.effects.miss {
                    Some(miss) => (state.view.index.clone(), miss, state.view.generation),
                    None => return outcome.map_err(|_| Unavailable::Unreadable),
                }
            };
            // Boxed, or every write's future would have room for a fetch.
            match self.await_fetch(Box::pin(index.load(miss)).as_mut()).await? {
                Ok(loaded) => blocks.push(loaded),
                Err(error) => Box::pin(self.recover_from(&error, generation)).await?,
            }
        }
    }
}
