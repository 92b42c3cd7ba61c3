//! The probe tells a store that keeps its conditions from one that only seems to.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tarn_host::TokioHost;
use tarn_store::{
    Backend, Condition, Listing, MemoryBackend, Object, Page, ProbeError, Progress, RequestError,
    Store, Version,
};

use crate::script::{Fate, scripted};

/// For one header, it checks the condition and then writes, with no lock between.
struct Racy {
    objects: MemoryBackend,
    header: &'static str,
}

#[async_trait]
impl Backend for Racy {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        _: Progress<'_>,
    ) -> Result<Object, RequestError> {
        self.objects.get(key, range).await
    }

    async fn put(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
    ) -> Result<Version, RequestError> {
        let current = self.get(key, None).await.ok().map(|object| object.version);
        let holds = match (&condition, self.header) {
            (Condition::Absent, "If-None-Match") => current.is_none(),
            (Condition::Unchanged(version), "If-Match") => current.as_ref() == Some(version),
            _ => return self.objects.put(key, body, condition).await,
        };
        if !holds {
            return Err(RequestError::ConditionFailed);
        }
        tokio::task::yield_now().await;
        self.objects.overwrite(key, body);
        Ok(self.get(key, None).await?.version)
    }

    async fn list_page(&self, listing: Listing<'_>) -> Result<Page, RequestError> {
        self.objects.list_page(listing).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.objects.delete(keys).await
    }
}

#[tokio::test]
async fn a_check_without_a_lock_is_caught() {
    for header in ["If-None-Match", "If-Match"] {
        let backend = Arc::new(Racy { objects: MemoryBackend::new(), header });
        let verdict =
            Store::new(TokioHost::seeded(1), backend.clone()).check_conditional_writes().await;
        assert!(matches!(verdict, Err(ProbeError::NotEnforced(found)) if found == header));
        assert!(backend.objects.snapshot().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_rejects_every_condition_is_caught() {
    let (store, backend) = scripted(vec![Fate::Failed(1, RequestError::ConditionFailed); 9]);
    assert!(matches!(store.check_conditional_writes().await, Err(ProbeError::NotSupported(_))));
    assert!(backend.objects.snapshot().is_empty());
}

#[tokio::test(start_paused = true)]
async fn lost_replies_do_not_condemn_a_sound_store() {
    let (store, backend) = scripted(vec![Fate::ReplyLost; 40]);
    store.check_conditional_writes().await.unwrap();
    assert!(backend.objects.snapshot().is_empty());
}
