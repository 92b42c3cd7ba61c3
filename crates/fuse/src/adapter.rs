//! Carries out the kernel's requests on a filesystem.

mod files;
mod listing;
mod locks;
mod names;
mod pages;
mod xattrs;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::task::{Context, Poll, Waker};

use futures::FutureExt;
use futures::future::{AbortHandle, join};
use parking_lot::Mutex;
use tarn_fs::{Filesystem, Handle};

use self::files::OpenFile;
pub(crate) use self::files::{Opened, Write};
use self::listing::Listing;
pub(crate) use self::locks::Locking;
use crate::cache::Cache;
use crate::double_vision::Sightings;
use crate::lingering::Lingering;
use crate::lock_owners::LockOwners;
use crate::meter::{Meter, Operation};
use crate::moves::Moves;
use crate::nodes::Nodes;
use crate::notifier::Notifier;
use crate::own_calls::OwnCalls;

pub(crate) struct Adapter {
    pub(crate) filesystem: Arc<Filesystem>,
    pub(crate) cache: Cache,
    pub(crate) meter: Meter,
    pub(crate) own_calls: OwnCalls,
    notifier: Arc<Notifier>,
    runtime: tokio::runtime::Handle,
    lingering: Lingering,
    nodes: Arc<Nodes>,
    moves: Moves,
    pub(crate) sightings: Sightings,
    files: Mutex<BTreeMap<Handle, Arc<OpenFile>>>,
    listings: Mutex<BTreeMap<Handle, Arc<tokio::sync::Mutex<Listing>>>>,
    /// Requests that are waiting for a lock, which a signal may interrupt.
    lock_owners: LockOwners,
    lock_waits: Mutex<BTreeMap<u64, AbortHandle>>,
    stopping: AtomicBool,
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
            meter: Meter::default(),
            own_calls,
            moves: Moves::new(notifier.clone()),
            sightings: Sightings::new(notifier.clone(), cache.clone()),
            cache,
            notifier,
            runtime: tokio::runtime::Handle::current(),
            lingering: Lingering::new(),
            files: Mutex::default(),
            listings: Mutex::default(),
            lock_owners: LockOwners::default(),
            lock_waits: Mutex::default(),
            stopping: AtomicBool::new(false),
        }
    }

    /// Does what no request asks for. It never returns.
    pub(crate) async fn keep_watch(&'static self) {
        join(self.cache.follow_receipts(), self.sightings.sweep()).await;
    }

    /// Starts `request`, and lingers if that was enough to answer it.
    pub(crate) fn run(
        &'static self,
        operation: Operation,
        request: impl Future<Output = ()> + Send + 'static,
    ) {
        if self.start(operation, request).is_ready() {
            self.linger();
        }
    }

    /// Runs `request` on this thread for as long as it need not wait, which is usually to its end.
    /// Handing it to another thread would triple the cost of a cache hit.
    pub(crate) fn start(
        &'static self,
        operation: Operation,
        request: impl Future<Output = ()> + Send + 'static,
    ) -> Poll<()> {
        let _entered = self.runtime.enter();
        let stopwatch = self.meter.start(operation);
        let mut request = Box::pin(request);
        let progress = request.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        if progress.is_pending() {
            self.runtime.spawn(request.map(|()| drop(stopwatch)));
        }
        progress
    }

    /// The last thing to do for a request that has been answered. It may hold the thread for long.
    pub(crate) fn linger(&self) {
        self.lingering.linger(self.notifier.device());
    }
}
