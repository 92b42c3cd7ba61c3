//! Carries out the kernel's requests on a filesystem.

mod attributes;
mod close;
mod listing;
mod lock_owners;
mod locks;
mod lookup;
mod names;
mod open;
mod read;
mod write;
mod xattrs;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use futures::future::{AbortHandle, join};
use parking_lot::Mutex;
use tarn_fs::{Filesystem, Handle};

use self::listing::Listing;
use self::lock_owners::LockOwners;
pub(crate) use self::locks::Locking;
use self::open::OpenFile;
pub(crate) use self::open::{Open, Opened};
pub(crate) use self::read::Read;
pub(crate) use self::write::Write;
use crate::cache::Cache;
use crate::double_vision::Sightings;
use crate::moves::Moves;
use crate::nodes::Nodes;
use crate::notifier::Notifier;
use crate::own_calls::OwnCalls;

pub(crate) struct Adapter {
    pub(crate) filesystem: Arc<Filesystem>,
    pub(crate) cache: Cache,
    pub(crate) own_calls: OwnCalls,
    pub(crate) sightings: Sightings,
    notifier: Arc<Notifier>,
    nodes: Arc<Nodes>,
    moves: Moves,
    files: Mutex<BTreeMap<Handle, Arc<OpenFile>>>,
    listings: Mutex<BTreeMap<Handle, Arc<tokio::sync::Mutex<Listing>>>>,
    lock_owners: LockOwners,
    /// Requests that are waiting for a lock, which a signal may interrupt.
    lock_waits: Mutex<BTreeMap<u64, AbortHandle>>,
    is_stopping: AtomicBool,
}

impl Adapter {
    pub(crate) fn new(
        filesystem: Arc<Filesystem>,
        notifier: Arc<Notifier>,
        cache: Cache,
        own_calls: OwnCalls,
    ) -> Self {
        Self {
            filesystem,
            nodes: cache.nodes.clone(),
            own_calls,
            moves: Moves::new(notifier.clone()),
            sightings: Sightings::new(notifier.clone(), cache.clone()),
            cache,
            notifier,
            files: Mutex::default(),
            listings: Mutex::default(),
            lock_owners: LockOwners::default(),
            lock_waits: Mutex::default(),
            is_stopping: AtomicBool::new(false),
        }
    }

    /// Does what no request asks for. It never returns.
    pub(crate) async fn keep_watch(&'static self) {
        join(self.cache.follow_receipts(), self.sightings.sweep()).await;
    }
}
