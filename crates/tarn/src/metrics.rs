//! A mount's counters, served to Prometheus.

use std::convert::Infallible;
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tarn_fs::Vitals;
use tarn_fuse::Timings;
use tarn_s3::VolumeUrl;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::failure::Failure;
use crate::observer::{Observer, Sample};
use crate::ports::bind_when_free;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Anybody may connect, and must not be able to use up the daemon's descriptors.
const SCRAPES_MAX: usize = 16;
const SCRAPE_DEADLINE: Duration = Duration::from_secs(5);

pub(crate) async fn listen(address: SocketAddr) -> Result<TcpListener, Failure> {
    let listener = bind_when_free(|| TcpListener::bind(address)).await.map_err(|error| {
        Failure::from(error).during(address).hint("Choose another --metrics-listen.")
    })?;
    tracing::info!("serving metrics at http://{}/metrics", listener.local_addr()?);
    Ok(listener)
}

pub(crate) async fn serve(listener: TcpListener, volume: VolumeUrl, observer: Observer) {
    let label = ("volume".into(), volume.to_string().escape_debug().to_string().into());
    let mut registry = Registry::with_prefix_and_labels("tarn", [label].into_iter());
    registry.register_collector(Box::new(Metrics(observer)));
    let (registry, mut scrapes) = (Arc::new(registry), JoinSet::new());
    loop {
        tokio::select! {
            Some(_) = scrapes.join_next() => {}
            accepted = listener.accept(), if scrapes.len() < SCRAPES_MAX => match accepted {
                Ok((client, _)) => _ = scrapes.spawn(answer(client, registry.clone())),
                Err(_) => sleep(SCRAPE_DEADLINE).await,
            },
        }
    }
}

async fn answer(client: TcpStream, registry: Arc<Registry>) {
    let service = service_fn(|request| {
        let (response, mut body) = (Response::builder(), String::new());
        let response = if request.uri().path() == "/metrics" {
            text::encode(&mut body, &registry).expect("a string takes any text");
            response.header(CONTENT_TYPE, OPEN_METRICS)
        } else {
            response.status(StatusCode::NOT_FOUND)
        };
        std::future::ready(Ok::<_, Infallible>(response.body(body).expect("a valid response")))
    });
    let serving =
        http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(client), service);
    let _ = timeout(SCRAPE_DEADLINE, serving).await;
}

struct Metrics(Observer);

impl fmt::Debug for Metrics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Metrics")
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let Sample { vitals, timings, .. } = self.0.sample();
        encode_timings(&mut encoder, &timings)?;
        let waiting = timings.iter().map(|timings| timings.waiting).sum();
        for (name, help, value) in [
            ("operations_waiting", "Requests of the kernel not yet answered", waiting),
            ("undurable_bytes", "Committed bytes not yet in the store", vitals.undurable_bytes),
            ("served", "Whether a steward is serving this mount", vitals.is_served.into()),
            ("steward", "Whether this mount is the steward", vitals.is_steward.into()),
            (
                "lapsed",
                "Whether this mount has lost its right to write",
                vitals.lapse.is_some().into(),
            ),
        ] {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(value as i64).encode(metric)?;
        }
        for (name, help, value) in counters(&vitals) {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            ConstCounter::new(value).encode(metric)?;
        }
        let (name, help) = ("store_dollars", "What the requests would cost on S3 Standard");
        let metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
        ConstCounter::new(vitals.store.dollars()).encode(metric)
    }
}

fn encode_timings(encoder: &mut DescriptorEncoder<'_>, all: &[Timings]) -> fmt::Result {
    let (name, help) = ("operation_seconds", "How long the kernel's requests took");
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
    for timings in all {
        let limit = |bucket| Timings::limit(bucket).map_or(f64::INFINITY, |it| it.as_secs_f64());
        let buckets: Vec<_> = (0..).map(limit).zip(timings.buckets).collect();
        let (sum, count) = (timings.total.as_secs_f64(), timings.count());
        family
            .encode_family(&[("operation", &*timings.operation)])?
            .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
    }
    Ok(())
}

fn counters(vitals: &Vitals) -> impl IntoIterator<Item = (&'static str, &'static str, u64)> {
    let Vitals { reads, store, .. } = vitals;
    [
        ("revivals", "Times that this mount came back from a lapse", vitals.revivals),
        ("lease_requests", "Requests for leases", vitals.lease_requests),
        ("lease_recalls", "Recalls of leases", vitals.lease_recalls),
        ("cache_hits", "Reads of a chunk or block that was in memory", reads.hits),
        ("cache_misses", "Reads of one that was not", reads.misses),
        ("disk_read_bytes", "Bytes found in the disk cache", reads.bytes_from_disk),
        ("peer_read_bytes", "Bytes fetched from other mounts", reads.bytes_from_peers),
        ("peer_served_bytes", "Bytes sent to other mounts", reads.bytes_served),
        ("damaged_reads", "Frames that failed their checksum", reads.refetches),
        ("store_gets", "GET requests", store.gets),
        ("store_puts", "PUT requests", store.puts),
        ("store_lists", "Listings", store.lists),
        ("store_deletes", "Bulk deletes", store.deletes),
        ("store_read_bytes", "Bytes received from the store", store.bytes_read),
        ("store_written_bytes", "Bytes sent to the store", store.bytes_written),
        ("store_throttled", "Requests that were told to slow down", store.throttled),
        ("store_failures", "Requests that ended with no verdict", store.failed),
        ("store_hedges", "Copies sent because a request was slow", store.hedges),
    ]
}
