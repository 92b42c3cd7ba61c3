//! What stands between a client and the objects: distance, rate limits and bad luck.

mod control;

use std::sync::Arc;

use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use http::header::{CONTENT_LENGTH, CONTENT_TYPE, RANGE};
use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use parking_lot::Mutex;
use s3s::Body;
use s3s::service::S3Service;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::ledger::{Counters, Ledger};
use crate::luck::Luck;
use crate::settings::happens;
use crate::summary::{Summary, Verb};
use crate::timer::wait_until;
use crate::{Profile, Settings};

/// Bodies are held in memory, so that a write can outlive its connection.
const BODY_BYTES_MAX: usize = 1 << 30;

/// How a request is to be carried out. It travels in the request's extensions.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Plan {
    /// When it takes effect. Until then, the disk can get ready at no cost to the client.
    effect_at: Instant,
    /// When its reply is due.
    pub(crate) reply_at: Instant,
    pub(crate) profile: Profile,
    ignore_conditions: bool,
}

impl Plan {
    pub(crate) fn of<T>(request: &s3s::S3Request<T>) -> Self {
        *request.extensions.get().expect("every request comes through the gate")
    }

    /// Waits for the moment at which the request takes effect.
    pub(crate) async fn arrive(self) -> s3s::S3Result<()> {
        wait_until(self.effect_at).await.map_err(s3s::S3Error::internal_error)
    }

    pub(crate) fn heeds_conditions(self) -> bool {
        !self.ignore_conditions
    }
}

pub(crate) struct Gate {
    pub(crate) service: S3Service,
    pub(crate) prefix_depth: usize,
    pub(crate) initial_settings: Settings,
    pub(crate) settings: watch::Sender<Settings>,
    pub(crate) ledger: Mutex<Ledger>,
    pub(crate) luck: Mutex<Luck>,
}

impl Gate {
    /// Answers one request. An error closes the connection with no reply.
    pub(crate) async fn handle(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Body>> {
        let arrived_at = Instant::now();
        let (parts, body) = request.into_parts();
        let body = Limited::new(body, BODY_BYTES_MAX).collect().await;
        let body = body.map_err(|error| anyhow!(error))?.to_bytes();
        if let Some(path) = parts.uri.path().strip_prefix("/_tarn/") {
            return Ok(control::answer(&self, &parts.method, path, &body));
        }
        let summary = Summary::of(&parts, &body, self.prefix_depth);
        tracing::debug!(method = %parts.method, uri = %parts.uri, range = ?parts.headers.get(RANGE));
        let request = Request::from_parts(parts, body);
        if summary.verb.is_write() {
            // A write that has arrived goes ahead even if its sender dies.
            tokio::spawn(async move { self.pass(request, &summary, arrived_at).await }).await?
        } else {
            self.pass(request, &summary, arrived_at).await
        }
    }

    async fn pass(
        &self,
        request: Request<Bytes>,
        summary: &Summary,
        arrived_at: Instant,
    ) -> Result<Response<Body>> {
        let settings = *self.settings.borrow();
        let bytes_in = if summary.verb == Verb::Put { request.body().len() as u64 } else { 0 };
        self.count(summary, |counters| {
            *counters.requests(summary.verb) += 1;
            counters.bytes_in += bytes_in;
        });
        if settings.down || settings.silent {
            self.count(summary, |counters| counters.faults += 1);
            self.settings.subscribe().wait_for(|settings| !settings.silent).await?;
            bail!("the store is down");
        }

        let mut luck = self.luck.lock().draw(arrived_at, settings.correlation);
        let latency = settings.latency(summary.verb, &mut luck);
        let received_at = arrived_at + settings.transfer_time(bytes_in);
        if let Some(rejection) = self.reject(summary, &settings) {
            wait_until(received_at + latency).await?;
            return Ok(rejection);
        }
        let (effect_at, reply_at) = (received_at + latency / 2, received_at + latency);
        let mut request = request.map(Body::from);
        let Settings { profile, ignore_conditions, .. } = settings;
        request.extensions_mut().insert(Plan { effect_at, reply_at, profile, ignore_conditions });

        if self.strikes(summary, summary.verb.is_write(), settings.late_write_rate) {
            wait_until(effect_at).await?;
            let service = self.service.clone();
            tokio::spawn(async move {
                sleep(settings.late_write_ms.sample(&mut fastrand::Rng::new())).await;
                service.call(request).await
            });
            bail!("the write is late");
        }
        let response = self.service.call(request).await;
        let mut response = response.map_err(|error| anyhow!("{error:?}"))?;
        // A purge waits for signatures to expire, and S3 has no way to say when they do.
        response
            .headers_mut()
            .insert("x-tarn-signature-seconds", settings.signature_seconds.into());
        let bytes_out = object_bytes(summary, &response);
        if wait_until(reply_at + settings.transfer_time(bytes_out)).await.is_err() {
            // The timer takes a descriptor. To hang up would say that the store is down.
            return Ok(error_reply(StatusCode::INTERNAL_SERVER_ERROR, "InternalError"));
        }
        if self.strikes(summary, summary.verb.is_write(), settings.lost_reply_rate) {
            bail!("the reply is lost");
        }
        self.count(summary, |counters| counters.bytes_out += bytes_out);
        Ok(response)
    }

    /// The reply to a request that is not to be carried out.
    fn reject(&self, summary: &Summary, settings: &Settings) -> Option<Response<Body>> {
        if happens(settings.throttle_rate) || !self.ledger.lock().admit(summary, settings) {
            self.count(summary, |counters| counters.throttled += 1);
            Some(error_reply(StatusCode::SERVICE_UNAVAILABLE, "SlowDown"))
        } else if (summary.verb.is_write() && summary.is_from_reader)
            || self.strikes(summary, summary.verb.is_write(), settings.refuse_writes.into())
        {
            Some(error_reply(StatusCode::FORBIDDEN, "AccessDenied"))
        } else if self.strikes(summary, true, settings.error_rate) {
            Some(error_reply(StatusCode::INTERNAL_SERVER_ERROR, "InternalError"))
        } else if self.strikes(summary, summary.is_conditional, settings.conflict_rate) {
            Some(error_reply(StatusCode::CONFLICT, "ConditionalRequestConflict"))
        } else {
            None
        }
    }

    /// Decides whether a fault strikes this request, and counts it if so.
    fn strikes(&self, summary: &Summary, is_exposed: bool, rate: f64) -> bool {
        let strikes = is_exposed && happens(rate);
        if strikes {
            self.count(summary, |counters| counters.faults += 1);
        }
        strikes
    }

    fn count(&self, summary: &Summary, change: impl Fn(&mut Counters)) {
        self.ledger.lock().count(summary, change);
    }
}

fn object_bytes(summary: &Summary, response: &Response<Body>) -> u64 {
    let length = || response.headers().get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok();
    let is_object = summary.verb == Verb::Get && response.status().is_success();
    length().filter(|_| is_object).unwrap_or(0)
}

fn error_reply(status: StatusCode, code: &str) -> Response<Body> {
    let body = format!("<Error><Code>{code}</Code></Error>");
    reply(status, "application/xml", body)
}

fn reply(status: StatusCode, content_type: &str, body: String) -> Response<Body> {
    let response = Response::builder().status(status).header(CONTENT_TYPE, content_type);
    response.body(body.into()).expect("the status and header are valid")
}
