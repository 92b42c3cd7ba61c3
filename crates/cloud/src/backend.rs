//! The four requests that Tarn makes, in the terms of S3 and of Azure Blob Storage.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::StatusCode;
use object_store::aws::AmazonS3Builder;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    GetOptions, GetResult, ObjectStore, PutMode, PutOptions, UpdateVersion, collect_bytes,
};
use parking_lot::Mutex;
use tarn_format::{Cipher, FastLog};
use tarn_store::{
    Backend, Clock, Condition, Lease, Listed, Listing, Object, Page, Progress, RequestError,
    Version,
};

use crate::clock::Dates;
use crate::credentials::Credentials;
use crate::rejection::{Rejection, classify};
use crate::route::zone_of;
use crate::transport::Age;
use crate::upload::{UploadWatch, in_pieces};
use crate::{ConfigError, Service, StoreConfig, VolumeUrl, answer, config};

/// The MD5 digest of no bytes.
const E_TAG_OF_NOTHING: &str = "d41d8cd98f00b204e9800998ecf8427e";

/// Azurite gives a malformed reply if it is asked for just the first byte of an empty blob.
const FIRST_BYTES: Range<u64> = 0..2;

const ONE_CIPHER: &str = "a directory bucket takes only AES256 or its own KMS key, which \
     TARN_LOG_SERVER_SIDE_ENCRYPTION and TARN_LOG_SSE_KMS_KEY_ID choose for a fast log";

trait Client: ObjectStore + PaginatedListStore {}
impl<T: ObjectStore + PaginatedListStore> Client for T {}
type ClientRef = Arc<dyn Client>;

/// One volume's objects in an S3-compatible store, or in Azure.
#[derive(Clone)]
pub struct CloudBackend {
    service: Service,
    client: ClientRef,
    /// Azure has none, since no write there asks for a cipher.
    builder: Option<Arc<AmazonS3Builder>>,
    /// The client for writes, if the volume's cipher has been given.
    writer: Arc<Mutex<Option<(Cipher, ClientRef)>>>,
    /// Whether a listing can start after a key. A directory bucket's cannot.
    has_order: Arc<AtomicBool>,
    /// Whether the endpoint is known to lead to the bucket, by its name or by a listing.
    is_bucket_known: Arc<AtomicBool>,
    dates: Dates,
    lease: OnceLock<Arc<Lease>>,
    /// None if the keys are in the environment.
    credentials: Option<Arc<Credentials>>,
    config: Arc<StoreConfig>,
    endpoint: String,
    bucket: String,
    /// Ends in a slash, which is what keeps `ws-1` out of `ws-10`.
    prefix: String,
}

impl CloudBackend {
    /// Reaches `url` as the environment says. No request is made yet.
    pub fn from_env(url: &VolumeUrl) -> Result<Self, ConfigError> {
        Self::new(url, &StoreConfig::from_env())
    }

    /// Reaches `url` as `config` says. No request is made yet.
    pub fn new(url: &VolumeUrl, config: &StoreConfig) -> Result<Self, ConfigError> {
        Ok(Self {
            prefix: format!("{}/", url.volume()),
            ..Self::of_bucket(url.service(), url.bucket(), config)?
        })
    }

    /// Reaches all of `bucket`, to look for volumes there.
    pub fn of_bucket(
        service: Service,
        bucket: &str,
        config: &StoreConfig,
    ) -> Result<Self, ConfigError> {
        match service {
            Service::S3 => Self::in_s3(bucket, config),
            Service::Azure => Self::in_azure(bucket, config),
        }
    }

    fn in_azure(container: &str, config: &StoreConfig) -> Result<Self, ConfigError> {
        let dates = Dates::default();
        let settings = config.azure();
        let credentials = settings.credentials().map(Arc::new);
        let (client, endpoint) = settings
            .client(container, dates.clone(), &config.replacements.azure, credentials.clone())
            .map_err(ConfigError::Azure)?;
        Ok(Self {
            service: Service::Azure,
            client: Arc::new(client),
            builder: None,
            writer: Arc::default(),
            // Only its latest versions can, and it has no delete markers to pass over.
            has_order: Arc::new(AtomicBool::new(false)),
            is_bucket_known: Arc::new(AtomicBool::new(true)),
            dates,
            lease: OnceLock::new(),
            credentials,
            endpoint,
            config: Arc::new(config.clone()),
            bucket: container.to_owned(),
            prefix: String::new(),
        })
    }

    fn in_s3(bucket: &str, config: &StoreConfig) -> Result<Self, ConfigError> {
        let config = config.with_files_read()?;
        let credentials = config.credentials().map(Arc::new);
        let (dates, route) = (Dates::default(), config.route(bucket));
        let builder = config.builder(bucket, credentials.clone(), dates.clone())?;
        // Reads need a customer's key too. Any other is for `encrypt_with` to give, since the settings
        // may be meant for another volume.
        let cipher = config.cipher()?.filter(|cipher| cipher.method == config::BY_CUSTOMER);
        Ok(Self {
            service: Service::S3,
            client: Arc::new(config::client(&builder, cipher.as_deref())?),
            builder: Some(Arc::new(builder)),
            writer: Arc::default(),
            has_order: Arc::new(AtomicBool::new(zone_of(bucket).is_none())),
            is_bucket_known: Arc::new(AtomicBool::new(!route.may_name_another(bucket))),
            dates,
            lease: OnceLock::new(),
            credentials,
            endpoint: route.endpoint,
            config: Arc::new(config),
            bucket: bucket.to_owned(),
            prefix: String::new(),
        })
    }

    /// Reaches another volume at the same endpoint. One in the same bucket shares the connections.
    pub fn relative(&self, url: &VolumeUrl) -> Result<Self, ConfigError> {
        if url.service() != self.service {
            return Err(ConfigError::OtherService(url.to_string()));
        }
        match url.bucket() == self.bucket {
            true => Ok(Self {
                prefix: format!("{}/", url.volume()),
                writer: Arc::default(),
                lease: OnceLock::new(),
                ..self.clone()
            }),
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

    /// Asks the store which bucket the endpoint leads to, if the name leaves that open.
    async fn require_bucket(&self) -> Result<(), RequestError> {
        if self.is_bucket_known.load(Ordering::Relaxed) {
            return Ok(());
        }
        let options = PaginatedListOptions { max_keys: Some(1), ..PaginatedListOptions::default() };
        let found =
            self.signed(|| self.client.list_paginated(Some(&self.prefix), options.clone())).await;
        let page = found.map_err(|error| self.classify(error))?.result.extensions.remove();
        if page.and_then(|page: answer::Page| page.name).as_ref() != Some(&self.bucket) {
            let error = ConfigError::OtherBucket(self.endpoint.clone(), self.bucket.clone());
            return Err(RequestError::Refused(error.to_string()));
        }
        self.is_bucket_known.store(true, Ordering::Relaxed);
        Ok(())
    }

    fn classify(&self, error: object_store::Error) -> RequestError {
        match (Rejection::behind(&error), &self.credentials) {
            (Some(rejection), Some(renewable)) if rejection.blames_keys() => renewable.doubt(),
            (Some(rejection), None) if rejection.blames_expiry() => {
                let why = "the keys have expired, and those given as variables cannot be renewed, except by `tarn credentials`";
                return RequestError::Refused(format!("{why} ({rejection})"));
            }
            _ => {}
        }
        classify(&error, &self.bucket)
    }

    /// Sends a request, and once more if the store has disowned keys that have since been replaced.
    /// A request that was refused has changed nothing, so that hides no write.
    async fn signed<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        send: impl Fn() -> F,
    ) -> object_store::Result<T> {
        let keys = self.credentials.as_ref().and_then(|it| it.current());
        let replacements = self.config.replacements.count();
        let outcome = send().await;
        let are_keys_blamed =
            outcome.as_ref().err().and_then(Rejection::behind).is_some_and(Rejection::blames_keys);
        let are_replaced = async || match &self.credentials {
            Some(credentials) => credentials.have_outlived(keys).await,
            None => self.config.replacements.count() != replacements,
        };
        if are_keys_blamed && are_replaced().await { send().await } else { outcome }
    }

    async fn get_range(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
    ) -> object_store::Result<GetResult> {
        self.signed(|| self.client.get_opts(path, GetOptions::new().with_range(range.clone())))
            .await
    }

    /// Starting after a key spares a versioned bucket the delete markers of all a lane's old segments.
    async fn page(
        &self,
        prefix: &str,
        listing: &Listing<'_>,
    ) -> object_store::Result<Option<answer::Page>> {
        let after = listing.after.filter(|_| self.has_order.load(Ordering::Relaxed));
        let options = PaginatedListOptions {
            offset: after.map(|after| format!("{}{after}", self.prefix)),
            delimiter: listing.is_shallow.then(|| "/".into()),
            page_token: listing.token.clone(),
            ..PaginatedListOptions::default()
        };
        let found = self.signed(|| self.client.list_paginated(Some(prefix), options.clone())).await;
        Ok(found?.result.extensions.remove())
    }

    /// The key in this volume, unless it is one by which no request of ours could name an object.
    fn own_key<'a>(&self, listed: &'a str) -> Option<&'a str> {
        let is_path = Path::parse(listed).is_ok_and(|path| path.as_ref() == listed);
        listed.strip_prefix(&self.prefix).filter(|_| is_path)
    }

    /// S3 has no empty ranges, so this reads two bytes at most, and keeps only the description.
    async fn get_nothing(&self, path: &Path) -> Result<Object, RequestError> {
        let mut result = self.get_range(path, Some(FIRST_BYTES)).await;
        if result.as_ref().is_err_and(is_past_the_end) {
            result = self.get_range(path, None).await;
        }
        let (version, age) = describe(&result.map_err(|error| self.classify(error))?)?;
        Ok(Object { bytes: Bytes::new(), version, age })
    }

    /// An empty object is a seal, and has no checksum to tell it from a reply that has lost its
    /// body. But only an empty object has no first byte.
    async fn confirm_emptiness(&self, path: &Path) -> Result<(), RequestError> {
        match self.get_range(path, Some(FIRST_BYTES)).await {
            Err(error) if is_past_the_end(&error) => Ok(()),
            Err(error) => Err(self.classify(error)),
            Ok(_) => Err(RequestError::Unknown("the reply lacks the object's bytes".into())),
        }
    }
}

fn has_status(error: &object_store::Error, status: StatusCode) -> bool {
    Rejection::behind(error).is_some_and(|it| it.status == status)
}

fn is_past_the_end(error: &object_store::Error) -> bool {
    has_status(error, StatusCode::RANGE_NOT_SATISFIABLE)
}

fn version(e_tag: Option<String>) -> Result<Version, RequestError> {
    e_tag.map(Version).ok_or_else(|| RequestError::Unknown("the reply has no ETag".to_owned()))
}

fn describe(result: &GetResult) -> Result<(Version, Option<Duration>), RequestError> {
    Ok((version(result.meta.e_tag.clone())?, result.extensions.get().map(|&Age(age)| age)))
}

#[async_trait]
impl Backend for CloudBackend {
    fn endpoint(&self) -> Option<&str> {
        Some(&self.endpoint)
    }

    fn place(&self) -> Option<String> {
        Some(format!("{}/{}", self.endpoint.trim_end_matches('/'), self.bucket))
    }

    fn clock(&self) -> Option<Clock> {
        self.dates.clock()
    }

    fn heed(&self, lease: &Arc<Lease>) {
        self.lease.get_or_init(|| lease.clone());
    }

    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress<'_>,
    ) -> Result<Object, RequestError> {
        self.require_bucket().await?;
        let path = self.path(key)?;
        if range.as_ref().is_some_and(Range::is_empty) {
            return self.get_nothing(&path).await;
        }
        // Servers parse offsets as signed numbers.
        let range = range.map(|range| range.start..range.end.min(i64::MAX as u64));
        let result = self.get_range(&path, range).await;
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
        // All that matters about a log's anchor is that it exists.
        let may_be_seal = bytes.is_empty() && key != FastLog::ANCHOR;
        if may_be_seal && version.0.trim_matches('"') != E_TAG_OF_NOTHING {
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
        self.require_bucket().await?;
        let mode = match condition {
            Condition::Absent => PutMode::Create,
            Condition::Unchanged(Version(e_tag)) => {
                PutMode::Update(UpdateVersion { e_tag: Some(e_tag), version: None })
            }
        };
        let (path, watch, mut options) =
            (self.path(key)?, UploadWatch::default(), PutOptions::from(mode));
        options.extensions.insert(watch.clone());
        if let Some(lease) = self.lease.get().filter(|_| Lease::covers(key, &body)) {
            options.extensions.insert(lease.clone());
        }
        let writer = self.writer.lock().as_ref().map_or(&self.client, |(_, it)| it).clone();
        let put = self.signed(|| writer.put_opts(&path, in_pieces(&body), options.clone()));
        match watch.follow(put, progress).await {
            Ok(result) => version(result.e_tag),
            Err(error) => Err(match self.classify(error) {
                // S3 answers `If-Match` on a missing key with 404, and others with 412.
                RequestError::NotFound => RequestError::ConditionFailed,
                RequestError::Refused(why)
                    if zone_of(&self.bucket).is_some() && self.writer.lock().is_some() =>
                {
                    RequestError::Refused(format!("{why}; {ONE_CIPHER}"))
                }
                other => other,
            }),
        }
    }

    fn encrypt_with(&self, cipher: &Cipher) -> Result<(), RequestError> {
        // Azure encrypts by the account's or the container's own settings. It may hold the log of a volume in S3.
        let Some(builder) = &self.builder else { return Ok(()) };
        let mut writer = self.writer.lock();
        if writer.as_ref().is_none_or(|(current, _)| current != cipher) {
            let refused = |why: String| {
                RequestError::Refused(format!("the volume is encrypted with {cipher}: {why}"))
            };
            let client =
                config::client(builder, Some(cipher)).map_err(|it| refused(it.to_string()))?;
            *writer = Some((cipher.clone(), Arc::new(client)));
        }
        Ok(())
    }

    async fn list_page(&self, listing: Listing<'_>) -> Result<Page, RequestError> {
        self.require_bucket().await?;
        let prefix = format!("{}/", self.path(listing.prefix)?);
        // The root of a bucket has no slash.
        let prefix = prefix.trim_start_matches('/');
        let mut page = self.page(prefix, &listing).await;
        // Not every store that lacks an order has a name that says so.
        if listing.after.is_some()
            && page.as_ref().is_err_and(|it| has_status(it, StatusCode::NOT_IMPLEMENTED))
        {
            self.has_order.store(false, Ordering::Relaxed);
            page = self.page(prefix, &listing).await;
        }
        let unknown = |why: &str| RequestError::Unknown(why.to_owned());
        let page =
            page.map_err(|error| self.classify(error))?.ok_or_else(|| unknown("it is no page"))?;
        let next = page.next_continuation_token.filter(|_| page.is_truncated);
        if next.is_some() && next == listing.token {
            return Err(unknown("a page of the listing leads to itself"));
        }
        let listed = page.contents.iter().filter_map(|line| {
            let key = self.own_key(&line.key).filter(|key| Some(*key) > listing.after)?;
            Some(Listed { key: key.to_owned(), size: line.size })
        });
        let directories = page.common_prefixes.iter().filter_map(|directory| {
            let key = self.own_key(directory.prefix.strip_suffix('/')?)?;
            Some(Listed { key: format!("{key}/"), size: 0 })
        });
        Ok(Page { listed: listed.chain(directories).collect(), next })
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.require_bucket().await?;
        let paths: Vec<_> = keys.iter().map(|key| self.path(key)).collect::<Result<_, _>>()?;
        let delete = || async {
            let deleted = self.client.delete_stream(stream::iter(paths.clone()).map(Ok).boxed());
            // Azure names each blob that was missing.
            let failure = |deleted| match deleted {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(None),
                Err(error) if Rejection::behind(&error).is_some() => Err(error),
                Err(error) => Ok(Some(error)),
            };
            deleted.map(failure).try_collect::<Vec<_>>().await
        };
        let failures = self.signed(delete).await.map_err(|error| self.classify(error))?;
        let (is_by_key, mut throttled) = (failures.len() == keys.len(), Vec::new());
        for (position, failure) in failures.into_iter().enumerate() {
            match failure.map(|error| self.classify(error)) {
                Some(RequestError::Throttled) if is_by_key => throttled.push(position),
                Some(error) => return Err(error),
                None => {}
            }
        }
        if throttled.is_empty() { Ok(()) } else { Err(RequestError::PartlyThrottled(throttled)) }
    }
}

// What becomes of each field under an heir. All are named, so that a new one cannot be forgotten.
const _: fn(CloudBackend) = |it| {
    let CloudBackend {
        // They are made afresh, from the same URL and environment, with the latest keys, and from the profile as it is by then.
        service: _,
        client: _,
        builder: _,
        credentials: _,
        config: _,
        endpoint: _,
        bucket: _,
        prefix: _,
        // They are found out again.
        writer: _,
        has_order: _,
        is_bucket_known: _,
        dates: _,
        // The heir's store gives it.
        lease: _,
    } = it;
};
