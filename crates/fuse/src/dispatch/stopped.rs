//! A mount that has outlived lost writes refuses every change, lock and sync, until it rejoins.
//!
//! A close, an unlock or a write-back only finishes what was let pass before. [`crate::losers`] refuses the reads, and ends the stores.

use std::sync::atomic::Ordering::Relaxed;

use tarn_format::Ino;
use tarn_fs::{Cause, Io, Result};

use super::Dispatcher;
use super::heading::Heading;
use super::meter::Operation;
use super::request::Request;
use super::table::{Effect, KernelLocks};
use crate::caller::Caller;

impl Dispatcher {
    pub(super) fn admit_unless_stopped(
        &self,
        request: &Request<'_>,
        heading: &Heading,
        caller: Caller,
    ) -> Result<()> {
        let Heading { effect, operation, node, handle, .. } = *heading;
        let is_refused = (effect.is_change()
            || effect == Effect::Locks
            || matches!(operation, Operation::Fsync))
            && self.adapter.cache.filesystem.rejoining.is_stopped()
            && !caller.is_own()
            && !self.is_only_confirmed(request);
        if !is_refused {
            return Ok(());
        }
        match (effect, heading.locks, handle) {
            (Effect::Syncs, _, Some(handle)) => {
                self.adapter.losers.note_failed_sync(Ino(node.0), handle)
            }
            (Effect::Copies, KernelLocks::Target(_, handle), _)
            | (Effect::Writes, _, Some(handle)) => {
                // Its close must not put half a rewrite in the place of a saved file.
                let file = self.adapter.cache.files.get(handle)?;
                file.has_write_failed.store(true, Relaxed);
            }
            _ => {}
        }
        Err(Io(Cause::LostWrites))
    }
}
