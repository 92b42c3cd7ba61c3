//! The threads that read the kernel's requests.
//!
//! A reader answers on the spot whatever needs no waiting, which is nearly everything. There are as many
//! as the callers keep busy, plus one, so that a slow request holds up no other. An idle mount has one,
//! and none of them ever spins. While callers make request after request, the readers give way to
//! `followers`, which are quicker.

mod escort;
mod followers;
mod scheduling;
mod whereabouts;

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::io::Errno;
use tokio::sync::Notify;

use self::followers::{Followers, Post};
pub use self::scheduling::reset_scheduling;
use crate::requests::{Dispatcher, REQUEST_BYTES_MAX, Request};

/// Beyond this many they only wait for each other, in the kernel's one queue and at the mount's locks.
const READERS_MAX: usize = 4;
/// A reader that has had nothing to do for this long ends, unless it is the last.
const SPARE_LIFE: Duration = Duration::from_secs(1);

pub(crate) struct Readers {
    dispatcher: &'static Dispatcher,
    pool: Mutex<Pool>,
    limit: usize,
    /// How many are not busy with a request.
    free: AtomicUsize,
    followers: Followers,
    ended: Notify,
}

#[derive(Default)]
struct Pool {
    /// What each reader sleeps on.
    doorbells: Vec<Weak<Doorbell>>,
    /// Whether the doorbells are disconnected, which leaves the requests to the followers.
    is_paused: bool,
}

/// Wakes one thread when there is a request or a late answer. Of all the doorbells that are waited on, one rings.
struct Doorbell(OwnedFd);

/// Why a doorbell has rung.
struct Rung {
    for_request: bool,
    for_answer: bool,
}

/// The connection to the kernel has ended.
struct Ended;

impl Readers {
    pub(crate) fn start(dispatcher: &'static Dispatcher) -> io::Result<&'static Self> {
        rustix::io::ioctl_fionbio(&dispatcher.device, true)?;
        let processors = thread::available_parallelism().map_or(1, usize::from);
        let readers = &*Box::leak(Box::new(Self {
            dispatcher,
            pool: Mutex::default(),
            limit: processors.clamp(2, READERS_MAX),
            free: AtomicUsize::new(0),
            followers: Followers::new(),
            ended: Notify::new(),
        }));
        readers
            .add()
            .map_err(|error| io::Error::other(format!("cannot start a thread: {error}")))?;
        Ok(readers)
    }

    /// Returns once the mount has been unmounted, or its connection aborted.
    pub(crate) async fn ended(&self) {
        self.ended.notified().await;
    }

    fn add(&'static self) -> io::Result<()> {
        let mut pool = self.pool.lock();
        pool.doorbells.retain(|doorbell| doorbell.strong_count() > 0);
        if pool.doorbells.len() >= self.limit {
            return Ok(());
        }
        let doorbell = Arc::new(Doorbell::new(self.dispatcher)?);
        if !pool.is_paused {
            doorbell.connect(self.dispatcher)?;
        }
        pool.doorbells.push(Arc::downgrade(&doorbell));
        self.free.fetch_add(1, Relaxed);
        let serve = move || self.serve(doorbell).unwrap_or_else(|Ended| self.ended.notify_one());
        let started = thread::Builder::new().name("reader".into()).spawn(serve);
        started.map(drop).inspect_err(|_| _ = self.free.fetch_sub(1, Relaxed))
    }

    fn serve(&'static self, doorbell: Arc<Doorbell>) -> Result<(), Ended> {
        let _entered = self.dispatcher.enter();
        let (mut buffer, mut life) = (Vec::new(), Some(SPARE_LIFE));
        loop {
            let Some(rung) = doorbell.wait(life) else {
                // The last free one stays, and needs no timer.
                let leave = |free: usize| (free > 1).then(|| free - 1);
                match self.free.fetch_update(Relaxed, Relaxed, leave) {
                    Ok(_) => return Ok(()),
                    Err(_) => life = None,
                }
                continue;
            };
            let late_answer = rung.for_answer.then(|| self.dispatcher.take_late_answer()).flatten();
            let has_request = rung.for_request && self.receive(&mut buffer)?;
            if late_answer.is_none() && !has_request {
                continue;
            }
            life = Some(SPARE_LIFE);
            if self.free.fetch_sub(1, Relaxed) == 1 {
                // One that cannot be had costs only speed.
                let _ = self.add();
            }
            late_answer.into_iter().for_each(|answer| self.dispatcher.send(answer));
            if has_request {
                self.route(&buffer, None, || {});
            }
            self.free.fetch_add(1, Relaxed);
        }
    }

    /// Reads the next request, and returns false if there is none. Another thread may have been quicker.
    fn receive(&self, buffer: &mut Vec<u8>) -> Result<bool, Ended> {
        buffer.clear();
        // Only the pages that a request fills are ever touched.
        buffer.reserve(REQUEST_BYTES_MAX);
        match rustix::io::read(&self.dispatcher.device, spare_capacity(buffer)) {
            Ok(_) => Ok(true),
            Err(Errno::AGAIN | Errno::INTR | Errno::NOENT) => Ok(false),
            Err(Errno::NODEV | Errno::CONNABORTED) => Err(Ended),
            Err(error) => {
                tracing::error!(%error, "the connection to the kernel failed");
                Err(Ended)
            }
        }
    }

    /// Passes `request` to the follower on its caller's processor, or else answers it. The calling thread is
    /// the follower `here`, or a reader.
    fn route(&'static self, request: &[u8], here: Option<&Post>, before_reply: impl FnOnce()) {
        let Some(caller) = Request::parse(request).map(|request| request.caller()) else { return };
        let is_elsewhere = |post: &&Post| here.is_none_or(|here| !std::ptr::eq(here, *post));
        match self.followers.post_for(caller.thread).filter(is_elsewhere) {
            None => self.answer(request, before_reply),
            Some(post) => {
                if let Some(request) = post.forward(request) {
                    self.answer(&request, before_reply);
                    post.summon(self);
                }
            }
        }
    }

    /// A follower loses its processor as it replies, and `before_reply` lets it say that it has finished.
    fn answer(&'static self, request: &[u8], before_reply: impl FnOnce()) {
        let answer = Request::parse(request).and_then(|request| self.dispatcher.dispatch(request));
        before_reply();
        answer.into_iter().for_each(|answer| self.dispatcher.send(answer));
    }
}

impl Pool {
    /// Keeps requests from waking any reader, or lets them again.
    fn set_paused(&mut self, is_paused: bool, dispatcher: &Dispatcher) {
        if std::mem::replace(&mut self.is_paused, is_paused) == is_paused {
            return;
        }
        for doorbell in self.doorbells.iter().filter_map(Weak::upgrade) {
            if is_paused {
                let _ = epoll::delete(&doorbell.0, &dispatcher.device);
                continue;
            }
            // Without it nobody would serve the mount, and only a passing shortage can prevent it.
            while matches!(doorbell.connect(dispatcher), Err(Errno::NOMEM | Errno::NOSPC)) {
                thread::yield_now();
            }
        }
    }
}

impl Doorbell {
    const EVENTS: EventFlags = EventFlags::IN.union(EventFlags::EXCLUSIVE);
    const REQUEST: u64 = 0;
    const ANSWER: u64 = 1;

    fn new(dispatcher: &Dispatcher) -> io::Result<Self> {
        let doorbell = Self(epoll::create(CreateFlags::CLOEXEC)?);
        epoll::add(
            &doorbell.0,
            &dispatcher.late_count,
            EventData::new_u64(Self::ANSWER),
            Self::EVENTS,
        )?;
        Ok(doorbell)
    }

    /// Lets requests ring it.
    fn connect(&self, dispatcher: &Dispatcher) -> rustix::io::Result<()> {
        epoll::add(&self.0, &dispatcher.device, EventData::new_u64(Self::REQUEST), Self::EVENTS)
    }

    /// Returns nothing if `limit` has passed in silence.
    fn wait(&self, limit: Option<Duration>) -> Option<Rung> {
        let limit = limit.and_then(|limit| limit.try_into().ok());
        let mut events = [Event { flags: EventFlags::empty(), data: EventData::new_u64(0) }; 2];
        let count =
            rustix::io::retry_on_intr(|| epoll::wait(&self.0, &mut events, limit.as_ref())).ok()?;
        let has = |reason| events[..count].iter().any(|event| { event.data }.u64() == reason);
        (count > 0).then(|| Rung { for_request: has(Self::REQUEST), for_answer: has(Self::ANSWER) })
    }
}
