//! No point has a change without one that had been acknowledged before its call began, on whichever mount.

use tarn_format::BatchId;

use super::Verdict;
use crate::chronicle::Chronicle;
use crate::history::{Call, Glimpse, Returned};

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    // A lock is in no point, and the number of a batch that was voided may be another's.
    let batch_of = |change: &Returned| {
        let counts =
            change.ended.is_some() && !matches!(change.call, Call::Lock(..) | Call::Unlock(..));
        change.batch.filter(|batch| counts && chronicle.survives(*batch))
    };
    let acknowledgements = chronicle.acknowledgements();
    for point in chronicle.points.values() {
        let lacks = |change| batch_of(change).is_some_and(|batch| !point.has(batch));
        let Some(&(acknowledged, made, _)) = acknowledgements.iter().find(|it| lacks(it.2)) else {
            continue;
        };
        let is_later = |change: &Returned| {
            change.began.0 > acknowledged && batch_of(change).is_some_and(|batch| point.has(batch))
        };
        if let Some((position, ..)) = chronicle.calls().find(|it| is_later(it.2)) {
            let why =
                format!("a point has this and not #{made}, which #{acknowledged} had acknowledged");
            return Err((position, why));
        }
    }
    Ok(())
}

impl Glimpse {
    fn has(&self, batch: BatchId) -> bool {
        let last = self.listed.get(&batch.writer);
        last.map_or(batch.writer < self.next_writer, |last| batch.sequence <= *last)
    }
}
