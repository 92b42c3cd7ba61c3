//! The PUTs of files' bytes that have had no answer. One may land after its object has been deleted, and so store again
//! what a purge has removed.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tarn_host::{HostRef, Moment};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::{Backend, Condition, Lease, Progress, RequestError, Version};

/// How long a hedge's loser may go on. Hedges are common, and each would otherwise make a purge wait.
const LOSERS_TIME: Duration = Duration::from_secs(2);

pub(crate) struct Unanswered {
    host: HostRef,
    puts: watch::Sender<Puts>,
}

#[derive(Default)]
struct Puts {
    /// For each key, how many answers are awaited, and whether another has settled it.
    awaited: BTreeMap<String, (usize, bool)>,
    /// When one was last given up.
    given_up_at: Option<Moment>,
}

/// One PUT, which is given up if this is dropped.
struct Awaited {
    unanswered: Arc<Unanswered>,
    key: String,
    is_answered: bool,
}

/// A PUT that has been sent. If it is dropped for having lost to another copy, its answer is still awaited for a while.
struct Sent<'a> {
    request: Option<BoxFuture<'static, Result<Version, RequestError>>>,
    unanswered: &'a Unanswered,
    key: &'a str,
}

impl Unanswered {
    pub(crate) fn new(host: HostRef) -> Arc<Self> {
        Arc::new(Self { host, puts: watch::Sender::default() })
    }

    /// Sends one PUT, and keeps track of it if it can hold files' bytes.
    pub(crate) async fn put(
        self: &Arc<Self>,
        backend: &Arc<dyn Backend>,
        (key, body, condition): (&str, Bytes, Condition),
        progress: Progress<'_>,
    ) -> Result<Version, RequestError> {
        if !Lease::covers(key, &body) {
            return backend.put_watched(key, body, condition, progress).await;
        }
        self.puts.send_modify(|puts| puts.awaited.entry(key.to_owned()).or_default().0 += 1);
        let awaited = Awaited { unanswered: self.clone(), key: key.to_owned(), is_answered: false };
        let has_progressed = Arc::<AtomicBool>::default();
        let (backend, flag) = (backend.clone(), has_progressed.clone());
        let request = async move {
            let progress = || flag.store(true, Ordering::Relaxed);
            let outcome = backend.put_watched(&awaited.key, body, condition, &progress).await;
            awaited.end(&outcome);
            outcome
        };
        let mut sent = Sent { request: Some(request.boxed()), unanswered: self, key };
        let outcome = poll_fn(|context| {
            let polled = sent.request.as_mut().expect("it has not ended").poll_unpin(context);
            if has_progressed.swap(false, Ordering::Relaxed) {
                progress();
            }
            polled
        });
        let outcome = outcome.await;
        sent.request = None;
        outcome
    }

    pub(crate) fn is_awaiting(&self) -> bool {
        !self.puts.borrow().awaited.is_empty()
    }

    /// Waits for the answers that may still come. After `patience`, their PUTs count as given up.
    pub(crate) async fn settle(&self, patience: Duration) {
        let mut puts = self.puts.subscribe();
        if timeout(patience, puts.wait_for(|it| it.awaited.is_empty()).map(drop)).await.is_err() {
            self.give_up();
        }
    }

    pub(crate) fn give_up(&self) {
        self.puts.send_modify(|puts| puts.given_up_at = Some(self.host.now()));
    }

    pub(crate) fn given_up_at(&self) -> Option<Moment> {
        self.puts.borrow().given_up_at
    }
}

impl Awaited {
    fn end(mut self, outcome: &Result<Version, RequestError>) {
        self.is_answered = !matches!(outcome, Err(RequestError::Unknown(_)));
        let settles = matches!(outcome, Ok(_) | Err(RequestError::ConditionFailed));
        self.unanswered.puts.send_modify(|puts| {
            puts.awaited.get_mut(&self.key).expect("it is awaited").1 |= settles;
        });
    }
}

impl Drop for Sent<'_> {
    fn drop(&mut self) {
        let Some(request) = self.request.take() else { return };
        let has_lost = self.unanswered.puts.borrow().awaited.get(self.key).is_some_and(|it| it.1);
        if has_lost && Handle::try_current().is_ok() {
            self.unanswered.host.spawn(async { _ = timeout(LOSERS_TIME, request).await }.boxed());
        }
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        if !self.is_answered {
            self.unanswered.give_up();
        }
        self.unanswered.puts.send_modify(|puts| {
            let (count, _) = puts.awaited.get_mut(&self.key).expect("it is awaited");
            *count -= 1;
            if *count == 0 {
                puts.awaited.remove(&self.key);
            }
        });
    }
}
