//! Leaving to an heir the room that rewrites have kept. It works all other charges out afresh (`recount.rs`).

use tarn_estate::{Id, Section, Unreadable};

use super::Quotas;
use crate::Handle;

impl Quotas {
    pub(crate) fn bequeath(&self) {
        let Self {
            context,
            // They are worked out afresh.
            charges: _,
            tallied: _,
            nameless: _,
            reserved: _,
            reservations_made: _,
            had_quota: _,
            // They belong to this daemon's tasks.
            this: _,
            has_nameless: _,
            outlast_releases: _,
            is_trim_due: _,
            is_recount_due: _,
        } = self;
        for file in context.open.files() {
            let mut account = file.account.lock();
            let charge = account.charge();
            account.record(&context.open.estate, charge);
        }
    }

    /// Call this once the handles have been inherited.
    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        let files = &self.context.open;
        for (id @ Id(handle, _), charge) in files.estate.take::<u64>(Section::Rewriter)? {
            files.estate.remove(Section::Rewriter, id);
            if let Ok(open) = files.handle(Handle(handle))
                && !open.losses.lock().has_failed_for_good()
            {
                let mut account = open.file.account.lock();
                account.set_charge(&self.charges, charge);
                account.add_rewriter(&files.estate, open.handle);
            }
        }
        Ok(())
    }
}
