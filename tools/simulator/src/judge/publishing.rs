//! No file replaces another, gives wider access to its old bytes, or is called synced, while it lacks writes that had returned.

use super::Verdict;
use super::debts::{Debt, Debts, Reason, Use};
use crate::chronicle::Chronicle;
use crate::history::{Call, Event, Fact};

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    let (mut debts, read_only_mounts) = (Debts::new(chronicle), chronicle.read_only_mounts());
    for (position, Event { process, fact, .. }) in chronicle.history.iter().enumerate() {
        if let Fact::Returned(returned) = fact
            && returned.answer.is_ok()
            && returned.batch.map_or_else(
                || matches!(returned.call, Call::Sync(_)) && !read_only_mounts.contains(process),
                |batch| chronicle.survives(batch),
            )
        {
            let is_passed_over = |debt: &&Debt| match debts.use_of(&returned.call, debt.ino) {
                // A file's writers go on without one that has gone, and a log's without one that has only begun it.
                Some(Use::Syncing { is_writable: true }) => {
                    debt.reason != Reason::New && debts.is_paid_later(debt)
                }
                other => other.is_some_and(|it| it.is_refused_for(debt)),
            };
            let mut earlier = debts.certain.iter().filter(|debt| debt.since < returned.began.0);
            if let Some(Debt { since, .. }) = earlier.find(is_passed_over) {
                return Err((position, format!("its file lacks #{since}")));
            }
        }
        debts.advance();
    }
    Ok(())
}
