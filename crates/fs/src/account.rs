//! The room that one open file has been given under a quota, beyond what is tallied for it.
//!
//! A charge only grows until the file's next commit, since a crash would bring back whatever a staged
//! truncation has removed. So the file can always be filled again up to its committed size.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tarn_estate::{Entry, Estate, Section};

use crate::Handle;

/// An open file's standing with the quota.
#[derive(Default)]
pub(crate) struct Account {
    charge: u64,
    /// The sum of its mount's charges, which this one is part of.
    total: Option<Arc<AtomicU64>>,
    /// The handles through which it has been truncated, or given a hole. Each entry tells an heir of the charge.
    pub(crate) rewriters: BTreeMap<Handle, Entry>,
    /// The last of them, until the next commit.
    latest_rewriter: Option<Handle>,
}

impl Account {
    pub(crate) fn charge(&self) -> u64 {
        self.charge
    }

    pub(crate) fn set_charge(&mut self, total: &Arc<AtomicU64>, charge: u64) {
        let change = charge.wrapping_sub(std::mem::replace(&mut self.charge, charge));
        self.total.get_or_insert_with(|| total.clone()).fetch_add(change, Relaxed);
    }

    pub(crate) fn add_rewriter(&mut self, estate: &Estate, handle: Handle) {
        let record = || estate.hold(Section::Rewriter, handle.0, || self.charge);
        self.rewriters.entry(handle).or_insert_with(record);
        self.latest_rewriter = Some(handle);
    }

    /// If a commit `empties` the file by a truncation that is not that of `opener`'s `O_TRUNC`, no earlier rewrite keeps room.
    pub(crate) fn note_commit(&mut self, empties: bool, opener: Option<Handle>) {
        let latest = self.latest_rewriter.take();
        if empties && latest.is_some() && latest != opener {
            self.rewriters.retain(|handle, _| Some(*handle) == latest);
        }
    }

    /// Has an heir give the file this `charge`, if any of its rewriters can go on.
    pub(crate) fn record(&mut self, estate: &Estate, charge: u64) {
        for (Handle(handle), entry) in &mut self.rewriters {
            if !entry.is_kept() {
                *entry = estate.adopt(Section::Rewriter, *handle);
            }
            estate.put(Section::Rewriter, *handle, || charge);
        }
    }

    pub(crate) fn release(&mut self) {
        if let Some(total) = &self.total {
            total.fetch_sub(std::mem::take(&mut self.charge), Relaxed);
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.release();
    }
}
