//! Working this mount's charges and its reservation out afresh, from the files that it holds.
//!
//! Each call only adjusts them, so one that was missed would count for ever. Whatever may have missed one
//! [asks for this](Quotas::recount_soon): a daemon's start, a gap in the feed, a reservation that has failed, and a new quota.

use std::collections::BTreeSet;
use std::time::Duration;

use tarn_coordination::Incomplete;
use tarn_format::{Attributes, Ino, Key};
use tokio::time::sleep;

use super::Quotas;
use super::charges::growth_after;
use crate::staged::Position;
use crate::{Result, usage};

/// How long to wait before a count that has failed is made again.
const FAILURE_REST: Duration = Duration::from_millis(500);

impl Quotas {
    pub(super) fn recount_soon(&self) {
        self.is_recount_due.notify_one();
    }

    /// It never ends.
    pub(super) async fn recount_when_due(&self) {
        loop {
            self.is_recount_due.notified().await;
            while self.recount().await.is_err() {
                sleep(FAILURE_REST).await;
            }
        }
    }

    async fn recount(&self) -> Result<()> {
        if self.context.mount.glimpse(usage::quota).await?.is_none() {
            return Ok(());
        }
        let open = BTreeSet::from_iter(self.context.open.files().iter().map(|file| file.ino));
        for &ino in &open {
            self.recount_if_nameless(ino).await?;
            self.recount_staged(ino).await?;
        }
        let corrected = self.correct_reservation().await;
        let known = self.context.references.get().map(|it| it.files()).unwrap_or_default();
        for ino in known.into_iter().filter(|ino| !open.contains(ino)) {
            self.recount_if_nameless(ino).await?;
            tokio::task::coop::consume_budget().await;
        }
        corrected
    }

    async fn recount_if_nameless(&self, ino: Ino) -> Result<()> {
        let key = Key::first_of(ino);
        let committed = self.context.mount.glimpse(|it| it.glimpse::<Attributes>(&key)).await?;
        if committed.is_some_and(|it| it.links == 0) {
            self.charge_if_unlinked(ino).await;
        }
        Ok(())
    }

    async fn recount_staged(&self, ino: Ino) -> Result<()> {
        let Some(file) = self.context.open.file(ino) else { return Ok(()) };
        // With the turn, no write is between its admission and its staging, and no commit is half made.
        let turn = file.turn.lock().await;
        let growth = self.context.mount.glimpse(|transaction| {
            let committed = transaction.glimpse::<Attributes>(&Key::first_of(ino))?;
            let staged = file.staged.lock();
            let committed = committed.filter(|_| !transaction.has_lapsed_since(staged.life));
            Ok::<_, Incomplete>(committed.map(|it| growth_after(&staged, &it, (Position::End, 0))))
        });
        match growth.await? {
            Some(growth) => {
                let mut account = file.account.lock();
                let charge = growth.max(account.charge());
                account.set_charge(&self.charges, charge);
            }
            None => self.note_discard(&file),
        }
        drop(turn);
        self.release_if_idle(&file);
        Ok(())
    }
}
