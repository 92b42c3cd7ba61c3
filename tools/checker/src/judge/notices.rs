//! The rule for `tarn watch`: after `ready`, every confirmed change is reported, or a `rescan` is.

use std::collections::BTreeMap;
use std::path::Path;

use super::{Case, Promise, Verdict};
use crate::history::{Action, Notice, SECOND, Time};

/// A watcher that is still reporting this long after a change, and has not reported it, missed it.
const DELAY_MAX: Time = 15 * SECOND;
const DISTURBED_DELAY_MAX: Time = 60 * SECOND;

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    let mut watchers = BTreeMap::<_, Vec<&Notice>>::new();
    for notice in &case.history.notices {
        watchers.entry(notice.session).or_default().push(notice);
    }
    let operations = case.history.operations.iter();
    for claim in operations.filter(|it| matches!(it.action, Action::Claim { .. }) && it.confirmed) {
        let disturbed = case.timeline.is_disturbed(claim.start, claim.end + DELAY_MAX);
        let due = claim.end + if disturbed { DISTURBED_DELAY_MAX } else { DELAY_MAX };
        for (session, notices) in &watchers {
            // A mount reports nothing while it is cut off or paused, so that time is not counted.
            let due = due.max(case.timeline.after_running(session.node, claim.end, DELAY_MAX));
            let [from, until] =
                [claim.start, due].map(|time| notices.partition_point(|it| it.at < time));
            if from > 0 && until < notices.len() {
                let covers = |notice: &&Notice| Path::new(&claim.path).starts_with(&notice.path);
                verdict.check(&[Promise::Watched], notices[from..until].iter().any(covers), || {
                    format!("the watcher on {session:?} missed a change\n{claim}")
                });
            }
        }
    }
}
