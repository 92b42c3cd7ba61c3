//! How commands reach a mount's daemon: a Unix socket, named after the mount's device number.
//!
//! A client sends one line that says what it wants. Only root and the mount's owner are heard.

use std::fs::{self, DirBuilder};
use std::io::{self, BufRead, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::os::unix::net;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, geteuid, pidfd_open};
use serde::de::DeserializeOwned;
use tarn_fuse::MountEntry;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};

use crate::failure::Failure;
use crate::observer::{Observer, Question};

/// Asks to be told how the daemon ends: [`SAVED`], or a failure.
const AWAIT_EXIT: &str = "await-exit";
const SAVED: &str = "saved";
const REQUEST_BYTES_MAX: u64 = 1024;
/// Longer than a census takes to give up on the store.
const ANSWER_PATIENCE: Duration = Duration::from_secs(10);
/// How long a client that does not listen may delay the daemon's exit.
const FAREWELL_PATIENCE: Duration = Duration::from_millis(500);

/// The daemon's end.
pub(crate) struct Control {
    news: watch::Sender<News>,
    listening: JoinHandle<()>,
}

/// What clients may be waiting for.
#[derive(Default)]
struct News {
    observer: Option<Observer>,
    verdict: Option<String>,
}

/// A command's end.
pub(crate) struct Daemon {
    stream: net::UnixStream,
    /// Unknown if it is in another pid namespace.
    process: Option<(Pid, OwnedFd)>,
}

impl Control {
    pub(crate) fn listen(mount: &MountEntry) -> Result<Self, Failure> {
        let folder = socket_folder(mount.owner);
        let created = DirBuilder::new().recursive(true).mode(0o700).create(&folder);
        let metadata = created.and_then(|()| fs::symlink_metadata(&folder));
        if metadata.map_err(|error| Failure::at(&folder, error))?.uid() != mount.owner {
            return Err(Failure::new(format!("{} belongs to another user", folder.display())));
        }
        // Daemons leave their sockets behind, since by then the number may be another mount's.
        let path = folder.join(&mount.device);
        let _ = fs::remove_file(&path);
        let listener = UnixListener::bind(&path).map_err(|error| Failure::at(&path, error))?;
        let (news, announced) = watch::channel(News::default());
        Ok(Self { news, listening: tokio::spawn(accept_clients(listener, announced)) })
    }

    /// Starts answering questions.
    pub(crate) fn open_to(&self, observer: Observer) {
        self.news.send_modify(|news| news.observer = Some(observer));
    }

    pub(crate) async fn announce_exit(self, saved: &Result<(), Failure>) {
        let verdict = saved.as_ref().map_or_else(Failure::to_string, |()| SAVED.to_owned());
        self.news.send_modify(|news| news.verdict = Some(verdict));
        let _ = tokio::time::timeout(FAREWELL_PATIENCE, self.listening).await;
    }
}

async fn accept_clients(listener: UnixListener, mut news: watch::Receiver<News>) {
    let mut clients = JoinSet::new();
    let for_clients = news.clone();
    loop {
        tokio::select! {
            biased;
            Ok((client, _)) = listener.accept() => {
                clients.spawn(answer(client, for_clients.clone()));
            }
            Some(_) = clients.join_next() => {}
            _ = wait_for(&mut news, |news| news.verdict.clone()) => break,
        }
    }
    clients.join_all().await;
}

async fn answer(mut client: UnixStream, mut news: watch::Receiver<News>) -> Option<()> {
    // Answers hold names from all over the volume, so do not rely on the folder's mode alone.
    if ![0, geteuid().as_raw()].contains(&client.peer_cred().ok()?.uid()) {
        return None;
    }
    let (from_client, mut to_client) = client.split();
    let mut lines = BufReader::new(from_client.take(REQUEST_BYTES_MAX)).lines();
    let request = lines.next_line().await.ok()??;
    if request == AWAIT_EXIT {
        let verdict = wait_for(&mut news, |news| news.verdict.clone()).await?;
        return to_client.write_all(verdict.as_bytes()).await.ok();
    }
    let question = serde_json::from_str(&request).ok()?;
    let observer = wait_for(&mut news, |news| news.observer.clone()).await?;
    tokio::select! {
        answered = observer.answer(question, to_client) => answered.ok(),
        _hung_up = lines.next_line() => None,
        _ = wait_for(&mut news, |news| news.verdict.clone()) => None,
    }
}

async fn wait_for<T>(news: &mut watch::Receiver<News>, item: fn(&News) -> Option<T>) -> Option<T> {
    item(&*news.wait_for(|news| item(news).is_some()).await.ok()?)
}

impl Daemon {
    pub(crate) fn connect(mount: &MountEntry) -> Result<Self, Failure> {
        let path = socket_folder(mount.owner).join(&mount.device);
        let stream = net::UnixStream::connect(&path).map_err(|error| match error.kind() {
            io::ErrorKind::ConnectionRefused => Failure::new("the mount's daemon has died")
                .hint("Mount again, or clear the mount away with `tarn umount`."),
            _ => Failure::at(&path, error)
                .during("the mount's daemon cannot be reached")
                .hint("Run this as the user who mounted the volume, in the same container."),
        })?;
        let pid = peer(&stream);
        let process = pid.and_then(|pid| Some((pid, pidfd_open(pid, PidfdFlags::empty()).ok()?)));
        Ok(Self { stream, process })
    }

    /// The one answer to `question`.
    pub(crate) fn ask<T: DeserializeOwned>(self, question: Question) -> Result<T, Failure> {
        self.stream.set_read_timeout(Some(ANSWER_PATIENCE))?;
        self.follow(question)?.next().ok_or_else(|| {
            Failure::new("the mount's daemon does not answer")
                .hint("It may be paused, still starting, or another version of Tarn.")
        })
    }

    /// The answers to `question`, for as long as they come.
    pub(crate) fn follow<T: DeserializeOwned>(
        mut self,
        question: Question,
    ) -> Result<impl Iterator<Item = T>, Failure> {
        writeln!(self.stream, "{}", serde_json::json!(question))?;
        let lines = io::BufReader::new(self.stream).lines();
        Ok(lines.map_while(|line| serde_json::from_str(&line.ok()?).ok()))
    }

    /// Whether its main thread is a zombie.
    pub(crate) fn was_killed(&self) -> bool {
        self.process.as_ref().is_some_and(|(pid, _)| {
            let status = fs::read_to_string(format!("/proc/{pid}/status"));
            status.is_ok_and(|status| status.contains("\nState:\tZ"))
        })
    }

    /// To be called before whatever makes it exit.
    pub(crate) fn watch_for_exit(mut self) -> Result<Self, Failure> {
        writeln!(self.stream, "{AWAIT_EXIT}")?;
        Ok(self)
    }

    /// Returns once the process is gone, with a failure unless it saved everything.
    pub(crate) fn wait_for_exit(mut self) -> Result<(), Failure> {
        // A copy of the mount in some other namespace would keep it serving for ever.
        if let Some((_, process)) = &self.process {
            let _ = rustix::process::pidfd_send_signal(process, rustix::process::Signal::TERM);
        }
        let mut verdict = String::new();
        let _ = self.stream.read_to_string(&mut verdict);
        if let Some((_, process)) = &self.process {
            let _ = poll(&mut [PollFd::new(process, PollFlags::IN)], None);
        }
        match &*verdict {
            SAVED => Ok(()),
            "" => Err(Failure::new("the daemon died before it had saved everything")
                .hint("Whatever close or fsync confirmed is safe.")),
            failure => Err(Failure::relayed(failure)),
        }
    }
}

/// Not through rustix, whose type cannot hold the 0 that stands for a process out of sight.
fn peer(stream: &net::UnixStream) -> Option<Pid> {
    let mut peer = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let (value, mut length) = ((&raw mut peer).cast(), size_of_val(&peer) as libc::socklen_t);
    // SAFETY: `value` points to `length` writable bytes. On failure they stay zero.
    unsafe {
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_PEERCRED,
            value,
            &mut length,
        )
    };
    Pid::from_raw(peer.pid)
}

/// It depends on no variable, since the daemon and the command may not share an environment.
fn socket_folder(user: u32) -> PathBuf {
    let runtime = if user == 0 { "/run".to_owned() } else { format!("/run/user/{user}") };
    match Path::new(&runtime) {
        runtime if runtime.is_dir() => runtime.join("tarn"),
        _ => format!("/tmp/tarn-{user}").into(),
    }
}
