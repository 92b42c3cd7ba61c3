//! Runs a request's work on the thread that read it, or else as a task, and times it.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use fuse_abi::linux::fuse_opcode;
use futures::{FutureExt, TryFutureExt};
use tarn_format::Ino;
use tarn_fs::{Call, CallerId, Errno, Result, Timing};
use tarn_linux::channel::{Answer, Channel};
use tarn_linux::readers::Server;
use tokio::runtime::Handle;

use super::Request;
use super::heading::Heading;
use super::queues::{Queues, give_way_to};
use super::replies::Reply;
use crate::adapter::Adapter;
use crate::dentry::NodeId;
use crate::kernel_cache::KernelCache;
use crate::meter::{Meter, Operation};
use crate::mount_table::MountEntry;
use crate::sharded::{Sharded, sharded};

pub(crate) struct Dispatcher {
    pub(crate) adapter: Adapter,
    pub(crate) meter: Meter,
    pub(super) mount: MountEntry,
    pub(crate) channel: Channel<Reply>,
    queues: Queues,
    /// The changes that are under way, by the ids of their requests. None may outlast both a lost lock and a rejoin.
    calls: Sharded<u64, Call>,
    pub(super) runtime: Handle,
}

impl Server for &'static Dispatcher {
    type Reply = Reply;

    fn channel(&self) -> &Channel<Reply> {
        &self.channel
    }

    fn serve(self: &Arc<Self>, request: Request<'_>) -> Option<Answer<Reply>> {
        self.dispatch(request)
    }
}

fn answer_to(id: u64, outcome: Result<Reply>) -> Answer<Reply> {
    Answer { id, outcome: outcome.map_err(|Errno(number)| number) }
}

impl Dispatcher {
    /// Requests that must wait become tasks of the current runtime.
    pub(crate) fn new(adapter: Adapter, mount: MountEntry, device: File) -> io::Result<Self> {
        let (meter, queues) = Default::default();
        let (channel, runtime) = (Channel::new(device)?, Handle::current());
        Ok(Self { adapter, meter, mount, channel, queues, calls: sharded(), runtime })
    }

    /// Returns nothing if the request has to wait, and a task will answer it, or if it needs no answer.
    pub(crate) fn dispatch(&'static self, request: Request<'_>) -> Option<Answer<Reply>> {
        let (id, is_release) = (request.id(), request.is_release());
        self.adapter.cache.missing_requests.note_arrival(id);
        if let Err(refusal) = self.admit(&request) {
            return Some(answer_to(id, Err(refusal)));
        }
        let is_change = request.is_change();
        if is_change || request.is_close() || request.kind() == Ok(fuse_opcode::FUSE_FSYNC) {
            let call = self.adapter.cache.filesystem.rejoining.begin_call();
            let follows_lapse = call.follows_lapse;
            if is_change {
                self.calls.insert(id, call);
            }
            if follows_lapse && self.start_after_lapse(&request) {
                return None;
            }
        }
        let outcome = self.decode_and_start(request).transpose();
        if is_release {
            self.channel.note_release_begun();
        }
        if is_change && outcome.is_some() {
            self.calls.remove(&id);
        }
        outcome.map(|outcome| answer_to(id, outcome))
    }

    /// Waits until the locks on `ino` whose files have been closed so far have been given up.
    pub(crate) async fn finish_releases(&self, ino: Ino) {
        self.channel.drain().await;
        self.adapter.locks.await_releases(ino).await;
    }

    pub(super) fn answer_late(&self, id: u64, outcome: Result<Reply>) {
        self.calls.remove(&id);
        self.channel.answer_late(answer_to(id, outcome));
    }

    /// Runs `work` on this thread for as long as it need not wait, which is usually to its end. Handing
    /// it to another thread would triple the cost of a cache hit.
    pub(super) fn answer<T: Into<Reply>>(
        &'static self,
        heading: Heading,
        operation: Operation,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<Option<Reply>> {
        use Operation::*;
        let stopwatch = self.meter.start(operation);
        let KernelCache { filesystem, nodes, .. } = self.adapter.cache;
        let arrival = filesystem.begin_waiting();
        // A write-back that fails loses its stores, so it is not hurried.
        let began = heading.is_part_of_call.then(|| self.queues.start_of(heading, arrival, nodes));
        let party = match self.adapter.is_in_run(heading.thread) {
            true => tarn_fs::Party::Member,
            false => tarn_fs::Party::Mount,
        };
        let work = CallerId(heading.thread.0).run(party.run(work));
        let mut work = Box::pin(match began {
            Some(began) => began.run(work).left_future(),
            None => work.right_future(),
        });
        let waiters = self.queues.waiters_ahead_of(heading);
        if waiters.is_empty()
            && let Poll::Ready(outcome) =
                work.as_mut().poll(&mut Context::from_waker(Waker::noop()))
        {
            return outcome.map(|value| Some(value.into()));
        }
        self.runtime.spawn(async move {
            give_way_to(waiters).await;
            let outcome = work.await.map(T::into);
            drop(stopwatch);
            // SQLite's reads time out with ENOLCK.
            let has_failed = matches!(outcome, Err(Errno(libc::EIO | libc::ENOLCK)));
            // A change of a name that waits to be stored succeeds even if its time runs out.
            let age = filesystem.begin_waiting().moment() - began.unwrap_or(arrival).moment();
            let is_overdue =
                matches!(operation, Create | Remove | Rename) && age >= Timing::OPERATION_DEADLINE;
            if (has_failed || is_overdue) && filesystem.is_in_outage() {
                self.queues.note_failure(heading, arrival, began == Some(arrival));
                for node in self.files_locked_by(heading) {
                    self.queues.note_failure(Heading { node, ..heading }, arrival, false);
                }
            }
            self.answer_late(heading.id, outcome);
        });
        Ok(None)
    }

    /// The inodes whose locks the call holds, besides the one that its request is addressed to.
    fn files_locked_by(&self, request: Heading) -> Vec<NodeId> {
        let looked_up = match request.kind {
            Ok(fuse_opcode::FUSE_UNLINK) => 1,
            Ok(fuse_opcode::FUSE_RENAME | fuse_opcode::FUSE_RENAME2) => 2,
            _ => 0,
        };
        let found = self.adapter.namespace.sightings.last_found_by(request.thread);
        let found = found.into_iter().take(looked_up).flatten().map(NodeId::from);
        let named = [request.second_node, request.copied_to].into_iter().chain(request.directories);
        found.chain(named.flatten()).collect()
    }

    /// Like [`Self::answer`], for work on the bytes of an open file. If that has been reclaimed, which takes a
    /// mount that was out of reach, its bytes are lost. ESTALE would say that its name is worth another try.
    pub(super) fn answer_for_open_file<T: Into<Reply>>(
        &'static self,
        heading: Heading,
        operation: Operation,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<Option<Reply>> {
        let lost = |errno| if errno == Errno(libc::ESTALE) { Errno(libc::EIO) } else { errno };
        self.answer(heading, operation, work.map_err(lost))
    }

    /// Answers a request that may wait for ever, and so has no deadline and is not timed.
    pub(super) fn answer_whenever(
        &'static self,
        id: u64,
        wait: impl Future<Output = Result<Reply>> + Send + 'static,
    ) -> Result<Option<Reply>> {
        let mut wait = Box::pin(wait);
        if let Some(outcome) = wait.as_mut().now_or_never() {
            return outcome.map(Some);
        }
        self.runtime.spawn(async move { self.answer_late(id, wait.await) });
        Ok(None)
    }

    /// Nobody waits for a release, so its reply does not wait for the work.
    pub(super) fn acknowledge(
        &'static self,
        release: impl Future<Output = ()> + Send + 'static,
    ) -> Result<Option<Reply>> {
        let stopwatch = self.meter.start(Operation::Release);
        let mut release = Box::pin(self.adapter.cache.filesystem.begin_waiting().run(release));
        if release.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            self.runtime.spawn(async move { (release.await, drop(stopwatch)) });
        }
        Ok(Some(().into()))
    }
}
