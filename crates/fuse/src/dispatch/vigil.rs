//! Keeping the calls' deadlines while an heir cannot serve them, as when it has no store.
//!
//! A *vigil* reads the requests, carries out none, and fails those whose time runs out. The kernel sends the rest again, to
//! this heir or a later one, and the estate tells that one what is known of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::time::Duration;

use fuse_abi::linux::fuse_write_in;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use rustix::buffer::spare_capacity;
use tarn_estate::{Estate, Id, Section};
use tarn_fs::{Began, Cause, Io, Timing};
use tarn_host::{HostRef, Moment};
use tarn_linux::channel::{Answer, Channel};
use tarn_linux::dentry::NodeId;
use tarn_linux::request::{REQUEST_BYTES_MAX, RawRequest};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::heading::Heading;
use super::queues::Queues;
use super::request::{Op, Request};
use super::table::Effect;
use crate::ioctls::{AWAIT_FAILURE, BARRIER, SETTLE_RUN};
use crate::programs::Sqlite;
use crate::timing::{VIGIL_DELAY, VIGIL_INTERVAL};
use crate::write_calls::SavedCall;

/// No request has this id. Its record tells the heir that some call has run out of time, which may have been a run's.
const ANY_REQUEST: Id = Id(0, 0);

/// An heir's vigil, which lasts until that serves or ends.
pub struct Vigil {
    stop: oneshot::Sender<()>,
    task: JoinHandle<Arrivals>,
}

/// By each request's first id.
pub(crate) type Arrivals = BTreeMap<Id, Arrival>;

/// A request that a vigil has read.
#[derive(Encode, Decode)]
#[rustfmt::skip]
pub(crate) enum Arrival {
    /// It is `untouched` unless a daemon had read it first, and so may have carried it out.
    #[n(0)] Waiting { #[n(0)] since: Duration, #[n(1)] is_untouched: bool },
    /// A daemon had read it, and a vigil has failed it.
    #[n(1)] Failed,
    /// A whole FORGET, which the kernel sends only once.
    #[n(2)] Forget(#[n(0)] ByteVec),
}

struct Watch {
    host: HostRef,
    channel: Channel<[u8; 0]>,
    estate: Estate,
    /// The files on which somebody may have a lock.
    locked: BTreeSet<u64>,
    arrivals: Arrivals,
    held: BTreeMap<Id, Held>,
    queues: Queues,
}

/// A request that may be failed.
struct Held {
    heading: Heading,
    since: Moment,
    /// If not, only the killing of its caller ends its wait, as under a daemon that has no store.
    has_deadline: bool,
    is_interrupted: bool,
}

impl Vigil {
    /// `device` is the connection. It `is_retry` if another heir has failed before this one.
    pub fn begin(host: HostRef, device: File, estate: Estate, is_retry: bool) -> io::Result<Self> {
        let mut arrival = host.now();
        let mut watch = Watch {
            host,
            channel: Channel::new(device)?,
            locked: estate.peek_ids(Section::Locker).into_iter().map(|Id(ino, _)| ino).collect(),
            arrivals: estate.take(Section::Arrival)?,
            estate,
            held: BTreeMap::new(),
            queues: Queues::default(),
        };
        let (stop, mut stopped) = oneshot::channel();
        let task = tokio::spawn(async move {
            let mut pause = if is_retry { Duration::ZERO } else { VIGIL_DELAY };
            let mut buffer = Vec::new();
            while timeout(pause, &mut stopped).await.is_err() {
                watch.read_all(&mut buffer, arrival);
                watch.fail_overdue();
                (pause, arrival) = (VIGIL_INTERVAL, watch.host.now());
            }
            watch.arrivals
        });
        Ok(Self { stop, task })
    }

    /// Once this returns, the kernel can be asked to send the requests again.
    pub(crate) async fn end(self) -> io::Result<Arrivals> {
        drop(self.stop);
        Ok(self.task.await?)
    }
}

impl Watch {
    fn read_all(&mut self, buffer: &mut Vec<u8>, arrival: Moment) {
        buffer.reserve(REQUEST_BYTES_MAX);
        // The first daemon has made the descriptor one that does not block.
        while rustix::io::read(self.channel.device(), spare_capacity(buffer)).is_ok() {
            RawRequest::parse(buffer)
                .map(Request::decode)
                .inspect(|request| self.receive(request, arrival));
            buffer.clear();
        }
    }

    fn receive(&mut self, request: &Request<'_>, arrival: Moment) {
        let (id, heading) = (Id::from(request.raw.first_id()), Heading::of(request));
        if let Op::Interrupt { id } = request.op {
            // The kernel repeats this too, whenever it sends that request again.
            self.held.values_mut().for_each(|it| it.is_interrupted |= it.heading.id == id);
            return;
        }
        if heading.effect == Effect::Forgets {
            return self.record(id, Arrival::Forget(request.raw.to_bytes().into()));
        }
        // To fail a write-back would lose its stores. After a release or a close, nothing else might free its locks.
        if !heading.effect.is_part_of_call()
            || heading.effect == Effect::Closes && self.locked.contains(&heading.node.0)
        {
            return;
        }
        let since = match self.arrivals.get(&id) {
            Some(Arrival::Waiting { since, .. }) => Moment(*since),
            _ => {
                let is_directory = |node| node == NodeId::ROOT;
                let since =
                    self.queues.start_of(heading, Began::At(arrival), is_directory).moment();
                let is_untouched = !request.raw.is_resent();
                self.record(id, Arrival::Waiting { since: since.0, is_untouched });
                since
            }
        };
        let is_of_gate =
            matches!(request.op, Op::Ioctl { command: BARRIER | AWAIT_FAILURE | SETTLE_RUN, .. });
        let has_deadline = heading.effect != Effect::Unlocks
            && !is_of_gate
            && !heading.fills_pages()
            && !self.is_saved(request);
        self.held.insert(id, Held { heading, since, has_deadline, is_interrupted: false });
    }

    /// Whether `request` is a piece of a `write` that is stored. To fail it would have its program write it again.
    fn is_saved(&self, request: &Request<'_>) -> bool {
        let Op::Write(fuse_write_in { fh, offset, .. }, _) = request.op else { return false };
        let call = self.estate.peek::<SavedCall>(Section::SavedCall, Id(request.raw.node().0, fh));
        call.is_some_and(|call| call.includes(request.raw.thread(), offset))
    }

    fn fail_overdue(&mut self) {
        let now = self.host.now();
        let is_overdue =
            |it: &Held| it.has_deadline && now - it.since >= Timing::OPERATION_DEADLINE;
        let is_killed = |it: &Held| it.is_interrupted && it.heading.thread.is_being_killed();
        let ended =
            Vec::from_iter(self.held.extract_if(.., |_, it| is_overdue(it) || is_killed(it)));
        for (id, held) in ended {
            if is_overdue(&held) {
                self.queues.note_failure(held.heading, Began::At(held.since), false);
                self.record(ANY_REQUEST, Arrival::Failed);
            }
            let error = match held.heading.read_through() {
                Some(handle) => Sqlite::unserved_read_error(&self.estate, handle),
                None => Io(Cause::Unreachable),
            };
            self.channel.send(Answer {
                id: held.heading.id,
                outcome: Err(error.errno()),
                ends_change: false,
            });
            match self.arrivals.remove(&id) {
                Some(Arrival::Waiting { is_untouched: true, .. }) => {
                    self.estate.remove(Section::Arrival, id);
                }
                _ => self.record(id, Arrival::Failed),
            }
        }
    }

    fn record(&mut self, id: Id, record: Arrival) {
        self.estate.put(Section::Arrival, id, || &record);
        self.arrivals.insert(id, record);
    }
}
