//! The counters of one mount, or of all an agent's, served to Prometheus.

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
use tarn_cloud::VolumeUrl;
use tarn_fs::Vitals;
use tarn_fuse::Timings;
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

type Labels = Vec<(&'static str, String)>;
/// A metric's name, its help, and its value.
type Figure<V> = (&'static str, &'static str, V);

/// One mount's figures.
pub(crate) struct Reading {
    pub(crate) labels: Labels,
    /// None if its daemon does not answer.
    pub(crate) sample: Option<Arc<Sample>>,
}

pub(crate) async fn serve(listener: TcpListener, volume: VolumeUrl, observer: Observer) {
    let read = move || vec![Reading { labels: Vec::new(), sample: Some(observer.sample().into()) }];
    serve_all(listener, vec![("volume", volume.to_string())], read).await;
}

pub(crate) async fn serve_all(
    listener: TcpListener,
    common: Labels,
    read: impl Fn() -> Vec<Reading> + Send + Sync + 'static,
) {
    let common = common.into_iter().map(|(name, value)| (name.into(), value.into()));
    let mut registry = Registry::with_prefix_and_labels("tarn", common);
    registry.register_collector(Box::new(Metrics(Box::new(read))));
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

struct Metrics(Box<dyn Fn() -> Vec<Reading> + Send + Sync>);

impl fmt::Debug for Metrics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Metrics")
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let readings = self.0();
        let up = |it: &Reading| {
            [("up", "Whether the mount's daemon answers", it.sample.is_some().into())]
        };
        let gauge = |value: u64| ConstGauge::new(value as i64);
        encode_table(&mut encoder, readings.iter().map(|it| (&it.labels, up(it))), gauge)?;
        let samples = || readings.iter().filter_map(|it| Some((&it.labels, it.sample.as_deref()?)));
        encode_timings(&mut encoder, samples())?;
        encode_table(&mut encoder, samples().map(|(labels, it)| (labels, gauges(it))), gauge)?;
        let counted = samples().map(|(labels, it)| (labels, counters(&it.vitals)));
        encode_table(&mut encoder, counted, ConstCounter::new)?;
        let (name, help) = ("store_dollars", "What the requests would cost on S3 Standard");
        let costs =
            samples().map(|(labels, it)| (labels, [(name, help, it.vitals.store.dollars())]));
        encode_table(&mut encoder, costs, ConstCounter::new)
    }
}

/// Each mount has the same figures in the same order. The format wants them grouped by figure.
fn encode_table<'a, V: Copy, M: EncodeMetric>(
    encoder: &mut DescriptorEncoder<'_>,
    mounts: impl Iterator<Item = (&'a Labels, impl IntoIterator<Item = Figure<V>>)>,
    metric: impl Fn(V) -> M,
) -> fmt::Result {
    let rows = Vec::from_iter(mounts.map(|(labels, figures)| (labels, Vec::from_iter(figures))));
    let Some((_, first)) = rows.first() else { return Ok(()) };
    for (column, (name, help, value)) in first.iter().enumerate() {
        let mut family =
            encoder.encode_descriptor(name, help, None, metric(*value).metric_type())?;
        for (labels, figures) in &rows {
            metric(figures[column].2).encode(family.encode_family(*labels)?)?;
        }
    }
    Ok(())
}

fn encode_timings<'a>(
    encoder: &mut DescriptorEncoder<'_>,
    mounts: impl Iterator<Item = (&'a Labels, &'a Sample)>,
) -> fmt::Result {
    let (name, help) = ("operation_seconds", "How long the kernel's requests took");
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
    for (labels, sample) in mounts {
        for timings in &sample.timings {
            let limit =
                |bucket| Timings::limit(bucket).map_or(f64::INFINITY, |it| it.as_secs_f64());
            let buckets: Vec<_> = (0..).map(limit).zip(timings.buckets).collect();
            let (sum, count) = (timings.total.as_secs_f64(), timings.count());
            let labels = [labels.as_slice(), &[("operation", timings.operation.clone())]].concat();
            family
                .encode_family(&labels)?
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }
    }
    Ok(())
}

fn gauges(Sample { vitals, timings, .. }: &Sample) -> impl IntoIterator<Item = Figure<u64>> {
    let waiting = timings.iter().map(|timings| timings.waiting).sum();
    [
        ("operations_waiting", "Requests of the kernel not yet answered", waiting),
        ("undurable_bytes", "Committed bytes not yet in the store", vitals.undurable_bytes),
        (
            "served",
            "Whether a steward is serving this mount, or it needs none",
            vitals.is_served.into(),
        ),
        ("dormant", "Whether this mount has left until its next call", vitals.is_dormant.into()),
        ("steward", "Whether this mount is the steward", vitals.is_steward.into()),
        ("lapsed", "Whether this mount has lost its right to write", vitals.lapse.is_some().into()),
    ]
}

fn counters(vitals: &Vitals) -> impl IntoIterator<Item = Figure<u64>> {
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
