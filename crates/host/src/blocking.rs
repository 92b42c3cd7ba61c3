//! Threads for calls that block, such as those to a disk or to the resolver. The simulator has none.
//!
//! Tokio has such a pool too, but it panics if it is empty when the machine has no thread to give,
//! so every idle mount would have to keep a thread in it. This one returns the work to its caller
//! instead, and shrinks to nothing. **Nothing in a daemon may use tokio's pool.**

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{self, Sender};
use std::thread::{self, ThreadId};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

/// A machine may run hundreds of mounts, so a thread with nothing to do does not stay for long.
const SPARE_LIFE: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(5);

type Job = Box<dyn FnOnce() + Send>;

/// The last to arrive is the first to be given work, which lets the others run out their time.
static SPARE: Mutex<Vec<(ThreadId, Sender<Job>)>> = Mutex::new(Vec::new());

/// A thread that is ready for one call.
pub struct Thread(Sender<Job>);

impl Thread {
    /// Takes a spare thread or starts one. Returns nothing if the machine has none to give.
    pub async fn take() -> Option<Self> {
        if let Some((_, jobs)) = SPARE.lock().pop() {
            return Some(Self(jobs));
        }
        // From here on this is a task. A thread that a follower started would inherit its low priority.
        tokio::task::yield_now().await;
        let (jobs, queued) = mpsc::channel();
        thread::Builder::new().name("blocking".into()).spawn(|| serve(queued)).ok()?;
        Some(Self(jobs))
    }

    /// The same, but waits until the machine has one.
    pub async fn wait_for_one() -> Self {
        loop {
            match Self::take().await {
                Some(thread) => return thread,
                None => sleep(RETRY_INTERVAL).await,
            }
        }
    }

    /// Calls `work`, which runs to its end even if this future is dropped.
    pub async fn run<T: Send + 'static>(self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (finish, finished) = oneshot::channel();
        let _ = self.0.send(Box::new(move || _ = finish.send(work())));
        finished.await.expect("blocking work does not panic")
    }
}

fn serve(mut queued: mpsc::Receiver<Job>) {
    let (id, mut job) = (thread::current().id(), queued.recv().ok());
    while let Some(work) = job {
        work();
        let jobs;
        (jobs, queued) = mpsc::channel();
        SPARE.lock().push((id, jobs));
        job = queued.recv_timeout(SPARE_LIFE).ok().or_else(|| {
            // This hangs up, unless somebody has just taken the thread and is about to use it.
            SPARE.lock().retain(|(other, _)| *other != id);
            queued.recv().ok()
        });
    }
}

/// The addresses of `HOST:PORT`. If no thread can be had, the caller's own asks the resolver, since
/// a mount that cannot reach its store or its peers would lapse.
pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(numeric) = address.parse() {
        return Ok(vec![numeric]);
    }
    let address = address.to_owned();
    let look_up = move || Ok(address.to_socket_addrs()?.collect());
    match Thread::take().await {
        Some(thread) => thread.run(look_up).await,
        None => look_up(),
    }
}
