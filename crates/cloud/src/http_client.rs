//! Sending one HTTP request to the address that it names, and to no other.
//!
//! The client that `object_store` builds follows redirects, which cannot be turned off. It would
//! turn a PUT into a GET of some gateway's page, and pass that page on as the store's answer.

use std::error::Error;
use std::net::SocketAddr;
use std::time::Duration;

use async_trait::async_trait;
use http_body_util::BodyExt;
use object_store::client::{
    HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{Certificate, NoProxy, Proxy, redirect};

use crate::upload::UploadWatch;

/// Below the 20 seconds after which S3 closes an idle connection, so that we never race it.
const IDLE_CONNECTION_LIFETIME: Duration = Duration::from_secs(18);
const IDLE_CONNECTIONS_MAX: usize = 256;

/// The certificates to trust alone, as AWS's own clients do, or `None` for the system's.
pub(crate) type Roots = Option<Vec<Certificate>>;

/// A client that passes on every response as it is.
#[derive(Debug)]
pub(crate) struct PlainClient(reqwest::Client);

impl PlainClient {
    /// Of `options`, it heeds those that say how the server is reached. A swamped store is slow to
    /// accept and to answer, so without a `connect_deadline` only the caller gives up.
    pub(crate) fn new(
        options: &ClientOptions,
        roots: Roots,
        connect_deadline: Option<Duration>,
    ) -> reqwest::Result<Self> {
        let option = |key| options.get_config_value(&key);
        let is_on = |key| option(key).is_some_and(|value| is_yes(&value));
        // `AWS_ALLOW_INVALID_CERTIFICATES` gains a store whose certificate cannot be checked, which
        // is nothing to measure. It is off because anybody could then pose as the store. Turn it on
        // only for a trial, and otherwise set `AWS_CA_BUNDLE`. No journal entry covers it.
        let mut builder = reqwest::Client::builder()
            .redirect(redirect::Policy::none())
            .user_agent(concat!("tarn/", env!("CARGO_PKG_VERSION")))
            .dns_resolver(Resolver)
            .http1_only()
            .https_only(!is_on(ClientConfigKey::AllowHttp))
            .danger_accept_invalid_certs(is_on(ClientConfigKey::AllowInvalidCertificates))
            .pool_idle_timeout(IDLE_CONNECTION_LIFETIME)
            .pool_max_idle_per_host(IDLE_CONNECTIONS_MAX);
        if let Some(deadline) = connect_deadline {
            builder = builder.connect_timeout(deadline);
        }
        if let Some(roots) = roots {
            builder = builder.tls_certs_only(roots);
        }
        if let Some(url) = option(ClientConfigKey::ProxyUrl) {
            let excluded = option(ClientConfigKey::ProxyExcludes).unwrap_or_default();
            builder = builder.proxy(Proxy::all(url)?.no_proxy(NoProxy::from_string(&excluded)));
        }
        if let Some(pem) = option(ClientConfigKey::ProxyCaCertificate) {
            builder = builder.tls_certs_merge([Certificate::from_pem(pem.as_bytes())?]);
        }
        builder.build().map(Self)
    }
}

#[async_trait]
impl HttpService for PlainClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let request = match request.extensions().get::<UploadWatch>().cloned() {
            Some(watch) => request
                .map(|body| reqwest::Body::wrap(body.inspect_frame(move |_| watch.note_piece()))),
            None => request.map(reqwest::Body::wrap),
        };
        let response = self.0.execute(request.try_into().map_err(failure)?).await;
        let response = http::Response::from(response.map_err(failure)?);
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(failure))))
    }
}

/// Whether a setting's value turns it on.
pub(crate) fn is_yes(value: &str) -> bool {
    ["true", "1", "yes", "y", "on"].iter().any(|yes| value.eq_ignore_ascii_case(yes))
}

fn failure(error: reqwest::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, error.without_url())
}

/// The library's own would panic on a machine that has run out of threads.
struct Resolver;

impl Resolve for Resolver {
    fn resolve(&self, host: Name) -> Resolving {
        let address = format!("{}:0", host.as_str());
        Box::pin(async move {
            let mut found: Vec<SocketAddr> = tarn_host::blocking::resolve(&address).await?;
            // This spreads the connections over the store's servers.
            fastrand::shuffle(&mut found);
            Ok::<Addrs, Box<dyn Error + Send + Sync>>(Box::new(found.into_iter()))
        })
    }
}
