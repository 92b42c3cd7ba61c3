//! What a daemon tells those who look at its mount: `status`, `top`, `watch` and Prometheus.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tarn_api::Kind;
use tarn_fs::{Filesystem, PathChange, PathEvent, Vitals, VolumeStatus};
use tarn_fuse::{Gauges, Timings};
use tarn_store::Store;
use tarn_volume::{Sizes, count_sizes, list_losses};
use tokio::io::{AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::time::timeout;

use crate::failure::Failure;

/// The rest of a status is most needed when the store is not answering.
const MARKS_DEADLINE: Duration = Duration::from_secs(5);
/// Less than a command waits for an answer.
const REJOIN_DEADLINE: Duration = Duration::from_secs(8);
/// Less than a command waits for an answer, or it would blame the daemon (`status-blames-the-daemon-for-an-outage`).
const STORE_DEADLINE: Duration = Duration::from_secs(9);
const WATCH_RETRY: Duration = Duration::from_secs(1);

/// What can be asked. Every answer is a line of JSON.
///
/// The command may be a release ahead of the daemon, or behind. So names never change, and a new field is an `Option`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Question {
    /// A [`VolumeStatus`], or why there is none.
    Status,
    /// A [`Sample`].
    Sample,
    /// Each [`tarn_fuse::Program`] that makes requests in the next so many seconds.
    Programs(u8),
    /// The paths that are marked as rebuildable, or null if they cannot be read just now.
    Rebuildable,
    /// The same for the marks that have no effect, since their directories have changed owner.
    InertMarks,
    /// The volume's [`Sizes`], or why they are not known.
    Sizes,
    /// Whether no program has a file open, in any mount namespace.
    IsIdle,
    /// One [`Notice`] after another.
    Watch,
    /// Has a lapsed mount write again. Whether it had lapsed, or null if it has not reached its volume in time.
    Rejoin,
    /// The paths whose changes the last lapse may have lost, or null if they cannot be read just now.
    LostPaths,
    /// The paths of the files that have lost writes, or why they are not known.
    Losses,
}

/// Every counter of a mount, at one moment.
#[derive(Serialize, Deserialize)]
pub(crate) struct Sample {
    pub(crate) uptime: Duration,
    pub(crate) vitals: Vitals,
    pub(crate) timings: Vec<Timings>,
    /// Its volume's id, which tells that from one with the same URL in another store.
    pub(crate) volume: Option<String>,
}

/// A line of `tarn watch`.
#[derive(Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "lowercase")]
pub(crate) enum Notice {
    /// Every change from now on will be reported.
    Ready,
    /// The same, but some earlier ones were not.
    Rescan,
    Created(Subject),
    Modified(Subject),
    Removed(Subject),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Subject {
    pub(crate) path: String,
    /// The real path, if it is not UTF-8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) bytes: Option<Vec<u8>>,
    pub(crate) directory: bool,
}

/// The volume's sizes, or why they could not be counted.
pub(crate) async fn sizes(store: &Store) -> Result<Sizes, String> {
    match timeout(STORE_DEADLINE, count_sizes(store)).await {
        Ok(counted) => counted.map_err(|error| error.to_string()),
        Err(_) => Err("it takes too long, so use `tarn fsck`".to_owned()),
    }
}

/// The paths of the files that have lost writes, or why they could not be listed.
pub(crate) async fn losses(store: &Store) -> Result<Vec<String>, String> {
    let listed = timeout(STORE_DEADLINE, list_losses(store)).await;
    let paths = listed.map_err(|_| "it takes too long")?.map_err(|error| error.to_string())?;
    Ok(paths.iter().map(|path| String::from_utf8_lossy(path).into()).collect())
}

#[derive(Clone)]
pub(crate) struct Observer {
    filesystem: Arc<Filesystem>,
    store: Store,
    gauges: Gauges,
    started: Instant,
}

impl Observer {
    pub(crate) fn new(filesystem: Arc<Filesystem>, store: Store, gauges: Gauges) -> Self {
        Self { filesystem, store, gauges, started: Instant::now() }
    }

    pub(crate) fn sample(&self) -> Sample {
        let (vitals, timings) = (self.filesystem.vitals(), self.gauges.timings());
        let volume = self.store.seen_volume().map(|it| it.0.to_string());
        Sample { uptime: self.started.elapsed(), vitals, timings, volume }
    }

    /// See [`tarn_fs::Handles::close_if_idle`].
    pub(crate) fn close_if_idle(&self) -> bool {
        self.filesystem.handles.close_if_idle()
    }

    pub(crate) async fn answer(
        &self,
        question: Question,
        client: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut client = BufWriter::new(client);
        match question {
            Question::Status => {
                let status: Result<VolumeStatus, String> =
                    match timeout(STORE_DEADLINE, self.filesystem.status()).await {
                        Ok(status) => status.map_err(|it| Failure::from(it).relay()),
                        Err(_) => {
                            Err(Failure::of(Kind::Unreachable, "the store does not answer").relay())
                        }
                    };
                send(&mut client, [status]).await
            }
            Question::Sample => send(&mut client, [self.sample()]).await,
            Question::Programs(seconds) => {
                send(&mut client, [self.gauges.programs(Duration::from_secs(seconds.into())).await])
                    .await
            }
            Question::Rebuildable => send(&mut client, [self.marks(true).await]).await,
            Question::InertMarks => send(&mut client, [self.marks(false).await]).await,
            Question::Sizes => send(&mut client, [sizes(&self.store).await]).await,
            Question::Losses => send(&mut client, [losses(&self.store).await]).await,
            Question::IsIdle => send(&mut client, [self.filesystem.handles.is_idle()]).await,
            Question::Watch => self.watch(&mut client).await,
            Question::Rejoin => {
                let rejoined = timeout(REJOIN_DEADLINE, self.filesystem.rejoining.rejoin()).await;
                send(&mut client, [rejoined.ok().and_then(Result::ok)]).await
            }
            Question::LostPaths => send(&mut client, [self.lost_paths().await]).await,
        }
    }

    async fn lost_paths(&self) -> Option<Vec<String>> {
        let paths =
            timeout(STORE_DEADLINE, self.filesystem.changes.lost_paths()).await.ok()?.ok()?;
        Some(paths.iter().map(|path| String::from_utf8_lossy(path).into()).collect())
    }

    async fn marks(&self, in_force: bool) -> Option<Vec<String>> {
        let paths =
            timeout(MARKS_DEADLINE, self.filesystem.rebuildable.paths()).await.ok()?.ok()?;
        let wanted = paths.iter().filter(|(_, is_in_force)| *is_in_force == in_force);
        Some(wanted.map(|(path, _)| String::from_utf8_lossy(path).into()).collect())
    }

    /// A client that stops reading holds up nothing but this: its feed overflows, and ends.
    async fn watch(&self, client: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut opening = Notice::Ready;
        loop {
            match self.filesystem.changes.watch().await {
                Ok(mut watcher) => {
                    send(client, [std::mem::replace(&mut opening, Notice::Rescan)]).await?;
                    while let Some(changes) = watcher.next().await {
                        send(client, changes.into_iter().map(Notice::from)).await?;
                    }
                }
                Err(_) if self.filesystem.vitals().is_left_behind => return Ok(()),
                Err(error) => {
                    tracing::warn!("a watcher cannot read the names, and will try again: {error}");
                    tokio::time::sleep(WATCH_RETRY).await;
                }
            }
        }
    }
}

async fn send(
    client: &mut (impl AsyncWrite + Unpin),
    answers: impl IntoIterator<Item = impl Serialize>,
) -> io::Result<()> {
    for answer in answers {
        let line = serde_json::to_string(&answer)? + "\n";
        client.write_all(line.as_bytes()).await?;
    }
    client.flush().await
}

impl From<PathChange> for Notice {
    fn from(PathChange { event, path, is_directory }: PathChange) -> Self {
        let subject = Subject {
            path: if path.is_empty() { ".".into() } else { String::from_utf8_lossy(&path).into() },
            bytes: str::from_utf8(&path).is_err().then_some(path),
            directory: is_directory,
        };
        match event {
            PathEvent::Created => Self::Created(subject),
            PathEvent::Modified => Self::Modified(subject),
            PathEvent::Removed => Self::Removed(subject),
        }
    }
}
