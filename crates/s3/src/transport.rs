//! The HTTP client under `object_store`. It keeps what that library would throw away: the status
//! and code of a rejection, and the store's own clock. It lets through only the store's answers.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use http::header::{CONNECTION, DATE, ETAG, LAST_MODIFIED};
use http::{HeaderMap, HeaderValue, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};

use crate::answer::Question;
use crate::http_client::{PlainClient, Roots};
use crate::rejection::Rejection;

/// A server that has run out of descriptors fails every request until its clients hang up. So after
/// an internal error, this many requests do not keep their connection.
const SPARING_REQUESTS: u32 = 8;

/// How long before a response its object was written, by the store's clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Age(pub(crate) Duration);

#[derive(Debug)]
pub(crate) struct Connector(pub(crate) Roots);

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = PlainClient::new(options, self.0.clone(), None)
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(Transport { client, sparing: AtomicU32::new(0) }))
    }
}

#[derive(Debug)]
struct Transport {
    client: PlainClient,
    /// How many more requests are to close their connection.
    sparing: AtomicU32,
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if self.sparing.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok() {
            request.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        let question = Question::of(&request);
        let response = self.client.call(request).await?;
        if response.status() == StatusCode::INTERNAL_SERVER_ERROR {
            self.sparing.store(SPARING_REQUESTS, Relaxed);
        }
        if !response.status().is_success() {
            let status = response.status();
            let body = response.into_body().bytes().await?;
            let rejection = Rejection::parse(status, &String::from_utf8_lossy(&body));
            return Err(HttpError::new(HttpErrorKind::Unknown, rejection));
        }
        let mut response = checked(&question, response).await?;
        if let Some(age) = age(response.headers()) {
            response.extensions_mut().insert(age);
        }
        unquote_e_tag_of_ceph(response.headers_mut());
        Ok(response)
    }
}

async fn checked(question: &Question, response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (parts, body) = response.into_parts();
    let (read, body) = match question.needs_body() {
        true => body.bytes().await.map(|read| (read.clone(), read.into()))?,
        false => (Bytes::new(), body),
    };
    match question.check(parts.status, &parts.headers, &read) {
        Ok(()) => Ok(HttpResponse::from_parts(parts, body)),
        Err(why) => Err(HttpError::new(HttpErrorKind::Unknown, why)),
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
