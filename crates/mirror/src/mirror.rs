//! Deciding what must be done to the kernel, and what must be seen of it, before a reply may be sent.

mod catching_up;
mod commits;
mod deadlocks;
mod names;
mod outlasting;
mod padding;
mod paged_writers;
mod pages;
mod references;
mod replies;
mod sizes;
mod stamps;
mod writes;

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::Either::{Left, Right};
use futures::future::select;
use parking_lot::Mutex;
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::Thread;

use crate::driver::{Action, Driver, Locking};
use crate::expiry::Owed;
use crate::nodes::Nodes;
use crate::timing::LOOK_INTERVAL;

/// Keeps what a kernel has cached true, by means of a [`Driver`].
pub struct Mirror<D> {
    /// The record.
    pub nodes: Arc<Nodes>,
    /// The means.
    pub driver: D,
    owed: Owed,
    /// These names must not be cached for the present.
    barred: Mutex<Vec<Dentry>>,
    /// For work that must outlast the request that began it.
    this: Weak<Self>,
}

impl<D: Driver> Mirror<D> {
    /// A mirror of the kernel that `nodes` is the record of.
    pub fn new(nodes: Arc<Nodes>, driver: D) -> Arc<Self> {
        let (owed, barred) = Default::default();
        Arc::new_cyclic(|this| Self { nodes, driver, owed, barred, this: this.clone() })
    }

    /// A wait for the lock of `node`, which counts against its owner, since a caller may not be visible.
    fn locking(&self, node: NodeId, caller: Option<Thread>) -> Locking {
        Locking { node, caller, user: self.nodes.copy(node, |copy| copy.owner()) }
    }

    fn detach<Work>(&self, work: impl FnOnce(Arc<Self>) -> Work) -> impl Future<Output = ()> + Send
    where
        Work: Future<Output = ()> + Send + 'static,
    {
        self.driver.detach(work(self.this.upgrade().expect("it is in use")).boxed())
    }

    /// Has `action` carried out whether or not anybody waits for it.
    fn start(&self, action: Action) -> impl Future<Output = ()> + Send {
        self.detach(|this| async move { this.driver.carry_out(action).await })
    }

    async fn until(&self, is_over: impl Fn() -> bool) {
        while !is_over() {
            self.driver.after(LOOK_INTERVAL).await;
        }
    }

    async fn within<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Option<T> {
        first(work.map(Some), self.driver.after(patience).map(|()| None)).await
    }
}

/// The outcome of whichever ends first, and of `one` if both do.
async fn first<T>(one: impl Future<Output = T>, other: impl Future<Output = T>) -> T {
    let (Left((outcome, _)) | Right((outcome, _))) = select(pin!(one), pin!(other)).await;
    outcome
}
