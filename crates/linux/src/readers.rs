//! The threads that read the kernel's requests.
//!
//! A reader answers on the spot whatever needs no waiting, which is nearly everything. There are as many
//! as the callers keep busy, plus one, so that a slow request holds up no other. A mount at rest has one,
//! and one that has been idle for long has none: a task then starts one for the next request.
//! None of them ever spins. While callers make request after request, the readers give way to
//! `followers`, which are quicker.

mod escort;
mod followers;
mod post;
pub(crate) mod scheduling;
mod whereabouts;

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::io::Errno;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use self::followers::Followers;
use self::post::Post;
use crate::channel::{Answer, Channel};
use crate::request::{REQUEST_BYTES_MAX, RawRequest};
use crate::retrievals;
use crate::threads::keep_files;

/// Beyond this many they only wait for each other, in the kernel's one queue and at the mount's locks.
const READERS_MAX: usize = 4;
/// A reader that has had nothing to do for this long ends, unless it is the last.
const SPARE_LIFE: Duration = Duration::from_secs(1);
/// The last one waits this much longer, since the next request would have to wait for a new thread.
const LAST_LIFE: Duration = Duration::from_secs(30);

/// What answers a mount's requests.
pub trait Server: Send + Sync + 'static {
    /// What follows the header of a reply that reports success.
    type Reply: AsRef<[u8]>;

    /// Where its requests come from.
    fn channel(&self) -> &Channel<Self::Reply>;

    /// Must not block. It returns nothing if `request` will be answered late, or needs no answer.
    fn serve(self: &Arc<Self>, request: RawRequest<'_>) -> Option<Answer<Self::Reply>>;
}

/// The threads that take requests to a [`Server`].
pub struct Readers<S> {
    server: Arc<S>,
    runtime: Handle,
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

/// Wakes one thread when there is a new request, or a *late answer* to send, for a request that had to wait.
/// Of all the doorbells that are waited on, only one rings.
struct Doorbell(OwnedFd);

/// Why a doorbell has rung.
struct Rung {
    for_request: bool,
    for_answer: bool,
}

/// The connection to the kernel has ended.
struct Ended;

impl<S: Server> Readers<S> {
    /// Starts the first reader. `server` is always called within the current runtime.
    pub fn start(server: Arc<S>) -> io::Result<Arc<Self>> {
        rustix::io::ioctl_fionbio(&server.channel().device, true)?;
        let processors = thread::available_parallelism().map_or(1, usize::from);
        let readers = Arc::new(Self {
            server,
            runtime: Handle::current(),
            pool: Mutex::default(),
            limit: processors.clamp(2, READERS_MAX),
            free: AtomicUsize::new(0),
            followers: Followers::new(),
            ended: Notify::new(),
        });
        readers
            .add()
            .map_err(|error| io::Error::other(format!("cannot start a thread: {error}")))?;
        Ok(readers)
    }

    /// Returns once the mount has been unmounted, or its connection aborted.
    pub async fn ended(&self) {
        self.ended.notified().await;
    }

    fn device(&self) -> &File {
        &self.server.channel().device
    }

    fn add(self: &Arc<Self>) -> io::Result<()> {
        let mut pool = self.pool.lock();
        pool.doorbells.retain(|doorbell| doorbell.strong_count() > 0);
        if pool.doorbells.len() >= self.limit {
            return Ok(());
        }
        let doorbell = Arc::new(Doorbell::new(&self.server.channel().late_count)?);
        if !pool.is_paused {
            doorbell.connect(self.device())?;
        }
        pool.doorbells.push(Arc::downgrade(&doorbell));
        self.free.fetch_add(1, Relaxed);
        self.start_thread(doorbell).inspect_err(|_| _ = self.free.fetch_sub(1, Relaxed))
    }

    fn start_thread(self: &Arc<Self>, doorbell: Arc<Doorbell>) -> io::Result<()> {
        let this = self.clone();
        let serve = move || this.serve(doorbell).unwrap_or_else(|Ended| this.ended.notify_one());
        thread::Builder::new().name("reader".into()).spawn(serve).map(drop)
    }

    fn serve(self: &Arc<Self>, doorbell: Arc<Doorbell>) -> Result<(), Ended> {
        scheduling::hurry_wake_ups();
        keep_files();
        let _entered = self.runtime.enter();
        let (mut buffer, mut life) = (Vec::new(), SPARE_LIFE);
        loop {
            let Some(rung) = doorbell.wait(life) else {
                let leave = |free: usize| (free > 1).then(|| free - 1);
                match self.free.fetch_update(Relaxed, Relaxed, leave) {
                    Ok(_) => return Ok(()),
                    Err(_) if life == LAST_LIFE => break,
                    Err(_) => life = LAST_LIFE,
                }
                continue;
            };
            if self.attend(rung, &mut buffer)? {
                life = SPARE_LIFE;
            }
        }
        let this = self.clone();
        tokio::spawn(async move {
            this.stand_in(doorbell).await.unwrap_or_else(|Ended| this.ended.notify_one());
        });
        Ok(())
    }

    /// Takes the place of the last free reader until its doorbell rings, and then starts another. While
    /// the machine has no thread to give, this task does the reader's work itself.
    async fn stand_in(self: &Arc<Self>, doorbell: Arc<Doorbell>) -> Result<(), Ended> {
        let mut buffer = Vec::new();
        loop {
            doorbell.until_rung().await;
            if self.start_thread(doorbell.clone()).is_ok() {
                return Ok(());
            }
            if let Some(rung) = doorbell.wait(Duration::ZERO) {
                self.attend(rung, &mut buffer)?;
            }
        }
    }

    /// Does what a doorbell has rung for. Returns false if other threads have been quicker.
    fn attend(self: &Arc<Self>, rung: Rung, buffer: &mut Vec<u8>) -> Result<bool, Ended> {
        let late_answer =
            rung.for_answer.then(|| self.server.channel().take_late_answer()).flatten();
        let has_request = rung.for_request && self.receive(buffer)?;
        if late_answer.is_none() && !has_request {
            return Ok(false);
        }
        if self.free.fetch_sub(1, Relaxed) == 1 {
            // One that cannot be had costs only speed.
            let _ = self.add();
        }
        late_answer.into_iter().for_each(|answer| self.server.channel().send(answer));
        if has_request {
            self.route(buffer, None, || {});
        }
        self.free.fetch_add(1, Relaxed);
        Ok(true)
    }

    /// Reads the next request, and returns false if there is none. Another thread may have been quicker.
    fn receive(&self, buffer: &mut Vec<u8>) -> Result<bool, Ended> {
        buffer.clear();
        // Only the pages that a request fills are ever touched.
        buffer.reserve(REQUEST_BYTES_MAX);
        match self.server.channel().read(buffer) {
            Ok(_) => Ok(!RawRequest::parse(buffer).is_some_and(|it| retrievals::deliver(&it))),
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
    fn route(self: &Arc<Self>, request: &[u8], here: Option<&Post>, before_reply: impl FnOnce()) {
        let Some(parsed) = RawRequest::parse(request) else { return };
        let is_elsewhere = |post: &&Post| here.is_none_or(|here| !std::ptr::eq(here, *post));
        match self.followers.post_for(&parsed).filter(is_elsewhere) {
            None => self.answer(request, before_reply),
            Some(post) => {
                if let Some(request) = post.forward(request) {
                    self.answer(&request, before_reply);
                    self.summon(post);
                }
            }
        }
    }

    /// A follower loses its processor as it replies, and `before_reply` lets it say that it has finished.
    fn answer(self: &Arc<Self>, request: &[u8], before_reply: impl FnOnce()) {
        let answer = RawRequest::parse(request).and_then(|request| self.server.serve(request));
        before_reply();
        answer.into_iter().for_each(|answer| self.server.channel().send(answer));
    }
}

impl Pool {
    /// Keeps requests from waking any reader, or lets them again.
    fn set_paused(&mut self, is_paused: bool, device: &File) {
        if std::mem::replace(&mut self.is_paused, is_paused) == is_paused {
            return;
        }
        for doorbell in self.doorbells.iter().filter_map(Weak::upgrade) {
            if is_paused {
                let _ = epoll::delete(&doorbell.0, device);
                continue;
            }
            // Without it nobody would serve the mount, and only a passing shortage can prevent it.
            while matches!(doorbell.connect(device), Err(Errno::NOMEM | Errno::NOSPC)) {
                thread::yield_now();
            }
        }
    }
}

impl Doorbell {
    const EVENTS: EventFlags = EventFlags::IN.union(EventFlags::EXCLUSIVE);
    const REQUEST: u64 = 0;
    const ANSWER: u64 = 1;

    fn new(late_count: &OwnedFd) -> io::Result<Self> {
        let doorbell = Self(epoll::create(CreateFlags::CLOEXEC)?);
        epoll::add(&doorbell.0, late_count, EventData::new_u64(Self::ANSWER), Self::EVENTS)?;
        Ok(doorbell)
    }

    /// Lets requests ring it.
    fn connect(&self, device: &File) -> rustix::io::Result<()> {
        epoll::add(&self.0, device, EventData::new_u64(Self::REQUEST), Self::EVENTS)
    }

    /// Waits as a task, and leaves the ring for `wait` to find. It may return too soon.
    async fn until_rung(&self) {
        // SAFETY: the descriptor is borrowed, so it stays open for as long as it is registered.
        match unsafe { AsyncFd::register_with_interest(self.0.as_fd(), Interest::READABLE) } {
            Ok(watched) => _ = watched.readable().await,
            Err(_) => tokio::time::sleep(Duration::from_millis(1)).await,
        }
    }

    /// Returns nothing if `limit` has passed in silence.
    fn wait(&self, limit: Duration) -> Option<Rung> {
        let limit = limit.try_into().ok();
        let mut events = [Event { flags: EventFlags::empty(), data: EventData::new_u64(0) }; 2];
        let count =
            rustix::io::retry_on_intr(|| epoll::wait(&self.0, &mut events, limit.as_ref())).ok()?;
        let has = |reason| events[..count].iter().any(|event| { event.data }.u64() == reason);
        (count > 0).then(|| Rung { for_request: has(Self::REQUEST), for_answer: has(Self::ANSWER) })
    }
}
