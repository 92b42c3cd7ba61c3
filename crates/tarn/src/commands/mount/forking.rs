//! `tarn mount --fork-of`

use std::path::Path;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tarn_cloud::VolumeUrl;
use tarn_fs::Filesystem;
use tarn_volume::fork_to_mount;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::commands::fork::{Sides, explain};
use crate::failure::Failure;
use crate::snapshot_ids::SnapshotId;
use crate::volume::Volume;

/// For a fork whose mount has failed to be finished or withdrawn. A claim that is left needs `tarn destroy`.
const PATIENCE: Duration = Duration::from_secs(4);

/// A fork that is being stored beside its mount.
#[derive(Clone)]
pub(super) struct Forking {
    announced: Shared<oneshot::Receiver<()>>,
    finished: Shared<BoxFuture<'static, Result<(), tarn_api::Error>>>,
}

impl Forking {
    /// Returns once a mount at `address` can start on `volume`. There is nothing to wait for if the fork is finished by then.
    pub(super) async fn begin(
        (parent_url, url): (&VolumeUrl, &VolumeUrl),
        (volume, address): (&Volume, String),
        cache_dir: Option<&Path>,
    ) -> Result<Option<Self>, Failure> {
        let during = format!("cannot fork {parent_url}");
        let begin = async {
            let id = cache_dir
                .and_then(|it| SnapshotId::of(&volume.endpoint, &parent_url.to_string(), it));
            let guess = id.as_ref().and_then(SnapshotId::guess);
            let Sides { parent, vacancy, network } = Sides::find(parent_url, url, guess).await?;
            id.inspect(|id| id.note(parent.id()));
            let begun = fork_to_mount(parent, vacancy, &volume.store, address, network.as_deref());
            begun.await.map_err(explain)
        };
        let Some(unfinished) = begin.await.map_err(|failure| failure.during(&during))? else {
            return Ok(None);
        };
        let (announce, announced) = oneshot::channel();
        let finished = async move {
            let outcome = unfinished.finish(|| _ = announce.send(())).await;
            outcome.map_err(|error| explain(error).during(during).0)
        };
        let finished = finished.boxed().shared();
        tokio::spawn(finished.clone());
        Ok(Some(Self { announced: announced.shared(), finished }))
    }

    /// Gives what `mounting` does, once programs may use the mount.
    pub(super) async fn beside<T>(
        &self,
        mounting: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        match mounting.await {
            Ok(mounted) if self.announced.clone().await.is_ok() => Ok(mounted),
            Ok(mounted) => self.finished.clone().await.map(|()| mounted).map_err(Failure),
            Err(failure) => match timeout(PATIENCE, self.finished.clone()).await {
                Ok(Err(cause)) => Err(Failure(cause)),
                _ => Err(failure),
            },
        }
    }

    /// Why the fork could not be made, if that is known by now.
    pub(super) fn failure(self) -> Option<Failure> {
        self.finished.now_or_never()?.err().map(Failure)
    }

    /// Waits until the fork has been stored. If it cannot be, the mount lapses.
    pub(super) async fn see_through(self, filesystem: &Filesystem) {
        if let Err(error) = self.finished.await {
            filesystem.lapse(&error.message);
        }
    }
}
