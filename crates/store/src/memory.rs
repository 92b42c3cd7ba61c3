//! A store with no network.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Backend, Condition, Listed, Listing, Object, Page, Progress, RequestError, Version};

/// A store in memory that answers at once and never fails, for tests and the simulator.
///
/// As on S3 a version is a hash of the content, so writing old bytes again revives an old version.
#[derive(Debug, Default)]
pub struct MemoryBackend {
    objects: Mutex<BTreeMap<String, (Bytes, Version)>>,
    /// How many writes there have been, if versions are to say nothing about the content.
    writes: Option<AtomicU64>,
}

impl MemoryBackend {
    /// An empty store.
    pub fn new() -> Self {
        Self::default()
    }

    /// An empty store that gives every write a new version, as S3 Express does.
    pub fn with_opaque_versions() -> Self {
        Self { writes: Some(AtomicU64::new(0)), ..Self::default() }
    }

    /// Every object as it is now.
    pub fn snapshot(&self) -> BTreeMap<String, Bytes> {
        self.objects.lock().iter().map(|(key, (bytes, _))| (key.clone(), bytes.clone())).collect()
    }

    /// Writes with no condition, which lets a test damage an object.
    pub fn overwrite(&self, key: &str, body: Bytes) {
        let version = self.version_of(&body);
        self.objects.lock().insert(key.to_owned(), (body, version));
    }

    fn version_of(&self, body: &[u8]) -> Version {
        Version(match &self.writes {
            Some(writes) => writes.fetch_add(1, Ordering::Relaxed).to_string(),
            None => blake3::hash(body).to_hex()[..32].to_owned(),
        })
    }
}

#[async_trait]
impl Backend for MemoryBackend {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        _: Progress<'_>,
    ) -> Result<Object, RequestError> {
        let (whole, version) =
            self.objects.lock().get(key).cloned().ok_or(RequestError::NotFound)?;
        let range = range.unwrap_or(0..u64::MAX);
        let end = range.end.min(whole.len() as u64);
        let bytes = whole.slice(range.start.min(end) as usize..end as usize);
        Ok(Object { bytes, version, age: None })
    }

    async fn put(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
    ) -> Result<Version, RequestError> {
        let version = self.version_of(&body);
        let mut objects = self.objects.lock();
        match (condition, objects.get(key)) {
            (Condition::Absent, None) => {}
            (Condition::Unchanged(expected), Some((_, current))) if expected == *current => {}
            _ => return Err(RequestError::ConditionFailed),
        }
        objects.insert(key.to_owned(), (body, version.clone()));
        Ok(version)
    }

    async fn list_page(
        &self,
        Listing { prefix, after, .. }: Listing<'_>,
    ) -> Result<Page, RequestError> {
        let directory = match prefix.trim_end_matches('/') {
            "" => String::new(),
            name => format!("{name}/"),
        };
        let objects = self.objects.lock();
        let listed = objects
            .range(directory.clone()..)
            .take_while(|(key, _)| key.starts_with(&directory))
            .filter(|(key, _)| Some(key.as_str()) > after)
            .map(|(key, (bytes, _))| Listed { key: key.clone(), size: bytes.len() as u64 })
            .collect();
        Ok(Page { listed, next: None })
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        let mut objects = self.objects.lock();
        for key in keys {
            objects.remove(key);
        }
        Ok(())
    }
}
