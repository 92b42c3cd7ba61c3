//! Getting a [token](super::tokens), and its lease if need be.

use tarn_format::{Ino, Key, Part};
use tokio::sync::mpsc;

use super::shared::Mount;
use super::state::State;
use super::tokens::{Right, Token};
use super::transaction::{Incomplete, Transaction};
use crate::Unavailable;
use crate::lease::Mode;

impl Mount {
    /// Gives a duplicate of each token that another mount begins to wait for. To drop either gives the token up,
    /// which the caller must do within a few seconds. Call it at most once.
    pub fn recalled_tokens(&self) -> mpsc::UnboundedReceiver<Token> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let _ = self.shared.in_use.tokens.recalled.set(sender);
        receiver
    }

    /// The token, if this mount has its lease already and no other is waiting for that.
    pub fn try_token(&self, ino: Ino, right: Right) -> Option<Token> {
        let (state, key) = (self.shared.state.read(), right.key(ino));
        let session = state.session.as_ref()?;
        let mut recalled = session.recalls.iter().flat_map(|(_, claims)| claims);
        let is_free = session.holdings.covers(&key.alone(), right.mode())
            && !recalled.any(|claim| claim.needed.contains(&key));
        is_free.then(|| {
            session.holdings.note_reads(std::iter::once(key));
            self.shared.in_use.tokens.issue(ino, right)
        })
    }

    /// Waits for the token, behind the mounts that are waiting already. The caller must hold none of that file.
    /// The future may be dropped.
    pub async fn token(&self, ino: Ino, right: Right) -> Result<Token, Unavailable> {
        let shared = &self.shared;
        shared.with_state(|state| shared.answer_recalls(state));
        // Leases move without the store, so an outage is no reason to write without a token.
        let is_ready = |state: &State| state.has_read_lease() || state.is_in_touch();
        // It is asked for alone. With the file's attributes, it would queue ahead of the holder's own commit.
        let take = |it: &mut Transaction<'_>| {
            it.take_token(ino, right).map_err(|_| Unavailable::Unreachable)
        };
        let token = shared.run(is_ready, take, |token| token).await?;
        if right == Right::Change {
            // This brings that commit, even to a mount that has no read lease and goes by what it knows.
            let catch_up = |it: &mut Transaction<'_>| {
                it.need(Key::first_of(ino).alone(), Mode::Shared);
                // The file's marks change next, and this saves asking for them apart.
                if token.is_recalled() {
                    it.need(Key::new(ino, Part::Unsaved).alone(), Mode::Exclusive);
                }
                Ok(())
            };
            shared.run::<_, _, Unavailable>(is_ready, catch_up, drop).await?;
        }
        Ok(token)
    }

    /// Returns once the other mounts have given up the write tokens that they have of `ino`.
    pub async fn recall_tokens(&self, ino: Ino) -> Result<(), Unavailable> {
        self.check_lease()?;
        // It is asked for alone, as a token is.
        self.transact(|transaction| {
            transaction.need(Right::Change.key(ino).alone(), Mode::Exclusive);
            Ok(())
        })
        .await
    }

    /// Whether the steward has been answering, even if it has had no read lease to give.
    pub fn is_in_touch(&self) -> bool {
        self.shared.with_state(|state| state.is_in_touch())
    }
}

impl Transaction<'_> {
    /// Whether another mount can have a write token of `ino`.
    pub fn may_have_other_writers(&self, ino: Ino) -> bool {
        !self.holdings.covers(&Right::Change.key(ino).alone(), Mode::Exclusive)
    }

    /// As [`Mount::recall_tokens`], for an operation that keeps its turn meanwhile. It comes last in the attempt.
    /// `recalled` lasts through the attempts, and has the files for which that has been done.
    pub fn recall_tokens(&mut self, ino: Ino, recalled: &mut Vec<Ino>) -> Result<(), Incomplete> {
        if recalled.contains(&ino) {
            return Ok(());
        } else if self.recalled.contains(&ino) || !self.may_have_other_writers(ino) {
            recalled.push(ino);
            return Ok(());
        }
        self.confirm()?;
        // It is asked for alone, as a token is.
        self.effects.leases.clear();
        self.need(Right::Change.key(ino).alone(), Mode::Exclusive);
        self.confirm()
    }

    /// Confirms the attempt, and takes a token.
    pub fn take_token(&mut self, ino: Ino, right: Right) -> Result<Token, Incomplete> {
        self.need(right.key(ino).alone(), right.mode());
        self.confirm().map(|()| self.in_use.tokens.issue(ino, right))
    }
}
