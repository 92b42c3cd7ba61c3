//! The calls of members and outsiders, answered as the FUSE adapter answers them.
//!
//! Each close is of a new file, named by a number. A program tells of that close by leaving a *sign* with the number.

use std::sync::Arc;

use tarn_format::{Ino, Kind, LockFamily};
use tarn_fs::{
    BatchTag, CallContext, CallerId, Errno, Filesystem, Handle, Learnt, LockRequest, NewNode,
    OpenMode, Party, Position, RenameMode, Result, Trusted,
};

use crate::client::{Client, as_told};

const WRITING: OpenMode = OpenMode { write: true, truncate: false };

/// A way to leave a sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sign {
    Directory,
    Rename,
    /// A write to a file that stays open.
    Staged,
    Closed,
    Lock,
}

impl Sign {
    pub(super) const ALL: [Self; 5] =
        [Self::Directory, Self::Rename, Self::Staged, Self::Closed, Self::Lock];
}

/// The directory of the closed files, and the inode that bears each kind of sign.
#[derive(Clone, Copy)]
pub(super) struct Places {
    files: Ino,
    signs: [Ino; Sign::ALL.len()],
}

#[derive(Clone)]
pub(super) struct Program {
    pub(super) client: Client,
    pub(super) thread: u32,
    pub(super) tag: Option<BatchTag>,
    /// Whether its replies wait for what is withheld.
    pub(super) is_held: bool,
}

async fn make(filesystem: &Filesystem, parent: Ino, name: &str, kind: Kind) -> Result<Ino> {
    let node = NewNode { kind, mode: 0o755, uid: 0, gid: 0, device: 0, target: vec![] };
    Ok(filesystem.names.make(&Trusted, parent, name.as_bytes(), &node).await?.ino)
}

async fn write(filesystem: &Filesystem, file: Ino, number: u64) -> Result<Handle> {
    let (handle, _) = filesystem.handles.open(file, WRITING).await?;
    let bytes = number.to_le_bytes().to_vec();
    filesystem.writes.write(handle, Position::At(0), bytes.into()).await.map(|()| handle)
}

async fn close(filesystem: &Filesystem, handle: Handle) -> Result<()> {
    filesystem.commits.commit(handle).await?;
    let settled = match Party::current() {
        Party::Member(_) => filesystem.handles.settle_later(handle),
        _ => filesystem.handles.settle(handle).await,
    };
    filesystem.handles.release(handle).await;
    settled
}

async fn read(filesystem: &Filesystem, file: Ino) -> Result<Option<u64>> {
    let (handle, _) = filesystem.handles.open(file, OpenMode::default()).await?;
    let excerpt = filesystem.reads.read(handle, 0, 8).await;
    filesystem.handles.release(handle).await;
    Ok(excerpt?.bytes.first_chunk().copied().map(u64::from_le_bytes))
}

fn lock_on(owner: u64, first: u64, last: u64) -> LockRequest {
    let family = LockFamily::Range;
    LockRequest {
        owner,
        pid: 1,
        family,
        exclusive: true,
        excludes_other_mounts: false,
        first,
        last,
    }
}

impl Program {
    pub(super) async fn call<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: impl FnOnce(Arc<Filesystem>) -> F,
    ) -> Result<T> {
        let (filesystem, is_held) = (self.client.filesystem.clone(), self.is_held);
        let work = work(filesystem.clone());
        let answer = async move {
            let outcome = work.await;
            if let Some(mark) = Learnt::current().keys.filter(|_| is_held) {
                filesystem.outsiders.await_mark(mark).await?;
            }
            outcome
        };
        let thread = CallerId(self.thread);
        let spell = self.client.filesystem.batches.run_of(|| self.tag);
        let party = spell.map_or(Party::Outsider(Some(thread)), Party::Member);
        let context = CallContext { caller: Some(thread), party, ..CallContext::NONE };
        let answer = self.client.process.run(context.run(answer)).await;
        answer.unwrap_or(Err(Errno(libc::ENOTCONN))).map_err(as_told)
    }

    pub(super) async fn make_places(&self) -> Result<Places> {
        self.call(async |filesystem| {
            let files = make(&filesystem, Ino::ROOT, "files", Kind::Directory).await?;
            let mut signs = [files; _];
            for sign in Sign::ALL {
                let kind = if sign <= Sign::Rename { Kind::Directory } else { Kind::File };
                let name = format!("{sign:?}");
                signs[sign as usize] = make(&filesystem, Ino::ROOT, &name, kind).await?;
            }
            filesystem.handles.sync_committed().await.map(|()| Places { files, signs })
        })
        .await
    }

    pub(super) async fn save(&self, places: Places, number: u64) -> Result<()> {
        self.call(async move |filesystem| {
            let file = make(&filesystem, places.files, &number.to_string(), Kind::File).await?;
            close(&filesystem, write(&filesystem, file, number).await?).await
        })
        .await
    }

    /// The same as a database does it, in a run that defers syncs. The file stays open.
    pub(super) async fn save_by_syncs(&self, places: Places, number: u64) -> Result<()> {
        self.call(async move |filesystem| {
            let file = make(&filesystem, places.files, &number.to_string(), Kind::File).await?;
            filesystem.handles.sync_or_defer(write(&filesystem, file, number).await?, true).await?;
            let (directory, _) = filesystem.handles.open(places.files, OpenMode::default()).await?;
            let synced = filesystem.handles.sync_or_defer(directory, true).await;
            filesystem.handles.release(directory).await;
            synced
        })
        .await
    }

    pub(super) async fn is_saved(&self, places: Places, number: u64) -> bool {
        let found = self.call(async move |filesystem| {
            let file = filesystem.names.lookup(places.files, number.to_string().as_bytes()).await?;
            read(&filesystem, file.ino).await
        });
        found.await == Ok(Some(number))
    }

    pub(super) async fn count_files(&self, places: Places) -> Result<usize> {
        self.call(async move |it| Ok(it.names.list(places.files, None, usize::MAX).await?.len()))
            .await
    }

    pub(super) async fn sync_directory(&self, places: Places) -> Result<()> {
        self.call(async move |filesystem| {
            let (handle, _) = filesystem.handles.open(places.files, OpenMode::default()).await?;
            let synced = filesystem.handles.sync(handle).await;
            filesystem.handles.release(handle).await;
            synced
        })
        .await
    }

    pub(super) async fn leave_sign(&self, places: Places, sign: Sign, number: u64) -> Result<()> {
        let (place, name) = (places.signs[sign as usize], number.to_string());
        let owner = u64::from(self.thread);
        self.call(async move |filesystem| match sign {
            Sign::Directory => make(&filesystem, place, &name, Kind::Directory).await.map(drop),
            Sign::Rename => {
                let draft = format!("draft-{number}");
                make(&filesystem, place, &draft, Kind::File).await?;
                let (from, to) = ((place, draft.as_bytes()), (place, name.as_bytes()));
                filesystem.names.rename(&Trusted, from, to, RenameMode::Replace, |_| true).await
            }
            Sign::Staged => write(&filesystem, place, number).await.map(drop),
            Sign::Closed => close(&filesystem, write(&filesystem, place, number).await?).await,
            Sign::Lock => {
                let unlocked = filesystem.locks.unlock(place, lock_on(owner, 0, u64::MAX)).await;
                unlocked.unwrap_or(Err(Errno(libc::EIO)))?;
                filesystem.locks.try_lock(place, lock_on(owner, number, number)).await
            }
        })
        .await
    }

    /// The closes that the signs of one kind tell of.
    pub(super) async fn read_signs(&self, places: Places, sign: Sign) -> Result<Vec<u64>> {
        let place = places.signs[sign as usize];
        self.call(async move |filesystem| match sign {
            Sign::Directory | Sign::Rename => {
                let names = filesystem.names.list(place, None, usize::MAX).await?.into_iter();
                Ok(names.filter_map(|it| str::from_utf8(&it.name).ok()?.parse().ok()).collect())
            }
            Sign::Staged | Sign::Closed => Ok(Vec::from_iter(read(&filesystem, place).await?)),
            Sign::Lock => {
                let held = filesystem.locks.conflicting(place, lock_on(0, 0, u64::MAX)).await?;
                Ok(Vec::from_iter(held.map(|lock| lock.first)))
            }
        })
        .await
    }
}
