//! The settings by which a process reaches the store.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use tarn_cloud::{Service, StoreConfig};

use crate::failure::Failure;

pub(crate) type Variables = BTreeMap<String, String>;

static OWN: LazyLock<Access> = LazyLock::new(|| Access::new(&StoreConfig::from_env()));

/// Settings whose files have been read, since a mount may come to hide those.
#[derive(Clone)]
pub(crate) struct Access {
    pub(crate) main: StoreConfig,
    /// A flaw here counts only if the volume has a fast log.
    pub(crate) log: Result<StoreConfig, String>,
}

/// The kinds of store that a volume is in.
#[derive(Clone, Copy)]
pub(crate) struct Services {
    pub(crate) main: Service,
    pub(crate) log: Option<Service>,
}

impl Services {
    pub(crate) fn all(self) -> Vec<Service> {
        Vec::from_iter([self.main].into_iter().chain(self.log))
    }
}

impl Access {
    /// That of the environment.
    pub(crate) fn own() -> &'static Self {
        &OWN
    }

    pub(crate) fn new(config: &StoreConfig) -> Self {
        // A client of S3 meets the flaw again, and one of Azure needs no such file.
        let main = config.with_files_read().unwrap_or_else(|_| config.clone());
        Self { main, log: config.for_fast_log().with_files_read().map_err(|it| it.to_string()) }
    }

    /// The same with the `given` keys, which must be of the same kind as those that they replace.
    pub(crate) fn with_keys(&self, given: Variables, services: Services) -> Result<Self, Failure> {
        let all = services.all();
        let main = self.main.with_keys_of(&StoreConfig::from_variables(given), &all);
        let log = self.log.as_ref().map(|log| log.with_keys_of(&main.for_fast_log(), &all));
        let next = Self { log: log.map_err(Clone::clone), main };
        let are_given = |it: &Self| {
            Vec::from_iter(
                it.in_use(services).map(|(config, service)| config.is_given_keys(service)),
            )
        };
        if !are_given(self).contains(&true) {
            return Err(Failure::new("its keys come from a profile or a role")
                .hint("Change them there. It reads them again within a minute, and whenever they are refused."));
        }
        if are_given(self) != are_given(&next) {
            return Err(Failure::new("the new keys are not in the variables that held the old").hint(
                "Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or the AZURE_ or TARN_LOG_ variables, as for `tarn mount`.",
            ));
        }
        Ok(next)
    }

    /// Has all the clients that are made from these settings use the keys of `next`.
    pub(crate) fn switch_to(&self, next: &Self, services: Services) -> Result<(), Failure> {
        for ((config, service), (next, _)) in self.in_use(services).zip(next.in_use(services)) {
            config.switch_to(next, service)?;
        }
        Ok(())
    }

    fn in_use(&self, services: Services) -> impl Iterator<Item = (&StoreConfig, Service)> {
        [(&self.main, services.main)].into_iter().chain(self.log.as_ref().ok().zip(services.log))
    }
}
