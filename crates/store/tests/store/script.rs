//! A store whose every answer a test can choose.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tarn_host::TokioHost;
use tarn_store::{
    Backend, Condition, Listing, MemoryBackend, Object, Page, Progress, RequestError, Store,
    Version,
};
use tokio::time::sleep;

pub(crate) const USUAL_MS: u64 = 50;
pub(crate) const FOR_EVER_MS: u64 = 1 << 30;

/// What happens to one read or write.
#[derive(Clone)]
pub(crate) enum Fate {
    /// It takes effect at once, and the reply takes this many milliseconds.
    Answered(u64),
    /// It takes effect after this many milliseconds, and is answered at once.
    Delayed(u64),
    /// It has no effect, and this error comes after so many milliseconds.
    Failed(u64, RequestError),
    /// The same as `Answered`, but a piece of the reply comes, or of the upload leaves, every 100 ms.
    Trickling(u64),
    /// It takes effect, but the reply is lost.
    ReplyLost,
}

pub(crate) fn unknown() -> RequestError {
    RequestError::Unknown("connection reset".to_owned())
}

pub(crate) struct Scripted {
    pub(crate) objects: MemoryBackend,
    pub(crate) script: Mutex<VecDeque<Fate>>,
    /// The fate of every request once the script has run out.
    pub(crate) otherwise: Mutex<Fate>,
}

pub(crate) fn scripted(script: impl IntoIterator<Item = Fate>) -> (Store, Arc<Scripted>) {
    let backend = Arc::new(Scripted {
        objects: MemoryBackend::new(),
        script: Mutex::new(script.into_iter().collect()),
        otherwise: Mutex::new(Fate::Answered(USUAL_MS)),
    });
    (Store::new(TokioHost::seeded(1), backend.clone()), backend)
}

impl Scripted {
    async fn play<T>(
        &self,
        progress: Progress<'_>,
        request: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let fate = self.script.lock().pop_front().unwrap_or_else(|| self.otherwise.lock().clone());
        let (delay_ms, outcome) = match fate {
            Fate::Answered(delay_ms) => (delay_ms, request.await),
            Fate::Delayed(delay_ms) => {
                sleep(Duration::from_millis(delay_ms)).await;
                (0, request.await)
            }
            Fate::Failed(delay_ms, error) => (delay_ms, Err(error)),
            Fate::Trickling(delay_ms) => {
                for _ in 0..delay_ms / 100 {
                    sleep(Duration::from_millis(100)).await;
                    progress();
                }
                (0, request.await)
            }
            Fate::ReplyLost => (USUAL_MS, request.await.and(Err(unknown()))),
        };
        sleep(Duration::from_millis(delay_ms)).await;
        outcome
    }
}

#[async_trait]
impl Backend for Scripted {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress<'_>,
    ) -> Result<Object, RequestError> {
        self.play(progress, self.objects.get(key, range)).await
    }

    async fn put(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
    ) -> Result<Version, RequestError> {
        self.put_watched(key, body, condition, &|| {}).await
    }

    async fn put_watched(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
        progress: Progress<'_>,
    ) -> Result<Version, RequestError> {
        self.play(progress, self.objects.put(key, body, condition)).await
    }

    async fn list_page(&self, listing: Listing<'_>) -> Result<Page, RequestError> {
        self.objects.list_page(listing).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.objects.delete(keys).await
    }
}
