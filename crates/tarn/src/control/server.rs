//! The daemon's end of the socket.

use std::convert::Infallible;
use std::fs::{self, DirBuilder, File};
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::sync::Arc;
use std::time::Duration;

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{Signal, geteuid, getpid, kill_process};
use tarn_fuse::Place;
use tarn_host::blocking::Thread;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Interest};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinHandle, JoinSet};

use super::{
    AWAIT_EXIT, IDENTIFY, Identity, KEYS, SAVED, SEND, STOP, UPGRADE, VACATE, socket_folder,
};
use crate::access::Variables;
use crate::failure::Failure;
use crate::observer::Observer;
use crate::succession::program_identity;
use crate::unmounting;

/// Enough for any path, however it is escaped.
const REQUEST_BYTES_MAX: u64 = 32 << 10;
/// For descriptors to become free.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// How long a client that does not listen may delay the daemon's exit.
const FAREWELL_PATIENCE: Duration = Duration::from_millis(500);

/// Listens for commands until the daemon exits.
pub(crate) struct Control {
    news: watch::Sender<News>,
    listening: JoinHandle<()>,
    listener: Arc<UnixListener>,
}

/// What clients may be waiting for.
#[derive(Default)]
struct News {
    observer: Option<Observer>,
    verdict: Option<String>,
    /// Takes each with the client that gives it.
    orders: Option<mpsc::UnboundedSender<(Order, UnixStream)>>,
}

/// What changes a daemon's heirs, and so is done one at a time.
enum Order {
    Upgrade(File),
    Keys(Variables),
}

impl Control {
    pub(crate) fn listen(place: Place) -> Result<Self, Failure> {
        let mount = place.entry();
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
        Ok(Self::serve(listener.into_std()?.into(), place)?)
    }

    /// The same on a [socket](Self::socket) that is listening already.
    pub(crate) fn serve(socket: OwnedFd, place: Place) -> io::Result<Self> {
        let listener = Arc::new(UnixListener::from_std(socket.into())?);
        let (news, announced) = watch::channel(News::default());
        let listening = tokio::spawn(accept_clients(listener.clone(), place, announced));
        Ok(Self { news, listening, listener })
    }

    pub(crate) fn socket(&self) -> BorrowedFd<'_> {
        self.listener.as_fd()
    }

    /// Has `upgrade` try each program that a client sends, and `renew` any new keys, one at a time.
    pub(crate) async fn serve_orders(
        &self,
        upgrade: impl AsyncFn(File) -> Failure,
        mut renew: impl AsyncFnMut(Variables) -> Result<bool, Failure>,
    ) -> Infallible {
        let (sender, mut requests) = mpsc::unbounded_channel();
        self.news.send_modify(|news| news.orders = Some(sender));
        loop {
            let (order, mut client) = requests.recv().await.expect("the news has a sender");
            let answer = match order {
                Order::Upgrade(program) => upgrade(program).await.relay(),
                Order::Keys(keys) => {
                    serde_json::json!(renew(keys).await.map_err(|it| it.0)).to_string()
                }
            };
            let _ = client.write_all(answer.as_bytes()).await;
        }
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

async fn accept_clients(
    listener: Arc<UnixListener>,
    place: Place,
    mut news: watch::Receiver<News>,
) {
    let mut clients = JoinSet::new();
    let for_clients = news.clone();
    loop {
        tokio::select! {
            biased;
            accepted = listener.accept() => match accepted {
                Ok((client, _)) => {
                    clients.spawn(answer(client, place.clone(), for_clients.clone()));
                }
                Err(_) => tokio::time::sleep(ACCEPT_RETRY).await,
            },
            Some(_) = clients.join_next() => {}
            _ = wait_for(&mut news, |news| news.verdict.clone()) => break,
        }
    }
    clients.join_all().await;
}

async fn answer(
    mut client: UnixStream,
    place: Place,
    mut news: watch::Receiver<News>,
) -> Option<()> {
    // Answers hold names from all over the volume, so do not rely on the folder's mode alone.
    if ![0, geteuid().as_raw()].contains(&client.peer_cred().ok()?.uid()) {
        return None;
    }
    let (from_client, mut to_client) = client.split();
    let mut lines = BufReader::new(from_client.take(REQUEST_BYTES_MAX)).lines();
    let request = lines.next_line().await.ok()??;
    if request == AWAIT_EXIT {
        let verdict = loop {
            tokio::select! {
                verdict = wait_for(&mut news, |news| news.verdict.clone()) => break verdict?,
                Ok(Some(line)) = lines.next_line() => if line == STOP {
                    kill_process(getpid(), Signal::TERM).ok()?;
                },
            }
        };
        return to_client.write_all(verdict.as_bytes()).await.ok();
    }
    if let Some(unmounted) = request.strip_prefix(VACATE) {
        let unmounted: String = serde_json::from_str(unmounted).ok()?;
        let observer = news.borrow().observer.clone();
        let close_if_idle = move || observer.as_ref().is_none_or(Observer::close_if_idle);
        let vacate = move || unmounting::vacate(&place, &unmounted, close_if_idle);
        let refusal = match Thread::take().await {
            Some(thread) => thread.run(vacate).await,
            None => vacate(),
        };
        return to_client.write_all(refusal.err()?.relay().as_bytes()).await.ok();
    }
    if request == UPGRADE || request == IDENTIFY || request.starts_with(KEYS) {
        let ready =
            |news: &News| news.verdict.as_ref().map(|_| None).or(news.orders.clone().map(Some));
        let orders = wait_for(&mut news, ready).await??;
        if let Some(keys) = request.strip_prefix(KEYS) {
            return orders.send((Order::Keys(serde_json::from_str(keys).ok()?), client)).ok();
        }
        if request == IDENTIFY {
            let identity = Identity { pid: std::process::id(), program: program_identity() };
            return client.write_all(&serde_json::to_vec(&identity).ok()?).await.ok();
        }
        client.write_all(&[SEND]).await.ok()?;
        let program = client.async_io(Interest::READABLE, || receive_descriptor(&client)).await;
        return orders.send((Order::Upgrade(program.ok()??.into()), client)).ok();
    }
    let question = serde_json::from_str(&request).ok()?;
    let observer = wait_for(&mut news, |news| news.observer.clone()).await?;
    tokio::select! {
        answered = observer.answer(question, to_client) => answered.ok(),
        _hung_up = lines.next_line() => None,
        _ = wait_for(&mut news, |news| news.verdict.clone()) => None,
    }
}

fn receive_descriptor(client: &UnixStream) -> io::Result<Option<OwnedFd>> {
    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut rights = RecvAncillaryBuffer::new(&mut room);
    recvmsg(client, &mut [IoSliceMut::new(&mut [0])], &mut rights, RecvFlags::CMSG_CLOEXEC)?;
    Ok(match rights.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(mut descriptors)) => descriptors.next(),
        _ => None,
    })
}

async fn wait_for<T>(news: &mut watch::Receiver<News>, item: fn(&News) -> Option<T>) -> Option<T> {
    item(&*news.wait_for(|news| item(news).is_some()).await.ok()?)
}
