//! Encrypting heads on their way to the store, and decrypting them on their way back.
//!
//! Everything else is made of frames, which are encrypted with the keys in the head.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use tarn_format::{Cipher, Head, Keychain};

use crate::{Backend, Condition, Listing, Object, Page, Progress, RequestError, Version};

/// It is empty unless it has been set before the first request. Relatives share one.
pub(crate) type SharedKeychain = Arc<OnceLock<Arc<Keychain>>>;

pub(crate) fn apply(keychain: SharedKeychain, backend: Arc<dyn Backend>) -> Arc<dyn Backend> {
    Arc::new(Heads { backend, keychain })
}

struct Heads {
    backend: Arc<dyn Backend>,
    keychain: SharedKeychain,
}

impl Heads {
    /// The keychain, if `key` names a head. A whole bucket's store reads those of all its volumes.
    fn keychain_for(&self, key: &str) -> Option<&Arc<Keychain>> {
        let is_head = key.rsplit('/').next() == Some(Head::KEY);
        is_head.then(|| self.keychain.get_or_init(Arc::default))
    }

    fn encrypt(&self, key: &str, body: Bytes) -> Result<Bytes, RequestError> {
        let Some(keychain) = self.keychain_for(key) else { return Ok(body) };
        keychain.encrypt_head(body).map_err(|error| RequestError::Refused(error.to_string()))
    }
}

#[async_trait]
impl Backend for Heads {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress<'_>,
    ) -> Result<Object, RequestError> {
        let object = self.backend.get_watched(key, range, progress).await?;
        Ok(match self.keychain_for(key) {
            Some(keychain) => Object { bytes: keychain.decrypt_head(object.bytes), ..object },
            None => object,
        })
    }

    async fn put(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
    ) -> Result<Version, RequestError> {
        self.backend.put(key, self.encrypt(key, body)?, condition).await
    }

    async fn put_watched(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
        progress: Progress<'_>,
    ) -> Result<Version, RequestError> {
        self.backend.put_watched(key, self.encrypt(key, body)?, condition, progress).await
    }

    fn encrypt_with(&self, cipher: &Cipher) -> Result<(), RequestError> {
        self.backend.encrypt_with(cipher)
    }

    async fn list_page(&self, listing: Listing<'_>) -> Result<Page, RequestError> {
        self.backend.list_page(listing).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.backend.delete(keys).await
    }
}
