//! The second copy of a mount's changes, and when their calls return.

use super::{Mount, Stage};
use crate::Rule;
use crate::environment::Environment;
use crate::history::{BatchId, Batches};
use crate::network::ToSteward;

impl Mount {
    /// Its own batches whose calls have not returned.
    pub(crate) fn unreturned(&self, env: &Environment) -> Batches {
        (self.outbox & env.history.made_by(self.id)) - env.history.returned
    }

    /// Whether a call may return with no answer: in a burst, on a lone mount, or when it is given up.
    pub(crate) fn may_return_unanswered(&self, env: &Environment) -> bool {
        self.stage != Stage::Lapsed
            && (self.stage != Stage::Suspended || !env.obeys(Rule::PromiseNothingWhileSuspended))
    }

    /// The batches before it are promised with it.
    pub(crate) fn return_unanswered(&self, env: &mut Environment, batch: BatchId) {
        env.history.returned |= self.unreturned(env).iter().filter(|id| *id <= batch).collect();
    }

    /// What its keeper on this link has not been sent.
    pub(crate) fn uncopied(&self, env: &Environment) -> Batches {
        let own = self.outbox & env.history.made_by(self.id);
        self.session.map_or(Batches::default(), |session| own - session.copied)
    }

    /// Returns what a deputy must be sent in its place, if `is_host`.
    pub(crate) fn send_copy(&mut self, env: &mut Environment, is_host: bool) -> Option<Batches> {
        let own = self.outbox & env.history.made_by(self.id);
        self.session().copied |= own;
        if !env.obeys(Rule::WaitForTheKeeper) {
            self.handle_kept(env, own);
        }
        if !is_host {
            env.tell_steward(self.id, ToSteward::Keep(own));
            return None;
        }
        let last = own.iter().last().expect("it has something to send");
        let before = self.outbox.iter().filter(|id| *id <= last).collect();
        Some(if env.obeys(Rule::SendDeputyWhatIsCarried) { before } else { own })
    }

    pub(super) fn handle_kept(&self, env: &mut Environment, batches: Batches) {
        let own = batches & self.outbox & env.history.made_by(self.id);
        env.history.returned |= own;
        env.history.answered |= own;
    }

    /// As deputy, it neither applies nor stores them.
    pub(super) fn keep(&mut self, env: &mut Environment, batches: Batches) {
        self.kept |= batches;
        env.tell_steward(self.id, ToSteward::Deputed(batches));
    }
}
