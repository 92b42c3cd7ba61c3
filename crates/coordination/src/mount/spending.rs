//! Keeping to the cap on a volume's requests.

use std::time::Duration;

use tarn_format::{Ino, RequestCap};

use super::budget::Budget;
use super::shared::{Mount, Shared};
use super::state::State;
use crate::debt::Expense;
use crate::timing::MOMENT;

impl Mount {
    /// Has this mount keep to `cap` from now on. A new cap starts with no debt.
    pub fn keep_to(&self, cap: Option<RequestCap>) {
        self.shared.with_state(|state| {
            if state.budget.as_ref().map(|budget| budget.debt.cap) != cap {
                let usage = self.shared.setup.store.usage();
                state.budget = cap.map(|cap| Budget::new(cap, state.now, usage));
            }
        });
    }

    /// The wait, if any, that the cap puts before a program's call on `ino`. The call must not have begun.
    pub fn pause_for_cap(&self, expense: Expense, ino: Ino) -> Option<impl Future<Output = ()>> {
        let host = &self.shared.setup.host;
        let due = move || self.shared.pause_for_cap(expense, ino).filter(|it| !it.is_zero());
        let ends_at = due().map(|pause| host.now() + pause)?;
        Some(async move {
            let _waiting = self.shared.waiting();
            while due().is_some() && host.now() < ends_at {
                tokio::time::sleep(MOMENT.min(ends_at - host.now())).await;
            }
        })
    }
}

impl Shared {
    fn pause_for_cap(&self, expense: Expense, ino: Ino) -> Option<Duration> {
        let state = self.state.read();
        let pause = state.budget.as_ref()?.debt.pause(self.setup.host.now(), expense);
        // Another mount's call, which has a deadline, may be waiting for the end of a long `write`.
        (!state.is_unmounting && !self.in_use.tokens.is_recalled(ino)).then_some(pause)
    }

    pub(super) fn report_spending(&self, state: &mut State) {
        let link = state.session.is_some().then_some(state.link_number);
        if let Some(budget) = &mut state.budget
            && let Some(report) = budget.charge(state.now, self.setup.store.usage(), link)
        {
            state.send(&report);
        }
    }
}
