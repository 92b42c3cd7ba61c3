//! Asking other mounts to save the writes that no recall reaches, and answering them.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use tarn_format::{Ino, WriterId};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::in_use::Save;
use super::shared::{Mount, Shared};
use crate::Unavailable;
use crate::message::ToSteward;
use crate::question::Question;
use crate::timing::{HICCUP, QUESTION};

/// A mount that has unsaved writes to a file.
#[derive(Clone, Copy, Debug)]
pub struct Holder {
    /// Its id.
    pub writer: WriterId,
    /// Whether the call needs those writes. If not, it goes on while the mount is suspended or cannot commit.
    pub is_needed: bool,
}

impl Mount {
    /// Whether `writer` was a mount of a volume from which this one was forked.
    pub fn is_of_an_ancestor(&self, writer: WriterId) -> bool {
        self.shared.setup.store.is_of_an_ancestor(writer)
    }

    /// Says how this mount answers [`Self::have_saved`]. Call it at most once.
    pub fn save_with(&self, save: Save) {
        let _ = self.shared.in_use.save.set(save);
    }

    /// Returns once each of the `holders` has committed its writes to `ino`, has said that they are lost, or has gone.
    /// Fails if one is at work and does not answer, if the caller is killed, or if its time is up.
    pub async fn have_saved(&self, ino: Ino, holders: &[Holder]) -> Result<(), Unavailable> {
        self.have_saved_within(QUESTION, ino, holders).await
    }

    /// The same, with this much `patience` for one that is at work.
    pub async fn have_saved_within(
        &self,
        patience: Duration,
        ino: Ino,
        holders: &[Holder],
    ) -> Result<(), Unavailable> {
        self.ask_all(patience, Some(ino), holders).await.map(drop)
    }

    /// Returns once this mount's view has every change that has returned on any mount, unless that is lost, and its feeds
    /// have either been given those or ended. It fails as [`Self::have_saved`] does.
    ///
    /// It gives false if that leaves out some mounts, since they or the steward are of release 0.2.0. Those send no previews.
    pub async fn gather(&self) -> Result<bool, Unavailable> {
        self.transact(|_| Ok::<_, Unavailable>(())).await?;
        let members =
            || BTreeSet::from_iter(self.shared.state.read().roster.members.iter().map(|it| it.0));
        let (mut asked, mut is_first) = (members(), true);
        loop {
            let holders = asked.iter().map(|&writer| Holder { writer, is_needed: false });
            let is_whole = self.ask_all(QUESTION, None, &Vec::from_iter(holders)).await?;
            // The others store the copies of one that has gone. And the first roster may have been on its way.
            let present = members();
            if asked.is_subset(&present) && (!is_first || asked == present) {
                return Ok(is_whole);
            }
            (asked, is_first) = (present, false);
        }
    }

    /// How many outages this mount has seen that were long enough to fail a close, on any mount.
    pub fn long_outages(&self) -> u64 {
        self.shared.liveness.lock().long_outages()
    }

    /// [`Self::have_saved_within`], of every other mount.
    pub async fn have_all_saved_within(
        &self,
        patience: Duration,
        ino: Ino,
    ) -> Result<(), Unavailable> {
        let own = self.transact(|it| Ok::<_, Unavailable>(it.writer())).await?;
        let members = self.shared.with_state(|state| {
            let at_work = state.roster.members.iter().map(|(writer, _)| writer);
            Vec::from_iter(at_work.chain(&state.roster.suspended).copied())
        });
        let others = members.into_iter().filter(|writer| *writer != own);
        let holders = Vec::from_iter(others.map(|writer| Holder { writer, is_needed: true }));
        self.have_saved_within(patience, ino, &holders).await
    }

    /// With no `ino`, it asks for all their batches. Returns whether each has understood.
    async fn ask_all(
        &self,
        patience: Duration,
        ino: Option<Ino>,
        holders: &[Holder],
    ) -> Result<bool, Unavailable> {
        let _waiting = self.shared.waiting();
        let ask = |holder: &Holder| self.ask(*holder, holders, ino, patience);
        let answers = pin!(try_join_all(holders.iter().map(ask)));
        tokio::select! {
            biased;
            () = self.shared.caller_killed() => Err(Unavailable::Unreachable),
            answers = self.shared.await_patiently(answers) => Ok(!answers??.contains(&false)),
            () = self.shared.deadline_after_outage() => Err(Unavailable::Unreachable),
        }
    }

    /// The question is repeated, since either link may break, and a holder that is away is sent nothing.
    async fn ask(
        &self,
        holder: Holder,
        all: &[Holder],
        ino: Option<Ino>,
        patience: Duration,
    ) -> Result<bool, Unavailable> {
        let Holder { writer: holder, is_needed } = holder;
        let (shared, (answered, mut answer)) = (&self.shared, oneshot::channel());
        let number = shared.setup.host.random();
        shared.in_use.questions.lock().retain(|_, answered| !answered.is_closed());
        shared.in_use.questions.lock().insert(number, answered);
        // Steps are counted and not time, so that neither an outage nor a pause of this mount counts.
        let mut unanswered_for = Duration::ZERO;
        loop {
            // One that is being suspended stays a member until its read lease has run out, which can take longer than `patience`.
            let sealed = shared.state.read().roster.sealed.clone().unwrap_or_default();
            let standing = self.transact(|it| {
                let is_away = |one: &Holder| {
                    sealed.contains(&one.writer)
                        || one.is_needed && it.is_listed(one.writer) && !it.is_live(one.writer)
                };
                let standing = (it.is_live(holder), it.is_listed(holder));
                Ok::<_, Unavailable>((it.writer(), standing, all.iter().any(is_away)))
            });
            let (asker, (is_live, is_listed), is_any_away) = standing.await?;
            // The call waits for that one anyway, and so may this holder, if both have the file mapped.
            let is_counted = is_live && !is_any_away;
            if !(is_live || is_listed && is_needed) {
                return Ok(true);
            } else if is_counted && unanswered_for >= patience {
                // The caller's kernel holds locks, and that mount's commit may be waiting for the like.
                tracing::warn!(%holder, ?ino, "another mount is slow to save: try again");
                return Err(Unavailable::Unreachable);
            }
            let is_for_all = ino.is_none().then_some(true);
            let question =
                Question { asker, holder, ino: ino.unwrap_or(Ino::ROOT), number, is_for_all };
            shared.with_state(|state| state.send(&ToSteward::Save(question)));
            match timeout(HICCUP, &mut answer).await {
                Ok(Ok((heard, is_saved))) if is_saved || !is_needed => {
                    return Ok(heard.is_for_all == is_for_all);
                }
                Ok(_) => {
                    tracing::warn!(%holder, ?ino, "another mount cannot save its writes");
                    return Err(Unavailable::Unreachable);
                }
                Err(_) => self.suspect(holder),
            }
            unanswered_for = if is_counted { unanswered_for + HICCUP } else { Duration::ZERO };
        }
    }
}

impl Shared {
    pub(super) fn hear_question(self: &Arc<Self>, question: Question) {
        self.setup.host.spawn(self.clone().answer(question).boxed());
    }

    pub(super) fn hear_answer(&self, question: Question, is_saved: bool) {
        let answered = self.in_use.questions.lock().remove(&question.number);
        answered.map(|answered| answered.send((question, is_saved)));
    }

    async fn answer(self: Arc<Self>, question: Question) {
        let is_saved = match self.in_use.save.get() {
            _ if question.is_for_all == Some(true) => self.store_all().await.is_ok(),
            Some(save) if !self.in_use.is_inheriting() => save(question.ino).await,
            // An heir cannot yet tell what its kernel has, and is asked again.
            _ => return,
        };
        self.with_state(|state| state.send(&ToSteward::Saved(question, is_saved)));
    }
}
