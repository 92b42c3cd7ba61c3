//! Asking other mounts to save the [writes that no recall reaches](crate::unsaved), and answering them.

use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join_all;
use tarn_format::{Ino, Key, WriterId};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::in_use::Save;
use super::registration::Registration;
use super::shared::{Mount, Shared};
use crate::Unavailable;
use crate::lease::Mode;
use crate::message::ToSteward;
use crate::timing::{HICCUP, READ_LEASE};
use crate::unsaved::{Notice, Question, Versions};

impl Mount {
    /// Where this mount enters what it has not saved.
    pub fn registration(&self) -> &Arc<Registration> {
        &self.shared.in_use.registration
    }

    /// Whether the steward, and so the whole register, is in this process.
    pub fn keeps_register(&self) -> bool {
        self.shared.state.read().session.as_ref().is_some_and(|session| session.hosts_steward)
    }

    /// Says how this mount answers [`Self::have_saved`]. Call it at most once.
    pub fn save_with(&self, save: Save) {
        let _ = self.shared.in_use.save.set(save);
    }

    /// Enters that the kernel is about to get pages of `ino` to which programs can store, at least after an `mprotect`.
    pub async fn register_mapping(&self, ino: Ino, versions: Versions) {
        let is_news = self.registration().note_mapped(ino, true);
        self.registration().note_stores(ino, versions);
        if is_news {
            // Whoever next looks at the file then needs a grant, which follows the news.
            let lease = self.transact(|transaction| {
                transaction.need(Key::first_of(ino).alone(), Mode::Exclusive);
                Ok::<_, Unavailable>(())
            });
            let _ = Box::pin(timeout(READ_LEASE, lease)).await;
        }
    }

    /// Returns once the [holders](Registration::holders) of `ino` have committed their writes, or those are known
    /// to be lost. One that is suspended, or cannot commit, is passed over unless the call `outwaits_stalls`.
    /// Fails if the caller is killed, or its time is up.
    pub async fn have_saved(&self, ino: Ino, outwaits_stalls: bool) -> Result<(), Unavailable> {
        let holders = self.registration().holders(ino);
        if holders.is_empty() {
            return Ok(());
        }
        let _waiting = self.shared.waiting();
        let answers = holders.into_iter().map(|holder| self.ask(holder, ino, outwaits_stalls));
        let answers = pin!(try_join_all(answers));
        tokio::select! {
            biased;
            () = self.shared.caller_killed() => Err(Unavailable::Unreachable),
            answers = self.shared.await_patiently(answers) => answers?.map(drop),
            () = self.shared.deadline_after_outage() => Err(Unavailable::Unreachable),
        }
    }

    /// The question is repeated, since either link may break, and a holder that is away is sent nothing.
    async fn ask(
        &self,
        holder: WriterId,
        ino: Ino,
        outwaits_stalls: bool,
    ) -> Result<(), Unavailable> {
        let (shared, (answered, mut answer)) = (&self.shared, oneshot::channel());
        let number = shared.setup.host.random();
        shared.in_use.questions.lock().retain(|_, answered| !answered.is_closed());
        shared.in_use.questions.lock().insert(number, answered);
        loop {
            // With a read lease, the copy of the register is whole.
            let is_due = self.transact(|transaction| {
                let is_awaited = outwaits_stalls || transaction.is_live(holder);
                let is_due = is_awaited && self.registration().holders(ino).contains(&holder);
                Ok::<_, Unavailable>(is_due.then(|| transaction.writer()))
            });
            let Some(asker) = is_due.await? else { return Ok(()) };
            let question = Notice::Save(Question { asker, holder, ino, number });
            shared.with_state(|state| state.send(&ToSteward::Unsaved(question)));
            match timeout(HICCUP, &mut answer).await {
                Ok(Ok(is_saved)) if is_saved || !outwaits_stalls => return Ok(()),
                Ok(_) => {
                    tracing::warn!("another mount cannot save its writes to inode {ino}");
                    return Err(Unavailable::Unreachable);
                }
                Err(_) => self.suspect(holder),
            }
        }
    }
}

impl Shared {
    pub(super) fn hear_of_unsaved(self: &Arc<Self>, notice: Notice) {
        match notice {
            Notice::Save(question) => self.setup.host.spawn(self.clone().answer(question).boxed()),
            Notice::Answer(question, is_saved) => {
                let answered = self.in_use.questions.lock().remove(&question.number);
                answered.map(|answered| answered.send(is_saved));
            }
            _ => self.in_use.registration.hear(notice),
        }
    }

    async fn answer(self: Arc<Self>, question: Question) {
        // An heir cannot yet tell what its kernel has, and is asked again.
        if let Some(save) = self.in_use.save.get().filter(|_| !self.in_use.is_inheriting()) {
            let answer = Notice::Answer(question, save(question.ino).await);
            self.with_state(|state| state.send(&ToSteward::Unsaved(answer)));
        }
    }
}
