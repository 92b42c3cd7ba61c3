//! The HTTP client under `object_store`. It keeps what that library would throw away: the status
//! and code of a rejection, and the store's own clock.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use http::header::{CONNECTION, DATE, ETAG, LAST_MODIFIED};
use http::{HeaderMap, HeaderValue, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    DnsFuture, DnsResolver, HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest,
    HttpResponse, HttpService, ReqwestConnector,
};

use crate::rejection::Rejection;

/// A server that has run out of descriptors fails every request until its clients hang up. So after
/// an internal error, this many requests do not keep their connection.
const SPARING_REQUESTS: u32 = 8;

/// How long before a response its object was written, by the store's clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Age(pub(crate) Duration);

#[derive(Debug)]
pub(crate) struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = plain_client(options.clone())?;
        Ok(HttpClient::new(Transport { client, sparing: AtomicU32::new(0) }))
    }
}

/// A client that passes on every response as it is.
pub(crate) fn plain_client(options: ClientOptions) -> object_store::Result<HttpClient> {
    ReqwestConnector::default().connect(&options.with_dns_resolver(Arc::new(Resolver)))
}

/// The library's own would panic on a machine that has run out of threads.
#[derive(Debug)]
struct Resolver;

impl DnsResolver for Resolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let address = format!("{host}:0");
        Box::pin(async move {
            let mut found = tarn_host::blocking::resolve(&address).await?;
            // This spreads the connections over the store's servers.
            fastrand::shuffle(&mut found);
            Ok(found.iter().map(SocketAddr::ip).collect())
        })
    }
}

#[derive(Debug)]
struct Transport {
    client: HttpClient,
    /// How many more requests are to close their connection.
    sparing: AtomicU32,
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if self.sparing.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok() {
            request.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        let mut response = self.client.execute(request).await?;
        if response.status() == StatusCode::INTERNAL_SERVER_ERROR {
            self.sparing.store(SPARING_REQUESTS, Relaxed);
        }
        if !response.status().is_success() {
            let status = response.status();
            let body = response.into_body().bytes().await?;
            let rejection = Rejection::parse(status, &String::from_utf8_lossy(&body));
            return Err(HttpError::new(HttpErrorKind::Unknown, rejection));
        }
        if let Some(age) = age(response.headers()) {
            response.extensions_mut().insert(age);
        }
        unquote_e_tag_of_ceph(response.headers_mut());
        Ok(response)
    }
}

/// Ceph's gateway gives an ETag in quotes, but some of its versions match it only without them in
/// the `If-Match` of a PUT. It is known by its request ids: `tx`, a counter, a time and a zone.
fn unquote_e_tag_of_ceph(headers: &mut HeaderMap) {
    let text = |name| headers.get(name).and_then(|value: &HeaderValue| value.to_str().ok());
    let is_ceph = text("x-amz-request-id")
        .is_some_and(|id| id.starts_with("tx") && id.split('-').count() > 2);
    let bare = text(ETAG.as_str()).and_then(|e_tag| e_tag.trim_matches('"').parse().ok());
    if let Some(bare) = bare.filter(|_| is_ceph) {
        headers.insert(ETAG, bare);
    }
}

fn age(headers: &HeaderMap) -> Option<Age> {
    let time = |name| httpdate::parse_http_date(headers.get(name)?.to_str().ok()?).ok();
    Some(Age(time(DATE)?.duration_since(time(LAST_MODIFIED)?).unwrap_or_default()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_e_tags_of_ceph_lose_their_quotes() {
        for (request_id, expected) in [
            ("tx000003c7d5a1e0b64f2a9-006b3c38f1-1018-default", "abc"),
            ("tx2a4e1c0b9d8f47a6b3c51-006b3c38f1", "\"abc\""),
            ("4442587FB7D0A2F9", "\"abc\""),
        ] {
            let mut headers = HeaderMap::new();
            headers.insert("x-amz-request-id", HeaderValue::from_static(request_id));
            headers.insert(ETAG, HeaderValue::from_static("\"abc\""));
            unquote_e_tag_of_ceph(&mut headers);
            assert_eq!(headers[ETAG], expected);
        }
    }
}
