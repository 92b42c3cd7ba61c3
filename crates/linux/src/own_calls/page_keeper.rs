//! Holding on to a file's cached pages, so that they can still be read once the kernel has dropped them.
//!
//! `sendfile` gives a Unix socket the pages themselves and no copies, and a peek leaves them there. A thread of
//! ours, the *keeper*, opens the file for that. It uses a private copy of the mount, which keeps nobody from
//! unmounting, and the file's node id, which needs no directory's lock. Only root may do either.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, open, sendfile};
use rustix::io::Errno;
use rustix::mount::{OpenTreeFlags, open_tree};
use rustix::net::sockopt::set_socket_send_buffer_size;
use rustix::net::{AddressFamily, RecvFlags, SocketFlags, SocketType, recv, socketpair};
use rustix::param::page_size;
use rustix::thread::{CapabilitySet, capabilities};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::{Call, OwnCalls, open_by_number};
use crate::dentry::NodeId;
use crate::device::{Copies, Errand};
use crate::threads::Thread;

/// How many bytes of pages one socket holds, if the machine's limit on its buffer allows.
const SOCKET_BYTES: usize = 1 << 20;
/// A keeper has copies of all the daemon's descriptors, so it must not live long.
const KEEPER_LIFE: Duration = Duration::from_millis(100);
/// A drop writes dirty pages back one by one, and would be too slow for a revocation if each waited for the keeper.
/// So after this many, the kernel is made to send the rest together.
const LONE_PAGES_MAX: usize = 32;
/// A keeper is given up after so many steps. Time would count a pause of the daemon too.
const PATIENCE_STEPS: usize = 40;
const PATIENCE_STEP: Duration = Duration::from_millis(50);
/// After that no page is held for this long, or each would have the same wait.
const REST: Duration = Duration::from_secs(10);

/// Holds one mount's pages.
pub struct PageKeeper {
    own_calls: Arc<OwnCalls>,
    is_allowed: bool,
    filling: tokio::sync::Mutex<Filling>,
    /// Leads to the keeper of the socket that is being filled.
    jobs: Mutex<Option<mpsc::Sender<Job>>>,
    /// Shared by the sockets.
    sockets: Arc<()>,
}

/// A page, as far as its file reached. Dropping this lets go of it once the others in its socket have gone too.
pub struct HeldPage {
    socket: Arc<Socket>,
    bytes: Range<usize>,
}

#[derive(Default)]
struct Filling {
    socket: Weak<Socket>,
    bytes: usize,
    pages_left: usize,
    sockets_made: u64,
    gave_up: Option<Instant>,
}

struct Socket {
    sender: OwnedFd,
    receiver: Mutex<OwnedFd>,
    number: u64,
    _count: Arc<()>,
}

struct Job {
    node: NodeId,
    bytes: Range<u64>,
    /// Gets how many were sent, and whether the socket was then full.
    done: oneshot::Sender<(usize, bool)>,
}

impl PageKeeper {
    /// It has no thread and no descriptor until it holds a page.
    pub fn new(own_calls: Arc<OwnCalls>) -> Self {
        let needed = CapabilitySet::SYS_ADMIN | CapabilitySet::DAC_READ_SEARCH;
        let is_allowed = capabilities(None).is_ok_and(|it| it.effective.contains(needed));
        let (filling, jobs, sockets) = Default::default();
        Self { own_calls, is_allowed, filling, jobs, sockets }
    }

    /// How many sockets hold pages.
    pub fn sockets(&self) -> usize {
        Arc::strong_count(&self.sockets) - 1
    }

    /// Has the keeper close its files.
    pub fn close_files(&self) {
        self.jobs.lock().take();
    }

    /// Holds as many as it can of the pages in `bytes`, from the first on. They should be ones that are being written back.
    pub async fn hold(&self, node: NodeId, bytes: Range<u64>) -> Vec<HeldPage> {
        let (mut filling, mut pages) = (self.filling.lock().await, Vec::new());
        if !self.is_allowed || filling.gave_up.is_some_and(|it| it.elapsed() < REST) {
            return pages;
        }
        let lose_patience = async {
            for _ in 0..PATIENCE_STEPS {
                sleep(PATIENCE_STEP).await;
            }
        };
        tokio::select! {
            biased;
            _ = self.fill(&mut filling, (node, bytes), &mut pages) => {}
            () = lose_patience => (filling.pages_left, filling.gave_up) = (0, Some(Instant::now())),
        }
        pages
    }

    async fn fill(
        &self,
        filling: &mut Filling,
        (node, mut bytes): (NodeId, Range<u64>),
        pages: &mut Vec<HeldPage>,
    ) -> Option<()> {
        while !bytes.is_empty() {
            let socket = filling.socket.upgrade().filter(|_| filling.pages_left > 0);
            let socket = socket.or_else(|| self.begin_socket(filling))?;
            let end = bytes.end.min(bytes.start + (filling.pages_left * page_size()) as u64);
            let (sent, is_full) = self.send(&socket, node, bytes.start..end).await?;
            let is_whole = sent as u64 == end - bytes.start;
            let useful = if is_whole { sent } else { sent - sent % page_size() };
            let (first, last) = (filling.bytes, filling.bytes + useful);
            pages.extend((first..last).step_by(page_size()).map(|start| HeldPage {
                socket: socket.clone(),
                bytes: start..last.min(start + page_size()),
            }));
            bytes.start += useful as u64;
            filling.bytes += sent;
            filling.pages_left =
                if is_full { 0 } else { filling.pages_left - sent.div_ceil(page_size()) };
            (is_whole || is_full && last > 0).then_some(())?;
        }
        Some(())
    }

    fn begin_socket(&self, filling: &mut Filling) -> Option<Arc<Socket>> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let (sender, receiver) =
            socketpair(AddressFamily::UNIX, SocketType::STREAM, flags, None).ok()?;
        set_socket_send_buffer_size(&sender, SOCKET_BYTES).ok()?;
        let (number, _count) = (filling.sockets_made, self.sockets.clone());
        let socket = Arc::new(Socket { sender, receiver: receiver.into(), number, _count });
        *filling = Filling {
            socket: Arc::downgrade(&socket),
            pages_left: SOCKET_BYTES / page_size(),
            sockets_made: number + 1,
            ..Filling::default()
        };
        self.close_files();
        Some(socket)
    }

    async fn send(
        &self,
        socket: &Socket,
        node: NodeId,
        bytes: Range<u64>,
    ) -> Option<(usize, bool)> {
        let give = |jobs: &mpsc::Sender<Job>| {
            let (done, outcome) = oneshot::channel();
            let _ = jobs.send(Job { node, bytes: bytes.clone(), done });
            outcome
        };
        let given = self.jobs.lock().as_ref().map(give);
        if let Some(outcome) = given
            && let Ok(outcome) = outcome.await
        {
            return Some(outcome);
        }
        let (jobs, queue) = mpsc::channel();
        let outcome = give(self.jobs.lock().insert(jobs));
        let (own_calls, sender) = (self.own_calls.clone(), socket.sender.as_raw_fd());
        let work = move |copies| {
            // Whoever waits for the first job keeps the socket open.
            let first = queue.recv().ok().filter(|job| !job.done.is_closed())?;
            let end = Instant::now() + KEEPER_LIFE;
            let next = || queue.recv_timeout(end.checked_duration_since(Instant::now())?).ok();
            // SAFETY: it was open when this thread got its own table of descriptors.
            let sender = unsafe { BorrowedFd::borrow_raw(sender) };
            own_calls.keep_pages(
                copies,
                sender,
                [first].into_iter().chain(std::iter::from_fn(next)),
            );
            Some(())
        };
        drop(self.own_calls.errands.start(Errand::ManyCalls, work).await);
        outcome.await.ok()
    }
}

impl HeldPage {
    /// Those that were held later have no smaller one.
    pub fn socket_number(&self) -> u64 {
        self.socket.number
    }

    /// What it holds now.
    pub fn read(&self) -> Option<Vec<u8>> {
        self.socket.peek(self.bytes.clone())
    }

    /// Whether each of `pages`, which share a socket, no longer begins with the bytes beside it.
    pub fn differ(pages: &[(&Self, &[u8])]) -> Option<Vec<bool>> {
        let start = pages.iter().map(|(page, _)| page.bytes.start).min()?;
        let end = pages.iter().map(|(page, _)| page.bytes.end).max()?;
        let all = pages[0].0.socket.peek(start..end)?;
        let differs =
            |(page, old): &(&Self, &[u8])| !all[page.bytes.start - start..].starts_with(old);
        Some(pages.iter().map(differs).collect())
    }
}

impl Socket {
    fn peek(&self, bytes: Range<usize>) -> Option<Vec<u8>> {
        let (receiver, start) = (self.receiver.lock(), bytes.start as libc::c_int);
        let (value, length) = ((&raw const start).cast(), size_of_val(&start) as libc::socklen_t);
        // SAFETY: it reads one integer.
        let has_moved = unsafe {
            libc::setsockopt(
                receiver.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_PEEK_OFF,
                value,
                length,
            ) == 0
        };
        let mut bytes = vec![0; bytes.len()];
        let (_, count) = recv(&*receiver, &mut bytes[..], RecvFlags::PEEK).ok()?;
        (has_moved && count == bytes.len()).then_some(bytes)
    }
}

impl OwnCalls {
    /// Whether `thread` is a keeper. A page may be locked until it has finished, so its requests must wait for nothing.
    pub fn is_keeper(&self, thread: Thread) -> bool {
        self.running.get(&thread).is_some_and(|call| call.is_keeper)
    }

    fn keep_pages(
        &self,
        copies: Copies<2>,
        socket: BorrowedFd<'_>,
        jobs: impl Iterator<Item = Job>,
    ) {
        let call = Call { is_keeper: true, ..Call::on(NodeId::ROOT, None) };
        self.running.insert(Thread::current(), call);
        let privately = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::AT_EMPTY_PATH;
        let root = self.open_root().and_then(|root| open_tree(root, "", privately).ok());
        let root = root.or_else(|| copies.mount_again(&self.mount));
        drop(copies);
        let mut files = HashMap::new();
        for Job { node, bytes, done } in jobs {
            if let Entry::Vacant(place) = files.entry(node)
                && let Some(file) = root.as_ref().and_then(|root| open_to_read(root.as_fd(), node))
            {
                place.insert((file, 0));
            }
            let Some((file, lone_pages)) = files.get_mut(&node) else {
                let _ = done.send((0, false));
                continue;
            };
            if bytes.end - bytes.start <= page_size() as u64 {
                *lone_pages += 1;
                (*lone_pages == LONE_PAGES_MAX).then(|| start_writing_back(file));
            }
            let _ = done.send(send_pages(file, bytes, socket));
        }
        drop((files, root));
        self.running.remove(&Thread::current());
    }
}

fn open_to_read(root: BorrowedFd<'_>, node: NodeId) -> Option<OwnedFd> {
    let inode = open_by_number(root, node)?;
    let path = format!("/proc/thread-self/fd/{}", inode.as_raw_fd());
    open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok()
}

/// It has a thread of its own, since it can wait for a page whose write-back is waiting for the keeper.
fn start_writing_back(file: &OwnedFd) {
    let Ok(file) = file.try_clone() else { return };
    // SAFETY: it takes no address.
    let start = move || unsafe {
        libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE)
    };
    let _ = std::thread::Builder::new().name("own-call".into()).spawn(start);
}

fn send_pages(file: &OwnedFd, bytes: Range<u64>, socket: BorrowedFd<'_>) -> (usize, bool) {
    let mut offset = bytes.start;
    loop {
        let left = (bytes.end - offset) as usize;
        let outcome = sendfile(socket, file, Some(&mut offset), left);
        if offset == bytes.end || !outcome.is_ok_and(|sent| sent > 0) {
            return ((offset - bytes.start) as usize, outcome == Err(Errno::AGAIN));
        }
    }
}
