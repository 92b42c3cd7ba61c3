//! One mount's unsaved files, which the others rename over a saved one.

use super::{Caller, Workload};
use crate::history::{Action, DRAFTS, Outcome, PUBLISHED, WRITTEN};

impl Workload {
    pub(in crate::client) fn drafting(&mut self, caller: &mut Caller) {
        let (size, rest_ms) = (16 * self.random.u64(1..1_000), self.random.u64(..1_000));
        let path = format!("{DRAFTS}/{:016x}", self.random.u64(..));
        caller.call(&path, Action::Draft { size, rest_ms });
    }

    pub(in crate::client) fn publishing(&mut self, caller: &mut Caller) {
        if let Outcome::Contents(_) = caller.call(PUBLISHED, Action::READ)
            && let Outcome::Names(names) = caller.call(WRITTEN, Action::List)
            && !names.is_empty()
        {
            let from = format!("{DRAFTS}/{}", self.pick(&names));
            caller.call(PUBLISHED, Action::Publish { from, detours: self.random.bool() });
            caller.call(PUBLISHED, Action::READ);
        }
        self.rest(400);
    }
}
