//! One request to a store, and all that it can come to.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tarn_format::{Cipher, Millis};

use crate::Lease;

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

/// A request for one page of a listing.
#[derive(Clone, Debug)]
pub struct Listing<'a> {
    /// The directory.
    pub prefix: &'a str,
    /// Only the keys that sort after this one are wanted.
    pub after: Option<&'a str>,
    /// Whether one line, whose key ends in a slash, may stand for all that is in a subdirectory.
    pub is_shallow: bool,
    /// The [`Page::next`] of the page before.
    pub token: Option<String>,
}

/// Some of a listing, in any order. Even one that is not the last may be empty.
#[derive(Clone, Debug)]
pub struct Page {
    /// Its lines.
    pub listed: Vec<Listed>,
    /// How to ask for the next page, if there is one.
    pub next: Option<String>,
}

impl<'a> Listing<'a> {
    /// Asks for each page in turn, and puts their lines in order.
    pub(crate) async fn gather<E, F: Future<Output = Result<Page, E>>>(
        prefix: &'a str,
        after: Option<&'a str>,
        ask: impl Fn(Self) -> F,
    ) -> Result<Vec<Listed>, E> {
        let (mut all, mut token) = (Vec::new(), None);
        loop {
            let Page { listed, next } =
                ask(Self { prefix, after, is_shallow: false, token }).await?;
            all.extend(listed);
            token = next;
            if token.is_none() {
                all.sort_by(|left: &Listed, right| left.key.cmp(&right.key));
                return Ok(all);
            }
        }
    }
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
    /// It has done so for the keys at these positions of a deletion, and has deleted the rest.
    #[error("the store is throttling deletions")]
    PartlyThrottled(Vec<usize>),
    /// No verdict. A write may have landed, or may still land.
    #[error("{0}")]
    Unknown(String),
}

/// What the store's last reply says about its clock.
#[derive(Clone, Debug)]
pub struct Clock {
    /// The earliest and the latest that it can show now.
    pub now: Range<Millis>,
    /// How far from that a request's signature may be dated.
    pub signature_life: Duration,
}

impl Clock {
    /// The [`Self::signature_life`] of S3, and of any store that does not say.
    pub const SIGNATURE_LIFE: Duration = Duration::from_secs(15 * 60);
}

/// Called whenever part of a reply arrives, whatever the reply says, or part of a long upload
/// leaves.
pub type Progress<'a> = &'a (dyn Fn() + Sync);

/// An object store, one attempt at a time: no retries and no deadlines.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// The address that its requests go to, if it has one.
    fn endpoint(&self) -> Option<&str> {
        None
    }

    /// Its endpoint and its bucket, if it has any.
    fn place(&self) -> Option<String> {
        None
    }

    /// The store's clock, if a reply has shown it.
    fn clock(&self) -> Option<Clock> {
        None
    }

    /// Has it check `lease` between signing a write and sending that. By default it signs nothing.
    fn heed(&self, _lease: &Arc<Lease>) {}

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

    /// Has every later write ask for `cipher`. By default the store has no encryption to ask for.
    fn encrypt_with(&self, _cipher: &Cipher) -> Result<(), RequestError> {
        Ok(())
    }

    /// Reads one page of a listing.
    async fn list_page(&self, listing: Listing<'_>) -> Result<Page, RequestError>;

    /// Lists, in order, the keys under the directory `prefix` that sort after `after`, with one
    /// attempt at each page.
    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, RequestError> {
        Listing::gather(prefix, after, |listing| self.list_page(listing)).await
    }

    /// Deletes up to 1,000 objects. Missing ones are no error.
    async fn delete(&self, keys: &[String]) -> Result<(), RequestError>;
}
