//! Asking the store for the server-side encryption that a volume's head names.
//!
//! Every write to a volume follows a read of its head, or is itself a head. So a
//! [`Store`](crate::Store) learns the encryption from the heads that pass through it, and its callers
//! need not know. The process's own settings count only where the head names none.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tarn_format::{Encryption, Head};

use crate::{
    Backend, Clock, Condition, Lease, Listing, Object, Page, Progress, RequestError, Version,
};

/// What a store knows of its volume's encryption.
#[derive(Default)]
pub(crate) struct Ciphers {
    /// By this process's settings.
    pub(crate) chosen: Mutex<Encryption>,
    /// By the latest head that named any.
    pub(crate) named: Mutex<Encryption>,
}

/// Which of a volume's buckets a backend leads to.
#[derive(Clone, Copy)]
pub(crate) enum Holder {
    Main,
    Log,
}

impl Ciphers {
    pub(crate) fn in_force(&self) -> Encryption {
        let named = self.named.lock().clone();
        named.or(self.chosen.lock().clone())
    }

    pub(crate) fn apply(
        self: &Arc<Self>,
        holder: Holder,
        backend: Arc<dyn Backend>,
    ) -> Arc<dyn Backend> {
        Arc::new(Encrypting { backend, holder, ciphers: self.clone() })
    }

    fn note(&self, key: &str, body: &Bytes) {
        if key == Head::KEY
            && let Ok(Head { encryption, .. }) = Head::decode_in_any_phase(body)
            && encryption != Encryption::default()
        {
            let is_news =
                std::mem::replace(&mut *self.named.lock(), encryption.clone()) != encryption;
            if is_news
                && let Some(named) = encryption.objects
                && self.chosen.lock().objects.as_ref().is_some_and(|chosen| *chosen != named)
            {
                tracing::warn!(
                    "the volume keeps its own encryption, {named}, and not that of the settings"
                );
            }
        }
    }
}

struct Encrypting {
    backend: Arc<dyn Backend>,
    holder: Holder,
    ciphers: Arc<Ciphers>,
}

impl Encrypting {
    fn prepare_put(&self, key: &str, body: &Bytes) -> Result<(), RequestError> {
        self.ciphers.note(key, body);
        let Encryption { objects, log } = self.ciphers.in_force();
        let cipher = match self.holder {
            Holder::Main => objects,
            Holder::Log => log.or(objects),
        };
        cipher.map_or(Ok(()), |cipher| self.backend.encrypt_with(&cipher))
    }
}

#[async_trait]
impl Backend for Encrypting {
    fn endpoint(&self) -> Option<&str> {
        self.backend.endpoint()
    }

    fn place(&self) -> Option<String> {
        self.backend.place()
    }

    fn clock(&self) -> Option<Clock> {
        self.backend.clock()
    }

    fn heed(&self, lease: &Arc<Lease>) {
        self.backend.heed(lease);
    }

    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress<'_>,
    ) -> Result<Object, RequestError> {
        let object = self.backend.get_watched(key, range, progress).await?;
        self.ciphers.note(key, &object.bytes);
        Ok(object)
    }

    async fn put(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
    ) -> Result<Version, RequestError> {
        self.prepare_put(key, &body)?;
        self.backend.put(key, body, condition).await
    }

    async fn put_watched(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
        progress: Progress<'_>,
    ) -> Result<Version, RequestError> {
        self.prepare_put(key, &body)?;
        self.backend.put_watched(key, body, condition, progress).await
    }

    async fn list_page(&self, listing: Listing<'_>) -> Result<Page, RequestError> {
        self.backend.list_page(listing).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.backend.delete(keys).await
    }
}
