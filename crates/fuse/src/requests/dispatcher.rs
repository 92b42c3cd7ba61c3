//! Decides on which thread a request runs, and times it.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use fuser::ReplyEmpty;
use futures::FutureExt;

use super::couriers::Couriers;
use super::lingering::{Lingering, has_request};
use super::processors::Processors;
use super::replies::Reply;
use crate::adapter::Adapter;
use crate::meter::{Meter, Operation};
use crate::notifier::Notifier;

pub(crate) struct Dispatcher {
    pub(crate) adapter: Adapter,
    pub(crate) meter: Meter,
    notifier: Arc<Notifier>,
    runtime: tokio::runtime::Handle,
    processors: Processors,
    lingering: Lingering,
    couriers: Couriers,
}

impl Dispatcher {
    /// Requests that must wait become tasks of the current runtime.
    pub(crate) fn new(adapter: Adapter, notifier: Arc<Notifier>) -> Self {
        let runtime = tokio::runtime::Handle::current();
        let (meter, lingering, couriers) = Default::default();
        Self {
            adapter,
            meter,
            notifier,
            runtime,
            processors: Processors::new(),
            lingering,
            couriers,
        }
    }

    /// Starts `work`, whose outcome goes into `reply`, and lingers if that was enough to end it.
    pub(super) fn answer<T>(
        &'static self,
        operation: Operation,
        reply: impl Reply<T>,
        work: impl Future<Output = tarn_fs::Result<T>> + Send + 'static,
    ) {
        self.run(operation, work.map(|outcome| reply.send(outcome)));
    }

    /// The same, for the requests that make up the walk of a path. They come in floods, and are
    /// answered in less time than it takes to send the answer.
    pub(super) fn answer_step<T: Send + 'static>(
        &'static self,
        operation: Operation,
        reply: impl Reply<T>,
        work: impl Future<Output = tarn_fs::Result<T>> + Send + 'static,
    ) {
        self.run(operation, work.map(|outcome| self.send_soon(move || reply.send(outcome))));
    }

    /// The same, for a `request` that sends its own reply.
    pub(super) fn run(
        &'static self,
        operation: Operation,
        request: impl Future<Output = ()> + Send + 'static,
    ) {
        if self.start(operation, request).is_ready() {
            self.linger();
        }
    }

    /// Nobody waits for a release, so its reply does not wait for the work.
    pub(super) fn acknowledge(
        &'static self,
        reply: ReplyEmpty,
        release: impl Future<Output = ()> + Send + 'static,
    ) {
        let _ = self.start(Operation::Release, release);
        reply.ok();
        self.linger();
    }

    /// The last thing to do for a request that has been answered. It may hold the thread for long.
    pub(super) fn linger(&self) {
        self.lingering.linger(self.notifier.device(), &self.processors, &self.couriers);
    }

    /// Leaves a reply to a courier if another request is waiting for this thread.
    fn send_soon(&'static self, send: impl FnOnce() + Send + 'static) {
        if !has_request(self.notifier.device()) {
            send();
            self.couriers.note_lull();
        } else if self.couriers.run(send) && self.processors.has_spare() {
            self.couriers.hire(self.processors.count);
        }
    }

    /// Runs `request` on this thread for as long as it need not wait, which is usually to its end.
    /// Handing it to another thread would triple the cost of a cache hit.
    fn start(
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
}
