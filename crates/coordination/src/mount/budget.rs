//! One mount's part in its volume's [debt](crate::debt).

use std::time::Duration;

use tarn_format::RequestCap;
use tarn_host::Moment;
use tarn_store::Usage;

use crate::debt::Debt;
use crate::message::ToSteward;
use crate::timing::{HICCUP, MOMENT, RESPITE};

pub(super) struct Budget {
    pub(super) debt: Debt,
    /// The requests that have been charged for, and when the last were.
    charged: Usage,
    charged_at: Moment,
    /// The number of the link on which they were reported.
    link: Option<u64>,
}

impl Budget {
    pub(super) fn new(cap: RequestCap, now: Moment, usage: Usage) -> Self {
        Self { debt: Debt::none(cap), charged: usage, charged_at: now, link: None }
    }

    /// Adds the latest requests to the debt if that is due, and gives the report to send on `link`.
    pub(super) fn charge(
        &mut self,
        now: Moment,
        usage: Usage,
        link: Option<u64>,
    ) -> Option<ToSteward> {
        // A mount whose commits all go by the shared lane makes no request, but must still hear of the debt.
        if now - self.charged_at < if usage == self.charged { HICCUP } else { MOMENT } {
            return None;
        }
        let writes = usage.in_writes() - std::mem::replace(&mut self.charged, usage).in_writes();
        // A mount that has been idle was earning its requests while it made them.
        let idle = (now - std::mem::replace(&mut self.charged_at, now)).saturating_sub(RESPITE);
        let (cap, debt) = (self.debt.cap, self.debt.at(now));
        let time = Duration::from_secs_f64(writes / f64::from(cap.per_second()));
        let time = if debt.is_zero() { time.saturating_sub(idle) } else { time };
        self.debt.set(now, debt + time);
        let is_first = std::mem::replace(&mut self.link, link) != link;
        let earlier_debt = if is_first { debt } else { Duration::ZERO };
        Some(ToSteward::Spent { cap, time, earlier_debt })
    }
}
