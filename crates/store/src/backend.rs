//! One request to a store, and all that it can come to.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;

/// The store's name for one content of an object: its ETag.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version(pub String);

/// What a read returned.
#[derive(Clone, Debug)]
pub struct Object {
    /// The bytes asked for; fewer if the range ran past the end.
    pub bytes: Bytes,
    /// The version that they belong to.
    pub version: Version,
    /// How long ago it was written, by the store's own clock, to about a second.
    pub age: Option<Duration>,
}

/// One line of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The key, relative to the volume's prefix.
    pub key: String,
    /// The object's length in bytes.
    pub size: u64,
}

/// What must be true for a write to take effect. Tarn makes no unconditional write.
#[derive(Clone, Debug)]
pub enum Condition {
    /// `If-None-Match: *`.
    Absent,
    /// `If-Match`.
    Unchanged(Version),
}

/// Why one request did not succeed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum RequestError {
    /// There is no such object.
    #[error("no such object")]
    NotFound,
    /// This request changed nothing, though an earlier copy of it may have.
    #[error("the condition did not hold")]
    ConditionFailed,
    /// Another write to the key was under way. This one changed nothing, and that one may not have.
    #[error("another write to the key was under way (409)")]
    Conflict,
    /// Asking again will not help: wrong keys, no permission, no such bucket.
    #[error("{0}")]
    Refused(String),
    /// The store asked us to slow down.
    #[error("the store is throttling requests")]
    Throttled,
    /// No verdict. A write may have landed, or may still land.
    #[error("{0}")]
    Unknown(String),
}

/// Called whenever part of a reply arrives, whatever the reply says, or part of a long upload
/// leaves.
pub type Progress<'a> = &'a (dyn Fn() + Sync);

/// An object store, one attempt at a time: no retries and no deadlines.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// Reads an object or part of it. A range that starts past the end gives no bytes.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        self.get_watched(key, range, &|| {}).await
    }

    /// The same, for a caller that must tell a slow reply from a lost one.
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress<'_>,
    ) -> Result<Object, RequestError>;

    /// Writes an object if `condition` holds.
    async fn put(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
    ) -> Result<Version, RequestError>;

    /// The same, for a caller that must tell a slow upload from a lost one. By default it hears
    /// nothing before the outcome.
    async fn put_watched(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
        _progress: Progress<'_>,
    ) -> Result<Version, RequestError> {
        self.put(key, body, condition).await
    }

    /// Lists, in order, the keys under the directory `prefix` that sort after `after`.
    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, RequestError>;

    /// Deletes up to 1,000 objects. Missing ones are no error.
    async fn delete(&self, keys: &[String]) -> Result<(), RequestError>;
}
