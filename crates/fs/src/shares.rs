//! The limits that users have in common, and each one's share of them.
//!
//! A user who is alone can reach the documented limit. Beyond that lies a reserve, of which a user gets less the more
//! they have and the fuller it is. So whoever takes all that they can still leaves most of the rest to the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_coordination::CallContext;

#[derive(Clone, Copy)]
pub(crate) struct Limit {
    /// The most that one user may have. Nobody is refused while all together have fewer.
    pub(crate) each: usize,
    /// The most that all together may have.
    pub(crate) all: usize,
}

impl Limit {
    /// Whether one more may be taken, if `total` are, by a user who has `own` of them.
    pub(crate) fn admits(self, total: usize, own: impl FnOnce() -> usize) -> bool {
        let (reserve, free) = (self.all - self.each, self.all.saturating_sub(total));
        total < self.each || own() * reserve < self.each * free
    }

    /// Whom the running call counts against, if `total` are taken. Its container is looked for only once that matters.
    pub(crate) fn payer(self, total: usize) -> Option<u32> {
        let CallContext { caller, user, .. } = CallContext::current();
        let (user, thread) = (user?, caller.filter(|_| total >= self.each));
        Some(thread.and_then(user.container_owner).unwrap_or(user.id))
    }
}

/// Counts what each user has of something.
#[derive(Clone, Default)]
pub(crate) struct Shares(Arc<Mutex<Counts>>);

#[derive(Default)]
struct Counts {
    total: usize,
    by_user: BTreeMap<Option<u32>, usize>,
}

/// Some that are counted until this is dropped.
pub(crate) struct Slot {
    shares: Shares,
    pub(crate) payer: Option<u32>,
    amount: u32,
}

impl Shares {
    pub(crate) fn total(&self) -> usize {
        self.0.lock().total
    }

    /// Takes one for the running call, if `limit` admits that.
    pub(crate) fn take(&self, limit: Limit) -> Option<Slot> {
        let payer = limit.payer(self.total());
        let mut counts = self.0.lock();
        let own = || counts.by_user.get(&payer).copied().unwrap_or(0);
        limit.admits(counts.total, own).then(|| self.count(&mut counts, payer, 1))
    }

    /// Counts one that an earlier daemon has given to `payer`.
    pub(crate) fn inherit(&self, payer: Option<u32>) -> Slot {
        self.charge(payer, 1)
    }

    /// Counts an `amount` that can no longer be refused.
    pub(crate) fn charge(&self, payer: Option<u32>, amount: u32) -> Slot {
        self.count(&mut self.0.lock(), payer, amount)
    }

    fn count(&self, counts: &mut Counts, payer: Option<u32>, amount: u32) -> Slot {
        counts.total += amount as usize;
        *counts.by_user.entry(payer).or_default() += amount as usize;
        Slot { shares: self.clone(), payer, amount }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let Counts { total, by_user } = &mut *self.shares.0.lock();
        let own = by_user.get_mut(&self.payer).expect("it has been counted");
        (*total, *own) = (*total - self.amount as usize, *own - self.amount as usize);
        if *own == 0 {
            by_user.remove(&self.payer);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use futures::FutureExt;
    use tarn_coordination::{CallerId, User};

    use super::*;

    const LIMIT: Limit = Limit { each: 100, all: 400 };

    fn take_all(shares: &Shares, user: User) -> Vec<Slot> {
        let take = async { from_fn(|| shares.take(LIMIT)).collect() };
        let context =
            CallContext { caller: Some(CallerId(1)), user: Some(user), ..CallContext::NONE };
        context.run(take).now_or_never().unwrap()
    }

    #[test]
    fn each_greedy_user_leaves_most_of_the_rest() {
        let shares = Shares::default();
        let taken =
            [1, 2, 3, 1].map(|id| take_all(&shares, User { id, container_owner: |_| None }));
        assert_eq!(taken.each_ref().map(Vec::len), [100, 75, 57, 0]);
        drop(taken);
        assert!(shares.total() == 0 && shares.0.lock().by_user.is_empty());
    }

    #[test]
    fn the_ids_of_a_container_have_one_share_of_the_reserve() {
        let shares = Shares::default();
        let take = |id| take_all(&shares, User { id, container_owner: |_| Some(7) });
        let _taken = Vec::from_iter((100..200).map(take));
        assert_eq!(shares.total(), 175);
    }
}
