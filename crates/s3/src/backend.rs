//! The four requests that Tarn makes, in the terms of S3.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::StatusCode;
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{
    GetOptions, GetResult, ObjectStore, PutMode, PutOptions, UpdateVersion, collect_bytes,
};
use tarn_store::{Backend, Condition, Listed, Object, Progress, RequestError, Version};

use crate::credentials::Credentials;
use crate::rejection::{Rejection, classify};
use crate::transport::Age;
use crate::upload::{UploadWatch, in_pieces};
use crate::{ConfigError, S3Config, VolumeUrl};

/// The MD5 digest of no bytes.
const E_TAG_OF_NOTHING: &str = "d41d8cd98f00b204e9800998ecf8427e";

/// One volume's objects in an S3-compatible store.
#[derive(Clone)]
pub struct S3Backend {
    client: AmazonS3,
    /// None if the keys are in the environment.
    credentials: Option<Arc<Credentials>>,
    config: Arc<S3Config>,
    endpoint: String,
    bucket: String,
    /// Ends in a slash, which is what keeps `ws-1` out of `ws-10`.
    prefix: String,
}

impl S3Backend {
    /// Reaches `url` as the environment says. No request is made yet.
    pub fn from_env(url: &VolumeUrl) -> Result<Self, ConfigError> {
        Self::new(url, &S3Config::from_env())
    }

    /// Reaches `url` as `config` says. No request is made yet.
    pub fn new(url: &VolumeUrl, config: &S3Config) -> Result<Self, ConfigError> {
        let config = config.with_files_read()?;
        let credentials = config.credentials().map(Arc::new);
        Ok(Self {
            client: config.client(url.bucket(), credentials.clone())?,
            credentials,
            endpoint: config.endpoint(),
            config: Arc::new(config),
            bucket: url.bucket().to_owned(),
            prefix: format!("{}/", url.volume()),
        })
    }

    /// Reaches another volume at the same endpoint. One in the same bucket shares the connections.
    pub fn relative(&self, url: &VolumeUrl) -> Result<Self, ConfigError> {
        match url.bucket() == self.bucket {
            true => Ok(Self { prefix: format!("{}/", url.volume()), ..self.clone() }),
            false => Self::new(url, &self.config),
        }
    }

    /// The store's URL, such as `http://127.0.0.1:9000`.
    pub fn endpoint(&self) -> &str {
        &self.endpoint
    }

    fn path(&self, key: &str) -> Result<Path, RequestError> {
        Path::parse(format!("{}{key}", self.prefix))
            .map_err(|error| RequestError::Refused(error.to_string()))
    }

    fn classify(&self, error: object_store::Error) -> RequestError {
        match (Rejection::behind(&error), &self.credentials) {
            (Some(rejection), Some(renewable)) if rejection.blames_keys() => renewable.doubt(),
            (Some(rejection), None) if rejection.blames_expiry() => {
                let why = "the keys have expired, and those given as variables cannot be renewed";
                return RequestError::Refused(format!("{why} ({rejection})"));
            }
            _ => {}
        }
        classify(&error, &self.bucket)
    }

    /// S3 has no empty ranges, so this reads one byte or none, and keeps only the description.
    async fn get_nothing(&self, path: &Path) -> Result<Object, RequestError> {
        let mut result = self.client.get_opts(path, GetOptions::new().with_range(Some(0..1))).await;
        if result.as_ref().is_err_and(is_past_the_end) {
            result = self.client.get_opts(path, GetOptions::new()).await;
        }
        let (version, age) = describe(&result.map_err(|error| self.classify(error))?)?;
        Ok(Object { bytes: Bytes::new(), version, age })
    }

    /// An empty object is a seal, and has no checksum to tell it from a reply that has lost its
    /// body. But only an empty object has no first byte.
    async fn confirm_emptiness(&self, path: &Path) -> Result<(), RequestError> {
        match self.client.get_opts(path, GetOptions::new().with_range(Some(0..1))).await {
            Err(error) if is_past_the_end(&error) => Ok(()),
            Err(error) => Err(self.classify(error)),
            Ok(_) => Err(RequestError::Unknown("the reply lacks the object's bytes".into())),
        }
    }
}

fn is_past_the_end(error: &object_store::Error) -> bool {
    Rejection::behind(error).is_some_and(|it| it.status == StatusCode::RANGE_NOT_SATISFIABLE)
}

fn version(e_tag: Option<String>) -> Result<Version, RequestError> {
    e_tag.map(Version).ok_or_else(|| RequestError::Unknown("the reply has no ETag".to_owned()))
}

fn describe(result: &GetResult) -> Result<(Version, Option<Duration>), RequestError> {
    Ok((version(result.meta.e_tag.clone())?, result.extensions.get().map(|&Age(age)| age)))
}

#[async_trait]
impl Backend for S3Backend {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress<'_>,
    ) -> Result<Object, RequestError> {
        let path = self.path(key)?;
        if range.as_ref().is_some_and(Range::is_empty) {
            return self.get_nothing(&path).await;
        }
        // Servers parse offsets as signed numbers.
        let range = range.map(|range| range.start..range.end.min(i64::MAX as u64));
        let result = self.client.get_opts(&path, GetOptions::new().with_range(range)).await;
        if result.as_ref().err().is_none_or(|error| Rejection::behind(error).is_some()) {
            progress();
        }
        let result = match result {
            Err(error) if is_past_the_end(&error) => return self.get_nothing(&path).await,
            result => result.map_err(|error| self.classify(error))?,
        };
        let (version, age) = describe(&result)?;
        let length = result.range.end - result.range.start;
        let pieces = result.into_stream().inspect_ok(|_| progress());
        let bytes =
            collect_bytes(pieces, Some(length)).await.map_err(|error| self.classify(error))?;
        if bytes.len() as u64 != length {
            return Err(RequestError::Unknown(
                "the reply is not of the length that it says".into(),
            ));
        }
        if bytes.is_empty() && version.0.trim_matches('"') != E_TAG_OF_NOTHING {
            self.confirm_emptiness(&path).await?;
        }
        Ok(Object { bytes, version, age })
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
        let mode = match condition {
            Condition::Absent => PutMode::Create,
            Condition::Unchanged(Version(e_tag)) => {
                PutMode::Update(UpdateVersion { e_tag: Some(e_tag), version: None })
            }
        };
        let (path, watch, mut options) =
            (self.path(key)?, UploadWatch::default(), PutOptions::from(mode));
        options.extensions.insert(watch.clone());
        match watch.follow(self.client.put_opts(&path, in_pieces(&body), options), progress).await {
            Ok(result) => version(result.e_tag),
            Err(error) => Err(match self.classify(error) {
                // S3 answers `If-Match` on a missing key with 404, and others with 412.
                RequestError::NotFound => RequestError::ConditionFailed,
                other => other,
            }),
        }
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, RequestError> {
        // S3 Express can neither start after a key nor list in order. Listing all of a lane costs
        // little, since its segments are deleted within seconds of being checkpointed.
        let found = self.client.list(Some(&self.path(prefix)?));
        let found: Vec<_> = found.try_collect().await.map_err(|error| self.classify(error))?;
        let mut listed: Vec<_> = found
            .iter()
            .filter_map(|object| {
                let key = object.location.as_ref().strip_prefix(&self.prefix)?;
                (Some(key) > after).then(|| Listed { key: key.to_owned(), size: object.size })
            })
            .collect();
        listed.sort_by(|left, right| left.key.cmp(&right.key));
        Ok(listed)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        let paths: Vec<_> = keys.iter().map(|key| self.path(key)).collect::<Result<_, _>>()?;
        let deleted = self.client.delete_stream(stream::iter(paths).map(Ok).boxed());
        deleted.map_ok(drop).try_collect().await.map_err(|error| self.classify(error))
    }
}
