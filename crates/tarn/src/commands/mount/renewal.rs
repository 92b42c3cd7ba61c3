//! A daemon's side of `tarn credentials`.

use std::time::Duration;

use tarn_api::Kind;
use tarn_cloud::VolumeUrl;
use tarn_store::Store;
use tarn_volume::Writing;
use tokio::time::timeout;

use crate::access::{Access, Services, Variables};
use crate::failure::Failure;
use crate::succession::Succession;
use crate::volume::Volume;

/// Less than a command waits for its daemon.
const PATIENCE: Duration = Duration::from_secs(8);

pub(super) struct Renewal {
    store: Store,
    writing: Writing,
    current: Access,
}

impl Renewal {
    pub(super) fn new(store: Store, writing: Writing) -> Self {
        Self { store, writing, current: Access::own().clone() }
    }

    /// Has this daemon and its heirs use the `given` keys, if the store takes them. Returns whether they are new.
    pub(super) async fn take(
        &mut self,
        given: Variables,
        succession: &Succession,
    ) -> Result<bool, Failure> {
        let url: VolumeUrl = self.store.url()?.parse().map_err(Failure::new)?;
        let log = self.store.fast_log().and_then(|log| log.url.parse::<VolumeUrl>().ok());
        let services = Services { main: url.service(), log: log.map(|url| url.service()) };
        let next = self.current.with_keys(given, services)?;
        let keys = next.main.keys(&services.all());
        if keys == self.current.main.keys(&services.all()) {
            return Ok(false);
        }
        let silence = |_| Failure::of(Kind::Unreachable, "the store has not answered in time");
        let tried = timeout(PATIENCE, self.try_out(&url, &next)).await.map_err(silence).flatten();
        tried.map_err(|failure| failure.hint("The mount keeps its old keys."))?;
        succession
            .replace_variables(|name| services.all().iter().any(|it| it.has_key_in(name)), keys)?;
        Access::own().switch_to(&next, services)?;
        self.current = next;
        tracing::info!("this mount has been given new keys for the store");
        Ok(true)
    }

    async fn try_out(&self, url: &VolumeUrl, next: &Access) -> Result<(), Failure> {
        let trial = Volume::reached_by(url, next)?;
        // Azure's connection string names the account too.
        if trial.endpoint != Volume::reached_by(url, &self.current)?.endpoint {
            return Err(Failure::new(format!("the new keys are for {}", trial.endpoint)));
        }
        tarn_volume::check_access(&trial.store, self.writing).await.map_err(Failure::from)
    }
}
