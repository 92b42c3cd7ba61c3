//! The commands, each as `tarn` composes it from the shipping jobs.

use std::error::Error;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join};
use tarn_chunks::CacheConfig;
use tarn_coordination::{Mount, Retention};
use tarn_format::{Ino, Kind, Millis};
use tarn_fs::{Filesystem, NewNode, OpenMode, Options, Position, Setup, Trusted};
use tarn_store::Store;
use tarn_volume::{Parent, Points, SnapshotName, Stalled, Vacancy, fork_to_mount};
use tokio::sync::oneshot;

use super::endpoint::{Endpoint, Trap};
use crate::chronicle;
use crate::machine::process::Process;

pub(super) type Outcome<T = ()> = Result<T, Box<dyn Error>>;

/// One run of one command.
pub(super) struct Operator {
    pub(super) endpoint: Arc<Endpoint>,
    pub(super) process: Arc<Process>,
    pub(super) trap: Arc<Trap>,
}

/// Which state of a volume a command starts from.
#[derive(Clone, Copy, Debug)]
pub(super) enum State {
    Present,
    Snapshot,
    /// The point that is this many before the latest, or else the oldest.
    Point(usize),
}

pub(super) fn snapshot_name() -> SnapshotName {
    "kept".parse().unwrap()
}

impl Operator {
    pub(super) fn new(endpoint: &Arc<Endpoint>, trap: Trap) -> Self {
        Self { endpoint: endpoint.clone(), process: endpoint.world.tool().0, trap: Arc::new(trap) }
    }

    pub(super) fn store(&self, url: &str) -> Store {
        self.endpoint.store(&self.process, &self.trap, url)
    }

    pub(super) fn setup(&self, url: &str) -> Setup {
        let world = &self.endpoint.world;
        let address = format!("machine-{}:1", world.dice.between(0, u64::MAX));
        Setup {
            host: self.process.clone(),
            store: self.store(url),
            may_store: true,
            is_errand: true,
            outwaits_stalls: true,
            network: world.switch.plug(self.process.clone(), address),
            cache: CacheConfig { memory_bytes: 1 << 24, disk: None },
        }
    }

    pub(super) async fn times(&self, url: &str) -> Outcome<Vec<Millis>> {
        Ok(Points::read(&self.store(url)).await?.iter().map(|point| point.time).collect())
    }

    async fn open(&self, url: &str, state: State) -> Outcome<Store> {
        let store = self.store(url);
        Ok(match state {
            State::Present => store,
            State::Snapshot => tarn_volume::open_snapshot(&store, &snapshot_name()).await?,
            State::Point(age) => {
                let times = self.times(url).await?;
                let time = times.get(times.len().saturating_sub(age + 1));
                tarn_volume::open_point(&store, *time.ok_or("it has no point just now")?).await?.0
            }
        })
    }

    /// Mounts the volume and gives the file `name` new bytes. It leaves the volume mounted.
    pub(super) async fn write(&self, url: &str, name: &str) -> Outcome<Arc<Filesystem>> {
        let filesystem = Filesystem::mount(self.setup(url), Options::default()).await?;
        self.save(&filesystem, name).await.map(|()| filesystem)
    }

    async fn save(&self, filesystem: &Filesystem, name: &str) -> Outcome {
        let dice = &self.endpoint.world.dice;
        let Filesystem { names, handles, writes, .. } = filesystem;
        let _ = names.unlink(&Trusted, Ino::ROOT, name.as_bytes()).await;
        let node =
            NewNode { kind: Kind::File, mode: 0o644, uid: 0, gid: 0, device: 0, target: vec![] };
        let ino = names.make(&Trusted, Ino::ROOT, name.as_bytes(), &node).await.map_err(errno)?.ino;
        let (handle, _) =
            handles.open(ino, OpenMode { write: true, truncate: false }).await.map_err(errno)?;
        let mut bytes = vec![0; dice.pick(&[100, 10_000, 300_000])];
        fastrand::Rng::with_seed(dice.between(0, u64::MAX)).fill(&mut bytes);
        writes.write(handle, Position::At(0), bytes.into()).await.map_err(errno)?;
        handles.sync(handle).await.map_err(errno)?;
        handles.release(handle).await;
        Ok(())
    }

    pub(super) async fn session(&self, url: &str, name: &str, length: Duration) -> Outcome {
        let filesystem = self.write(url, name).await?;
        tokio::time::sleep(length).await;
        Ok(filesystem.unmount().await.map_err(errno)?)
    }

    pub(super) async fn collect(&self, url: &str) -> Outcome {
        tarn_volume::release_stale_pins(&self.store(url)).await?;
        let filesystem = Filesystem::mount(self.setup(url), Options::default()).await?;
        Ok(filesystem.collect_garbage().await.and(filesystem.unmount().await).map_err(errno)?)
    }

    /// As `tarn history` does. `retention.purges` is how many more purges to ask for.
    pub(super) async fn retain(&self, url: &str, mut retention: Retention) -> Outcome {
        let setup = self.setup(url);
        retention.purges +=
            tarn_volume::current_head(&setup.store).await?.history.unwrap_or_default().purges;
        let mount = Mount::start(setup).await?;
        mount.retain(retention).await?;
        mount.collect_garbage().await?;
        Ok(mount.leave().await?)
    }

    /// Gives the time of the point that undoes it.
    pub(super) async fn roll_back(&self, url: &str, state: State) -> Outcome<Millis> {
        Ok(tarn_volume::rollback(self.setup(url), self.open(url, state).await?).await?.undo)
    }

    pub(super) async fn fork(&self, url: &str, state: State, target: &str) -> Outcome {
        tarn_volume::fork(self.open(url, state).await?, self.store(target), None, None).await?;
        Ok(())
    }

    /// As `tarn mount --fork-of` does. It saves a file as soon as it may, and unmounts.
    pub(super) async fn fork_and_mount(&self, url: &str, state: State, target: &str) -> Outcome {
        let (setup, (announce, announced)) = (self.setup(target), oneshot::channel());
        let parent = Parent::new(self.open(url, state).await?, None).await?;
        let (vacancy, address) =
            (Vacancy::check(self.store(target)).await?, setup.network.address());
        let unfinished = fork_to_mount(parent, vacancy, &setup.store, address, None).await?;
        let finish = OptionFuture::from(unfinished.map(|it| it.finish(|| _ = announce.send(()))));
        let work = async {
            let filesystem = Filesystem::mount(setup, Options::default()).await?;
            _ = announced.await;
            let saved = self.save(&filesystem, "saved").await;
            if saved.is_ok() && self.endpoint.is_only_claimed(target) {
                chronicle::violation(format!("{target} has confirmed a write before it was made"));
            }
            saved.and(filesystem.unmount().await.map_err(|error| errno(error).into()))
        };
        let (finished, worked) = join(finish, Box::pin(work)).await;
        finished.transpose()?;
        worked
    }

    pub(super) async fn copy(&self, url: &str, state: State, target: &str) -> Outcome {
        let _ = tarn_volume::recover(self.setup(target), Stalled::Outwait).await;
        let source = Parent::new(self.open(url, state).await?, None).await?;
        tarn_volume::copy(source, self.store(target), None, pending(), &|_| {}).await?;
        Ok(())
    }

    pub(super) async fn detach(&self, url: &str) -> Outcome {
        tarn_volume::recover(self.setup(url), Stalled::Suspend).await?;
        tarn_volume::detach(self.store(url), &|_| {}).await?;
        Ok(())
    }

    pub(super) async fn snapshot(&self, url: &str) -> Outcome {
        Ok(tarn_volume::take_snapshot(self.store(url), &snapshot_name(), None).await?)
    }

    pub(super) async fn delete_snapshot(&self, url: &str) -> Outcome {
        tarn_volume::delete_snapshot(self.store(url), &snapshot_name()).await?;
        Ok(())
    }

    pub(super) async fn destroy(&self, url: &str) -> Outcome {
        tarn_volume::destroy(self.store(url)).await?;
        Ok(())
    }
}

impl Drop for Operator {
    fn drop(&mut self) {
        self.process.kill();
    }
}

fn errno(error: tarn_fs::Error) -> std::io::Error {
    std::io::Error::from_raw_os_error(error.errno())
}
