//! The threads that read the kernel's requests.
//!
//! A reader answers on the spot whatever needs no waiting, which is nearly everything. There are as many
//! as the callers keep busy, plus one, so that a slow request holds up no other. An idle mount has one,
//! and none of them ever spins. When one caller makes request after request, the readers give way to a
//! `follower`.

mod follower;
mod scheduling;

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

use self::follower::Streak;
pub use self::scheduling::reset_scheduling;
use crate::requests::{Dispatcher, REQUEST_BYTES_MAX, Request};

/// Beyond this many they only wait for each other, in the kernel's one queue and at the mount's locks.
const READERS_MAX: usize = 8;
/// A reader that has had nothing to do for this long ends, unless it is the last.
const SPARE_LIFE: Duration = Duration::from_secs(1);

pub(crate) struct Readers {
    dispatcher: &'static Dispatcher,
    pool: Mutex<Pool>,
    limit: usize,
    /// How many are not busy with a request.
    free: AtomicUsize,
    streak: Streak,
    ended: Notify,
}

#[derive(Default)]
struct Pool {
    /// What each reader sleeps on.
    doorbells: Vec<Weak<Doorbell>>,
    /// Whether the doorbells are disconnected, which leaves the requests to a follower.
    is_paused: bool,
}

/// Wakes one thread when there is a request. Of all the doorbells that are waited on, one rings.
struct Doorbell(OwnedFd);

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
            streak: Streak::new(),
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
        if pool.doorbells.len() >= self.limit || pool.is_paused {
            return Ok(());
        }
        let doorbell = Arc::new(Doorbell::new(self.dispatcher)?);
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
            if !doorbell.wait(life) {
                // The last free one stays, and needs no timer.
                let leave = |free: usize| (free > 1).then(|| free - 1);
                match self.free.fetch_update(Relaxed, Relaxed, leave) {
                    Ok(_) => return Ok(()),
                    Err(_) => life = None,
                }
                continue;
            }
            let Some(request) = self.receive(&mut buffer)? else { continue };
            life = Some(SPARE_LIFE);
            if self.free.fetch_sub(1, Relaxed) == 1 {
                // One that cannot be had costs only speed.
                let _ = self.add();
            }
            let caller = request.caller().thread;
            self.dispatcher.send(self.dispatcher.dispatch(request));
            if self.streak.extend(caller) {
                follower::escort(self, caller);
            }
            self.free.fetch_add(1, Relaxed);
        }
    }

    /// The next request, if there is one. Another reader may have been quicker.
    fn receive<'a>(&self, buffer: &'a mut Vec<u8>) -> Result<Option<Request<'a>>, Ended> {
        buffer.clear();
        // Only the pages that a request fills are ever touched.
        buffer.reserve(REQUEST_BYTES_MAX);
        match rustix::io::read(&self.dispatcher.device, spare_capacity(buffer)) {
            Ok(_) => Ok(Request::parse(buffer)),
            Err(Errno::AGAIN | Errno::INTR | Errno::NOENT) => Ok(None),
            Err(Errno::NODEV | Errno::CONNABORTED) => Err(Ended),
            Err(error) => {
                tracing::error!(%error, "the connection to the kernel failed");
                Err(Ended)
            }
        }
    }

    /// Keeps requests from waking any reader, or lets them again. False if that was so already.
    fn set_paused(&self, is_paused: bool) -> bool {
        let mut pool = self.pool.lock();
        if std::mem::replace(&mut pool.is_paused, is_paused) == is_paused {
            return false;
        }
        for doorbell in pool.doorbells.iter().filter_map(Weak::upgrade) {
            match is_paused {
                true => _ = epoll::delete(&doorbell.0, &self.dispatcher.device),
                // Without it nobody would serve the mount, and only a lack of memory can prevent it.
                false => {
                    while doorbell.connect(self.dispatcher) == Err(Errno::NOMEM) {
                        thread::yield_now();
                    }
                }
            }
        }
        true
    }
}

impl Doorbell {
    fn new(dispatcher: &Dispatcher) -> io::Result<Self> {
        let doorbell = Self(epoll::create(CreateFlags::CLOEXEC)?);
        doorbell.connect(dispatcher)?;
        Ok(doorbell)
    }

    fn connect(&self, dispatcher: &Dispatcher) -> rustix::io::Result<()> {
        let events = EventFlags::IN | EventFlags::EXCLUSIVE;
        epoll::add(&self.0, &dispatcher.device, EventData::new_u64(0), events)
    }

    /// Returns false if `limit` has passed with no request.
    fn wait(&self, limit: Option<Duration>) -> bool {
        let limit = limit.and_then(|limit| limit.try_into().ok());
        let mut event = [Event { flags: EventFlags::empty(), data: EventData::new_u64(0) }];
        epoll::wait(&self.0, &mut event, limit.as_ref()) != Ok(0)
    }
}
