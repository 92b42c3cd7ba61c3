//! A mount as its programs see it. Every call is run by the daemon and recorded as it returns.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use parking_lot::Mutex;
use tarn_format::{Ino, Kind, LockFamily};
use tarn_fs::{
    AttributeChanges, Author, CallContext, CallerId, Errno, Error, Filesystem, Handle, LockRequest,
    NewNode, OpenMode, Party, Position, Result, Stat, Timing, Trusted,
};
use tokio::sync::RwLockReadGuard;

use crate::chronicle;
use crate::history::{Answer, Call, Cover, Data, Edit, Fact, Name};
use crate::machine::process::Process;
use crate::plan::Plan;
use crate::reference::MODE;

/// What the kernel says once the daemon is gone.
const DEAD: Error = Errno(libc::ENOTCONN);

#[derive(Clone)]
pub(crate) struct Client {
    pub(crate) process: Arc<Process>,
    pub(crate) filesystem: Arc<Filesystem>,
    async_close: bool,
    /// Whether its calls count as one thread's, so that they can be a burst. Otherwise each waits for its second copy.
    pub(crate) has_bursts: bool,
    /// The files that are being edited or read. One program at a time does either, so that the
    /// history can say which edits a read should show.
    claimed: Arc<Mutex<BTreeSet<Ino>>>,
    /// The directories that it has looked up.
    directories: Arc<Mutex<BTreeSet<Ino>>>,
    /// A rename, a link or a change of mode would commit another program's staged writes, so it waits for them.
    staging: Arc<tokio::sync::RwLock<()>>,
}

/// How a program makes its edits durable.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Finish {
    Close,
    /// It also reads them back first.
    Sync,
    /// It does not: they are committed, and nobody waits.
    Release,
}

#[derive(Clone, Copy)]
pub(crate) struct File {
    pub(crate) ino: Ino,
    handle: Handle,
    is_writable: bool,
    opened: usize,
}

impl File {
    fn cover(self, before: usize) -> Cover {
        Cover { ino: self.ino, is_writable: self.is_writable, opened: self.opened, before }
    }
}

impl Client {
    pub(crate) fn new(
        process: Arc<Process>,
        filesystem: Arc<Filesystem>,
        &Plan { async_close, has_bursts, .. }: &Plan,
    ) -> Self {
        let (claimed, directories, staging) = Default::default();
        Self { process, filesystem, async_close, has_bursts, claimed, directories, staging }
    }

    /// Whether an inode that has been looked up is a directory.
    pub(crate) fn is_directory(&self, ino: Ino) -> bool {
        self.directories.lock().contains(&ino)
    }

    /// Makes any call that needs no open file.
    pub(crate) async fn call(&self, call: Call) -> Result<Answer> {
        let commits = matches!(call, Call::Rename(..) | Call::Link(..) | Call::SetMode(..));
        let _alone = if commits { Some(self.staging.write().await) } else { None };
        self.submit(call.clone(), async move |client| client.perform(&call).await).await
    }

    /// Makes a call that answers with an inode.
    pub(crate) async fn find(&self, call: Call) -> Result<Ino> {
        match self.call(call).await? {
            Answer::Inode(ino) => Ok(ino),
            other => unreachable!("{other:?} names no inode"),
        }
    }

    pub(crate) async fn open(&self, ino: Ino, write: bool) -> Result<File> {
        let (opened, file) = tokio::sync::oneshot::channel();
        let open = async move |client: Self| {
            let (mode, began) = (OpenMode { write, truncate: false }, chronicle::position().0);
            let (handle, _) = client.filesystem.handles.open(ino, mode).await?;
            if write {
                chronicle::record(client.process.id, Fact::OpenedForWriting(ino, began));
            }
            let _ = opened.send(File {
                ino,
                handle,
                is_writable: write,
                opened: chronicle::position().0,
            });
            Ok(Answer::Done)
        };
        self.submit(Call::Open(ino), open).await?;
        file.await.map_err(|_| DEAD)
    }

    /// Makes a file and opens it, as `open` does with `O_CREAT` and `O_EXCL`.
    async fn create(&self, name: Name) -> Result<File> {
        let (opened, file) = tokio::sync::oneshot::channel();
        let call = Call::Create(name.clone());
        let create = async move |client: Self| {
            let (Filesystem { names, handles, .. }, began) =
                (&*client.filesystem, chronicle::position().0);
            let made =
                names.create(&Trusted, name.0, name.1.as_bytes(), &new_node(Kind::File)).await?;
            let mode = OpenMode { write: true, truncate: false };
            let (handle, Stat { ino, .. }) = handles.open_made(made, mode).await?;
            chronicle::record(client.process.id, Fact::OpenedForWriting(ino, began));
            let _ = opened.send(File {
                ino,
                handle,
                is_writable: true,
                opened: chronicle::position().0,
            });
            Ok(Answer::Inode(ino))
        };
        self.submit(call, create).await?;
        file.await.map_err(|_| DEAD)
    }

    /// Returns whether the mount has fallen asleep.
    pub(crate) async fn try_to_sleep(&self, unused_for: Duration) -> bool {
        let filesystem = self.filesystem.clone();
        let attempt = async move {
            let sleep = &filesystem.sleep;
            sleep.is_due(unused_for).await && sleep.begin(unused_for).await
        };
        self.process.run(attempt).await == Some(true)
    }

    pub(crate) fn has_lapsed(&self) -> bool {
        self.filesystem.vitals().lapse.is_some()
    }

    /// Whether it has changed something so lately that it must hold a write lease.
    pub(crate) fn is_writing(&self) -> bool {
        chronicle::has_changed_within(self.process.id, Timing::LEASE - Duration::from_secs(1))
    }

    /// The wait that ends a close, which answers for the mount's changes `before` a position.
    pub(crate) async fn settle(&self, file: File, before: usize) -> Result<()> {
        let before = if self.async_close { 0 } else { before };
        let settle =
            async move |client: Self| client.filesystem.handles.settle(file.handle).await.map(done);
        self.submit(Call::Settle(file.cover(before)), settle).await.map(drop)
    }

    pub(crate) async fn release(&self, file: File) {
        let filesystem = self.filesystem.clone();
        self.process.run(async move { filesystem.handles.release(file.handle).await }).await;
    }

    pub(crate) async fn read(&self, file: File) -> Result<()> {
        self.claim(file.ino)?;
        (self.read_claimed(file).await, self.claimed.lock().remove(&file.ino)).0
    }

    async fn read_claimed(&self, file: File) -> Result<()> {
        let (client, began) = (self.clone(), chronicle::position());
        let edits = chronicle::staged(self.process.id, file.ino);
        let read = async move {
            let excerpt = client.filesystem.reads.read(file.handle, 0, u32::MAX).await;
            let answer = excerpt.map_err(as_told).map(|it| Answer::Content(Data(it.bytes)));
            // Nothing says whether the read came before such a loss.
            if edits.is_empty() || !client.has_refused(file) {
                client.record(Call::Read(file.ino, edits), answer.clone(), began);
            }
            answer.map(drop)
        };
        self.process.run(read).await.unwrap_or(Err(DEAD))
    }

    pub(crate) async fn sync(&self, file: File, before: usize) -> Result<()> {
        let sync =
            async move |client: Self| client.filesystem.handles.sync(file.handle).await.map(done);
        self.submit(Call::Sync(file.cover(before)), sync).await.map(drop)
    }

    /// Does as `sync FILE` does.
    pub(crate) async fn sync_file(&self, ino: Ino) -> Result<()> {
        self.claim(ino)?;
        let synced = async {
            let file = self.open(ino, false).await?;
            (self.sync(file, 0).await, self.release(file).await).0
        };
        (synced.await, self.claimed.lock().remove(&ino)).0
    }

    /// Opens a file, makes `edits`, waits for `dawdling`, and commits them.
    pub(crate) async fn edit(
        &self,
        ino: Ino,
        edits: Vec<Edit>,
        dawdling: impl Future<Output = ()>,
        finish: Finish,
    ) -> Result<()> {
        let staging = self.staging.read().await;
        self.claim(ino)?;
        let opened = self.open(ino, true).await;
        let file = opened.inspect_err(|_| _ = self.claimed.lock().remove(&ino))?;
        self.edit_claimed(file, edits, dawdling, finish, staging).await
    }

    /// The same for a file that it creates.
    pub(crate) async fn edit_new(
        &self,
        name: Name,
        edits: Vec<Edit>,
        dawdling: impl Future<Output = ()>,
        finish: Finish,
    ) -> Result<()> {
        let staging = self.staging.read().await;
        let file = self.create(name).await?;
        if let Err(busy) = self.claim(file.ino) {
            self.release(file).await;
            return Err(busy);
        }
        self.edit_claimed(file, edits, dawdling, finish, staging).await
    }

    async fn edit_claimed(
        &self,
        file: File,
        edits: Vec<Edit>,
        dawdling: impl Future<Output = ()>,
        finish: Finish,
        staging: RwLockReadGuard<'_, ()>,
    ) -> Result<()> {
        let ino = file.ino;
        // After a failure the file stays open and claimed, so that nothing commits half the edits.
        for edit in edits {
            let call = Call::Stage(ino, edit.clone());
            self.submit_edits(file, call, async move |client| client.stage(file, edit).await)
                .await?;
        }
        dawdling.await;
        if matches!(finish, Finish::Sync) {
            let _ = self.read_claimed(file).await;
        }
        let flush = async move |client: Self| {
            client.filesystem.commits.commit(file.handle).await?;
            let left = chronicle::staged(client.process.id, ino);
            if !left.is_empty() {
                chronicle::violation(format!("durability: a close left out {left:?}"));
            }
            Ok(Answer::Done)
        };
        self.submit_edits(file, Call::Flush(ino), flush).await?;
        let is_commit = |call: &Call| matches!(call, Call::Commit(it, _) if *it == ino);
        let committed = chronicle::last_call(self.process.id, file.opened, is_commit);
        let before = committed.map_or(0, |position| position + 1);
        drop(staging);
        let outcome = match finish {
            Finish::Close => {
                self.claimed.lock().remove(&ino);
                self.settle(file, before).await
            }
            // fsync commits whatever is staged, so the claim lasts.
            Finish::Sync => (self.sync(file, before).await, self.claimed.lock().remove(&ino)).0,
            Finish::Release => (Ok(()), self.claimed.lock().remove(&ino)).0,
        };
        self.release(file).await;
        outcome
    }

    /// Whether the mount has dropped edits of this open file.
    fn has_refused(&self, file: File) -> bool {
        let is_refusal = |call: &Call| matches!(call, Call::Refuse(it, _) if *it == file.ino);
        chronicle::last_call(self.process.id, file.opened, is_refusal).is_some()
    }

    /// Makes a call on a file that is being edited. If edits have been dropped for a conflict, that
    /// stands in its place, and the file is closed.
    async fn submit_edits<F: Future<Output = Result<Answer>> + Send>(
        &self,
        file: File,
        call: Call,
        work: impl FnOnce(Self) -> F + Send + 'static,
    ) -> Result<()> {
        let (client, began) = (self.clone(), chronicle::position());
        let work = async move {
            let answer =
                chronicle::attribute(call.clone(), work(client.clone())).await.map_err(as_told);
            let is_refused = client.has_refused(file);
            if !is_refused {
                client.record(call, answer.clone(), began);
            } else if answer.is_ok() && matches!(call, Call::Stage(..)) {
                chronicle::violation(format!("durability: {call:x?} followed a loss"));
            }
            (answer, is_refused)
        };
        let (answer, is_refused) = self.run(work).await.unwrap_or((Err(DEAD), false));
        if !is_refused {
            return answer.map(drop).inspect_err(|error| self.give_up(file, *error));
        }
        let filesystem = self.filesystem.clone();
        let report = async move {
            let handles = &filesystem.handles;
            assert!(handles.settle(file.handle).await.is_err(), "a close hid a loss");
            assert!(handles.sync(file.handle).await.is_err(), "an fsync hid a loss");
        };
        self.process.run(chronicle::attribute(Call::Report(file.ino), report)).await;
        self.release(file).await;
        self.claimed.lock().remove(&file.ino);
        Err(Errno(libc::EIO))
    }

    /// Edits that failed stay staged, and a mount that can still write would commit them as part
    /// of some other call. The history cannot describe that, so such a mount is killed.
    fn give_up(&self, file: File, error: Error) {
        if error == Errno(libc::EIO) && !chronicle::has_lapsed_since(self.process.id, file.opened) {
            chronicle::record(self.process.id, Fact::Killed);
            self.process.kill();
        }
    }

    fn claim(&self, ino: Ino) -> Result<()> {
        if self.claimed.lock().insert(ino) { Ok(()) } else { Err(Errno(libc::EBUSY)) }
    }

    async fn submit<F: Future<Output = Result<Answer>> + Send>(
        &self,
        call: Call,
        work: impl FnOnce(Self) -> F + Send + 'static,
    ) -> Result<Answer> {
        let (client, began) = (self.clone(), chronicle::position());
        let work = async move {
            chronicle::watch(client.process.id, call, began, work(client).map_err(as_told)).await
        };
        self.run(work).await.unwrap_or(Err(DEAD))
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let (caller, party) = (self.has_bursts.then_some(CallerId(1)), Party::Outsider(None));
        self.process.run(CallContext { caller, party, ..CallContext::NONE }.run(work)).await
    }

    fn record(&self, call: Call, answer: Result<Answer>, began: (usize, Duration)) {
        chronicle::record_answer(self.process.id, call, answer, began);
    }

    async fn stage(&self, File { handle, .. }: File, edit: Edit) -> Result<Answer> {
        let filesystem = &self.filesystem;
        match edit {
            Edit::Write(at, data) => {
                filesystem.writes.write(handle, Position::At(at), data.0.into()).await?
            }
            Edit::Append(data) => {
                filesystem.writes.write(handle, Position::End, data.0.into()).await?
            }
            Edit::Punch(at, length) => filesystem.writes.punch_hole(handle, at, length).await?,
            Edit::Truncate(size) => filesystem.writes.truncate(handle, size).await?,
        }
        Ok(Answer::Done)
    }

    async fn perform(&self, call: &Call) -> Result<Answer> {
        let filesystem = &self.filesystem;
        match call {
            Call::Make((parent, name), kind) => {
                let node = new_node(*kind);
                Ok(Answer::Inode(
                    filesystem.names.make(&Trusted, *parent, name.as_bytes(), &node).await?.ino,
                ))
            }
            Call::Link(ino, to) => {
                filesystem.names.link(&Trusted, *ino, to.0, to.1.as_bytes()).await.map(done)
            }
            Call::Unlink(name) => {
                filesystem.names.unlink(&Trusted, name.0, name.1.as_bytes()).await.map(done)
            }
            Call::RemoveDirectory((parent, name)) => filesystem
                .names
                .remove_directory(&Trusted, *parent, name.as_bytes())
                .await
                .map(done),
            Call::Rename(from, to, mode) => filesystem
                .names
                .rename(&Trusted, borrow(from), borrow(to), *mode, |_| true)
                .await
                .map(done),
            Call::SetMode(ino, mode) => {
                let changes = AttributeChanges { mode: Some(*mode), ..Default::default() };
                filesystem
                    .inodes
                    .set_attributes(&Trusted, Author::Writer, *ino, None, changes)
                    .await
                    .map(done)
            }
            Call::Lookup((parent, name)) => {
                let began = chronicle::position();
                let stat = filesystem.names.lookup(*parent, name.as_bytes()).await?;
                self.record(Call::Stat(stat.ino), Ok(self.show(&stat, false)), began);
                if stat.attributes.kind == Kind::Directory {
                    self.directories.lock().insert(stat.ino);
                }
                Ok(Answer::Inode(stat.ino))
            }
            // As in the adapter, a program's `stat` of a directory takes the lease that brings its times.
            Call::Stat(ino) => {
                let mut is_directory = *ino == Ino::ROOT || self.is_directory(*ino);
                loop {
                    let setbacks = filesystem.names.setbacks();
                    if is_directory && !filesystem.names.is_caught_up(*ino) {
                        filesystem.names.catch_up(*ino).await?;
                    }
                    let stat = filesystem.inodes.stat(*ino).await?;
                    if stat.attributes.kind != Kind::Directory
                        || is_directory && setbacks == filesystem.names.setbacks()
                    {
                        break Ok(self.show(&stat, true));
                    }
                    is_directory = true;
                }
            }
            Call::List(directory) => {
                let listing =
                    filesystem.names.list(*directory, None, usize::MAX).await?.into_iter();
                let text = |name| String::from_utf8(name).unwrap_or_default();
                Ok(Answer::Names(listing.map(|entry| (text(entry.name), entry.ino)).collect()))
            }
            Call::Lock(ino, owner) => {
                filesystem.locks.lock(*ino, whole_file(*owner)).await.map(done)
            }
            // This includes what the adapter goes on with once the program has had its error.
            Call::Unlock(ino, owner) => loop {
                match filesystem.locks.unlock(*ino, whole_file(*owner)).await {
                    Some(unlocked) => break unlocked.map(done),
                    None => filesystem.outlast_outage().await,
                }
            },
            Call::CollectGarbage => filesystem.collect_garbage().await.map(done),
            Call::Unmount => filesystem.unmount().await.map(done),
            other => unreachable!("{other:?} needs an open file"),
        }
    }

    /// No program sees the time that a lookup gives, since the kernel asks again.
    fn show(&self, Stat { ino, attributes }: &Stat, has_time: bool) -> Answer {
        let has_size = attributes.kind == Kind::File && !self.claimed.lock().contains(ino);
        Answer::Stat {
            mode: attributes.mode,
            links: attributes.links,
            size: has_size.then_some(attributes.size),
            modified: has_time.then_some(attributes.modified),
        }
    }
}

fn new_node(kind: Kind) -> NewNode {
    NewNode { kind, mode: MODE, uid: 0, gid: 0, device: 0, target: vec![] }
}

fn done<T>(_: T) -> Answer {
    Answer::Done
}

fn borrow((parent, name): &Name) -> (Ino, &[u8]) {
    (*parent, name.as_bytes())
}

fn whole_file(owner: u64) -> LockRequest {
    let family = LockFamily::Whole;
    LockRequest {
        owner,
        pid: 1,
        family,
        exclusive: true,
        excludes_other_mounts: false,
        first: 0,
        last: u64::MAX,
    }
}

/// `error` as a program is told of it, which is without its cause.
pub(crate) fn as_told(error: Error) -> Error {
    Errno(error.errno())
}
