//! Keys that were given as variables, and that others can replace under the clients which use them.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use object_store::azure::AzureCredential;
use parking_lot::RwLock;

pub(crate) type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;

/// Some settings share this with their clones, and with all the clients that are made from those.
#[derive(Default)]
pub(crate) struct Replacements {
    pub(crate) aws: Replacement<AwsCredential>,
    pub(crate) azure: Replacement<AzureCredential>,
}

pub(crate) struct Replacement<T>(Arc<(RwLock<Option<Provider<T>>>, AtomicU64)>);

struct Replaceable<T> {
    first: Provider<T>,
    replacement: Replacement<T>,
}

impl Replacements {
    /// It rises with each.
    pub(crate) fn count(&self) -> u64 {
        self.aws.0.1.load(Ordering::SeqCst) + self.azure.0.1.load(Ordering::SeqCst)
    }
}

impl<T: Send + Sync + 'static> Replacement<T> {
    /// The keys for a client: `first`, until there are others.
    pub(crate) fn after(&self, first: Provider<T>) -> Provider<T> {
        Arc::new(Replaceable { first, replacement: Self(self.0.clone()) })
    }

    pub(crate) fn set(&self, keys: Provider<T>) {
        *self.0.0.write() = Some(keys);
        self.0.1.fetch_add(1, Ordering::SeqCst);
    }
}

impl<T> Default for Replacement<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

#[async_trait]
impl<T: Send + Sync> CredentialProvider for Replaceable<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let later = self.replacement.0.0.read().clone();
        later.as_ref().unwrap_or(&self.first).get_credential().await
    }
}

impl<T> fmt::Debug for Replaceable<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Replaceable")
    }
}
