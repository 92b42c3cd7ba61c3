//! A mount with no kernel: calls go straight to the filesystem, in the process that has joined the volume.
//!
//! That takes a quarter of the processor time, so one machine can load the steward. The kernel's locks on
//! directories and on renames are imitated, since they decide what waits for what.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use tarn_chunks::CacheConfig;
use tarn_cloud::{CloudBackend, StoreConfig};
use tarn_format::{Ino, Kind};
use tarn_fs::{
    AttributeChanges, Author, CallContext, CallerId, Error, Filesystem, Handle, NewNode, OpenMode,
    Position, RenameMode, Setup, Trusted,
};
use tarn_store::Store;
use tarn_system::{SystemHost, TlsNetwork};

use super::calls::{Calls, Writing};

const WRITE: OpenMode = OpenMode { write: true, truncate: false };
/// As a daemon has.
const CACHE_BYTES: u64 = 96 << 20;
/// The calls take turns at being these threads.
const CALLERS: u32 = 128;

type Lock = tokio::sync::Mutex<()>;

pub(super) struct Direct {
    pub(super) filesystem: Arc<Filesystem>,
    directories: Mutex<HashMap<String, (Ino, Arc<Lock>)>>,
    rename_lock: Lock,
    calls_made: AtomicU32,
}

/// The end of a path.
struct Name<'a> {
    directory: Ino,
    lock: Arc<Lock>,
    name: &'a [u8],
}

impl Direct {
    pub(super) async fn join(url: &str, advertise: Option<String>) -> Result<Self> {
        let (host, backend) =
            (SystemHost::current(), CloudBackend::new(&url.parse()?, &StoreConfig::from_env())?);
        let network = TlsNetwork::bind(url.into(), None, advertise, backend.endpoint()).await?;
        let setup = Setup {
            store: Store::new(host.clone(), Arc::new(backend)),
            host,
            may_store: true,
            is_errand: false,
            outwaits_stalls: true,
            network: Arc::new(network),
            cache: CacheConfig { memory_bytes: CACHE_BYTES, disk: None },
        };
        let filesystem = Filesystem::mount(setup, Default::default()).await?;
        let (directories, rename_lock, calls_made) = Default::default();
        Ok(Self { filesystem, directories, rename_lock, calls_made })
    }

    async fn call<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T> {
        let caller = CallerId(self.calls_made.fetch_add(1, Ordering::Relaxed) % CALLERS + 1);
        let (caller, began) = (Some(caller), Some(self.filesystem.begin_waiting()));
        let outcome = CallContext { caller, began, ..CallContext::NONE }.run(work).await;
        outcome.map_err(|error| anyhow!(io::Error::from_raw_os_error(error.errno())))
    }

    /// No directory that has files ever moves, so each is looked up once.
    async fn walk<'a>(&self, path: &'a str) -> Result<Name<'a>> {
        let (parent, name) = path.rsplit_once('/').context("the root has no files")?;
        if !self.directories.lock().contains_key(parent) {
            let mut ino = Ino::ROOT;
            for step in parent.split('/') {
                ino = self.call(self.filesystem.names.lookup(ino, step.as_bytes())).await?.ino;
            }
            self.directories.lock().entry(parent.into()).or_insert((ino, Arc::default()));
        }
        let (directory, lock) = self.directories.lock()[parent].clone();
        Ok(Name { directory, lock, name: name.as_bytes() })
    }

    async fn find(&self, name: &Name<'_>) -> Result<Ino, Error> {
        Ok(self.filesystem.names.lookup(name.directory, name.name).await?.ino)
    }

    /// Takes a change's leases before the locks, as a daemon does while the kernel walks the path.
    async fn prepare(&self, name: &Name<'_>, is_taken: bool) {
        if !self.filesystem.names.is_caught_up(name.directory) {
            self.filesystem.names.prepare(name.directory, name.name, is_taken).await;
        }
    }

    /// Locks the directory and looks the name up, as the kernel does before it changes one.
    async fn lock<'a>(&self, name: &'a Name<'_>) -> tokio::sync::MutexGuard<'a, ()> {
        let locked = name.lock.lock().await;
        _ = self.find(name).await;
        locked
    }

    async fn write_and_close(
        &self,
        handle: Handle,
        bytes: &[u8],
        writing: Writing,
    ) -> Result<(), Error> {
        let Filesystem { handles, writes, commits, .. } = &*self.filesystem;
        let saved = async {
            let at = if writing == Writing::AtStart { Position::At(0) } else { Position::End };
            writes.write(handle, at, writes.receive(bytes)).await?;
            if writing == Writing::AppendAndSync {
                handles.sync(handle).await?;
            }
            commits.await_fellow_writers(handle).await;
            handles.catch_up(handle).await?;
            commits.commit(handle).await?;
            handles.settle(handle).await
        };
        (saved.await, handles.release(handle).await).0
    }
}

fn node(kind: Kind, mode: u16) -> NewNode {
    NewNode { kind, mode, uid: 0, gid: 0, device: 0, target: Vec::new() }
}

impl Calls for Direct {
    const BLOCKS: bool = false;

    async fn create(&self, path: &str, bytes: &[u8], made: impl Fn() + Send) -> Result<()> {
        let (Filesystem { names, handles, .. }, at) = (&*self.filesystem, self.walk(path).await?);
        self.call(async move {
            self.prepare(&at, false).await;
            let locked = self.lock(&at).await;
            let file =
                names.create(&Trusted, at.directory, at.name, &node(Kind::File, 0o644)).await;
            let (handle, _) = handles.open_made(file?, WRITE).await?;
            drop(locked);
            made();
            self.write_and_close(handle, bytes, Writing::AtStart).await
        })
        .await
    }

    async fn write(&self, path: &str, bytes: &[u8], writing: Writing) -> Result<()> {
        let at = self.walk(path).await?;
        self.call(async {
            let (handle, _) = self.filesystem.handles.open(self.find(&at).await?, WRITE).await?;
            self.write_and_close(handle, bytes, writing).await
        })
        .await
    }

    async fn tail(&self, path: &str, limit: usize) -> Result<(usize, Vec<u8>)> {
        let (Filesystem { handles, reads, .. }, at) = (&*self.filesystem, self.walk(path).await?);
        self.call(async {
            let (handle, stat) = handles.open(self.find(&at).await?, OpenMode::default()).await?;
            let size = stat.attributes.size as usize;
            let length = size.min(limit);
            let read = reads.read(handle, (size - length) as u64, length as u32).await;
            handles.release(handle).await;
            Ok((size, read?.bytes.into()))
        })
        .await
    }

    async fn rename(&self, from: &str, to: &str) -> Result<()> {
        let (from, to) = (self.walk(from).await?, self.walk(to).await?);
        self.call(async {
            self.prepare(&from, true).await;
            self.prepare(&to, false).await;
            let mut locks = Vec::new();
            if from.directory != to.directory {
                locks.extend([self.rename_lock.lock().await, to.lock.lock().await]);
            }
            locks.push(self.lock(&from).await);
            _ = self.find(&to).await;
            let [from, to] = [&from, &to].map(|it| (it.directory, it.name));
            self.filesystem.names.rename(&Trusted, from, to, RenameMode::Replace, |_| true).await
        })
        .await
    }

    async fn set_mode(&self, path: &str, mode: u32) -> Result<()> {
        let (inodes, at) = (&self.filesystem.inodes, self.walk(path).await?);
        let changes = AttributeChanges { mode: Some(mode as u16), ..Default::default() };
        self.call(async {
            let ino = self.find(&at).await?;
            inodes.set_attributes(&Trusted, Author::Writer, ino, None, changes).await.map(drop)
        })
        .await
    }

    async fn remove_file(&self, path: &str) -> Result<()> {
        let at = self.walk(path).await?;
        self.call(async {
            self.prepare(&at, true).await;
            let _locked = self.lock(&at).await;
            self.filesystem.names.unlink(&Trusted, at.directory, at.name).await
        })
        .await
    }

    async fn make_directory(&self, path: &str) -> Result<()> {
        let (directory, at) = (node(Kind::Directory, 0o755), self.walk(path).await?);
        self.call(async {
            self.prepare(&at, false).await;
            let _locked = self.lock(&at).await;
            self.filesystem.names.make(&Trusted, at.directory, at.name, &directory).await.map(drop)
        })
        .await
    }

    async fn remove_directory(&self, path: &str) -> Result<()> {
        let at = self.walk(path).await?;
        self.call(async {
            self.prepare(&at, true).await;
            let _locked = self.lock(&at).await;
            self.filesystem.names.remove_directory(&Trusted, at.directory, at.name).await
        })
        .await
    }
}
