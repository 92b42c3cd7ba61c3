//! What the success of `tarn batch` rules out. That its changes survive is checked like any others'.

use super::{Case, Promise, Verdict};

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    for change in
        case.history.operations.iter().filter(|it| it.action.is_change() && it.succeeded())
    {
        if let Some(batch) = change.id.batch().and_then(|batch| case.by_id.get(&batch))
            && let Some(outage) = case.timeline.outage_at_start(change)
        {
            let impossible = batch.succeeded() && batch.end < outage.ended;
            verdict.check(&[Promise::Batches, Promise::NoDivergence], !impossible, || {
                format!("a batch succeeded while the store was down\n{batch}\n{change}")
            });
        }
    }
}
