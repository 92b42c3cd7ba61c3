//! The HTTP client under `object_store`. It keeps what that library would throw away: the status
//! and code of a rejection, and the store's own clock. It lets through only the store's answers.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use http::header::{CONNECTION, DATE, ETAG, LAST_MODIFIED};
use http::{HeaderMap, HeaderValue, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use tarn_store::Lease;
use tokio::time::timeout;

use crate::Service;
use crate::answer::{NoAnswer, Page, Question};
use crate::azure_answer as azure;
use crate::clock::Dates;
use crate::http_client::{PlainClient, Roots};
use crate::rejection::{NoToken, Rejection};

/// A server that has run out of descriptors fails every request until its clients hang up. So after
/// an internal error, this many requests do not keep their connection.
const SPARING_REQUESTS: u32 = 8;

/// The library holds a lock while it asks for a directory bucket's session keys, so every request waits
/// for that one, and no spare copy can help. On a slow route each miss doubles this.
const SESSION_DEADLINE: Duration = Duration::from_secs(1);
const SESSION_DOUBLINGS_MAX: u32 = 4;
/// What the library is shown in place of a page. It would refuse a whole page for one key that is no
/// path to it, and read `key/` as `key`.
const EMPTY_PAGE: &str = "<ListBucketResult></ListBucketResult>";
const EMPTY_AZURE_PAGE: &str = "<EnumerationResults><Blobs></Blobs></EnumerationResults>";
/// For one of Azure's tokens. Off a cloud, nothing answers at the instance metadata address.
const TOKEN_DEADLINE: Duration = Duration::from_secs(3);

/// How long before a response its object was written, by the store's clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Age(pub(crate) Duration);

#[derive(Debug, thiserror::Error)]
#[error("this mount's lease ran out before the request could leave")]
struct LeaseOver;

/// All the clients that are made with it and its clones share their connections.
#[derive(Clone, Debug)]
pub(crate) struct Connector {
    service: Service,
    roots: Roots,
    dates: Dates,
    made: Arc<OnceLock<HttpClient>>,
}

impl Connector {
    pub(crate) fn new(roots: Roots, dates: Dates) -> Self {
        Self { service: Service::S3, roots, dates, made: Arc::default() }
    }

    pub(crate) fn for_azure(roots: Roots, dates: Dates) -> Self {
        Self { service: Service::Azure, ..Self::new(roots, dates) }
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        // Azure's sources of tokens ask for clients with options of their own, which may allow plain HTTP.
        if let Some(made) = self.made.get().filter(|_| self.service == Service::S3) {
            return Ok(made.clone());
        }
        let client = PlainClient::new(options, self.roots.clone(), None)
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        let (sparing, missed_sessions) = Default::default();
        let (service, dates) = (self.service, self.dates.clone());
        let made = HttpClient::new(Transport { service, client, dates, sparing, missed_sessions });
        Ok(if service == Service::S3 { self.made.get_or_init(|| made).clone() } else { made })
    }
}

#[derive(Debug)]
struct Transport {
    service: Service,
    client: PlainClient,
    dates: Dates,
    /// How many more requests are to close their connection.
    sparing: AtomicU32,
    /// How many requests for session keys have timed out in a row.
    missed_sessions: AtomicU32,
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if self.service == Service::Azure {
            return match azure::Question::of(&request) {
                Some(question) => self.ask(request, |it| checked_for_azure(&question, it)).await,
                None => self.ask_for_token(request).await,
            };
        }
        let question = Question::of(&request);
        let asking = self.ask(request, |response| checked(&question, response));
        if !matches!(question, Question::Session) {
            return asking.await;
        }
        let missed = self.missed_sessions.load(Relaxed).min(SESSION_DOUBLINGS_MAX);
        let outcome = timeout(SESSION_DEADLINE * (1 << missed), asking).await;
        self.missed_sessions.store(if outcome.is_ok() { 0 } else { missed + 1 }, Relaxed);
        outcome.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
    }
}

impl Transport {
    async fn ask_for_token(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let source = request.uri().host().unwrap_or_default().to_owned();
        let ask = async {
            let (parts, body) = self.client.call(request).await?.into_parts();
            Ok::<_, HttpError>((parts, body.bytes().await?))
        };
        let (is_refusal, why) = match timeout(TOKEN_DEADLINE, ask).await {
            Ok(Ok((parts, body))) if parts.status.is_success() => {
                return Ok(HttpResponse::from_parts(parts, body.into()));
            }
            Ok(Ok((parts, body))) => {
                let said = String::from_iter(String::from_utf8_lossy(&body).chars().take(200));
                (
                    matches!(parts.status.as_u16(), 400 | 401 | 403),
                    format!("answered {}: {said:?}", parts.status),
                )
            }
            Ok(Err(_)) | Err(_) => (false, "did not answer".to_owned()),
        };
        Err(HttpError::new(
            HttpErrorKind::Unknown,
            NoToken { is_refusal, why: format!("{source} {why}") },
        ))
    }

    async fn ask<F: Future<Output = Result<HttpResponse, HttpError>>>(
        &self,
        mut request: HttpRequest,
        check: impl FnOnce(HttpResponse) -> F,
    ) -> Result<HttpResponse, HttpError> {
        if self.sparing.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok() {
            request.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        // The request has been signed by now.
        if request.extensions().get::<Arc<Lease>>().is_some_and(|lease| !lease.holds()) {
            return Err(HttpError::new(HttpErrorKind::Unknown, LeaseOver));
        }
        let sent = Instant::now();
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
        let mut response = check(response).await?;
        self.dates.note(sent, response.headers());
        if let Some(age) = age(response.headers()) {
            response.extensions_mut().insert(age);
        }
        unquote_e_tag_of_ceph(response.headers_mut());
        Ok(response)
    }
}

async fn checked(question: &Question, response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (response, body) = with_body(response, question.needs_body()).await?;
    let page = question.check(response.status(), response.headers(), &body);
    with_page(response, page, EMPTY_PAGE)
}

async fn checked_for_azure(
    question: &azure::Question,
    response: HttpResponse,
) -> Result<HttpResponse, HttpError> {
    let (response, body) = with_body(response, !matches!(question, azure::Question::Get)).await?;
    if let (azure::Question::Delete(_), Some((status, part))) =
        (question, azure::failure_in_batch(&body))
    {
        return Err(HttpError::new(HttpErrorKind::Unknown, Rejection::parse(status, part)));
    }
    let status = response.status();
    let page =
        question.check(status, response.headers(), &body).map_err(|why| NoAnswer { status, why });
    with_page(response, page, EMPTY_AZURE_PAGE)
}

/// Gives a copy of the reply's body, if that `is_needed`.
async fn with_body(
    response: HttpResponse,
    is_needed: bool,
) -> Result<(HttpResponse, Bytes), HttpError> {
    if !is_needed {
        return Ok((response, Bytes::new()));
    }
    let (parts, body) = response.into_parts();
    let body = body.bytes().await?;
    Ok((HttpResponse::from_parts(parts, body.clone().into()), body))
}

fn with_page(
    mut response: HttpResponse,
    page: Result<Option<Page>, NoAnswer>,
    stand_in: &'static str,
) -> Result<HttpResponse, HttpError> {
    if let Some(page) = page.map_err(|why| HttpError::new(HttpErrorKind::Unknown, why))? {
        response.extensions_mut().insert(page);
        *response.body_mut() = Bytes::from(stand_in).into();
    }
    Ok(response)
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
    use object_store::client::HttpRequestBody;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_request_for_session_keys_that_is_lost_is_given_up() {
        let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/?session", silent.local_addr().unwrap());
        let options = ClientOptions::new().with_allow_http(true);
        let client = Connector::new(Some(Vec::new()), Dates::default()).connect(&options).unwrap();
        let request = http::Request::get(url).body(HttpRequestBody::empty()).unwrap();
        let outcome = timeout(Duration::from_secs(60), client.execute(request)).await;
        assert_eq!(outcome.expect("it never ended").unwrap_err().kind(), HttpErrorKind::Timeout);
    }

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
