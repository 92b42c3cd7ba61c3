//! Measures creates, then reads, at a steady rate against the store in the `AWS_*` variables.
//!
//!     cargo run --release -p tarn-cloud --example request_latency -- s3://bucket/scratch

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use tarn_cloud::{CloudBackend, VolumeUrl};
use tarn_host::TokioHost;
use tarn_store::{Created, Store, Urgency};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

#[derive(Parser)]
struct Args {
    /// An unused prefix
    url: VolumeUrl,
    /// Operations a second
    #[arg(long, default_value_t = 300)]
    rate: u32,
    /// Operations of each kind
    #[arg(long, default_value_t = 6000)]
    count: u32,
    /// The size of each object
    #[arg(long, default_value_t = 4096)]
    bytes: usize,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    let args = Args::parse();
    let store = Store::new(TokioHost::seeded(1), Arc::new(CloudBackend::from_env(&args.url)?));
    let body = Bytes::from(vec![7; args.bytes]);
    measure("create", &args, &store, |store, key| {
        let body = body.clone();
        async move {
            assert_eq!(store.create(&key, body, Urgency::Foreground).await.unwrap(), Created::Won);
        }
    })
    .await;
    measure("read", &args, &store, |store, key| {
        let body = body.clone();
        async move { assert!(store.read(&key, None, Urgency::Foreground).await.unwrap().bytes == body) }
    })
    .await;
    Ok(store.delete(&(0..args.count).map(key).collect::<Vec<_>>()).await?)
}

fn key(index: u32) -> String {
    format!("log/{}/{index}", index % 25)
}

/// Times each operation from when it was due, so that a stall cannot hide.
async fn measure<F: Future<Output = ()> + Send + 'static>(
    name: &str,
    args: &Args,
    store: &Store,
    operation: impl Fn(Store, String) -> F,
) {
    let (before, started) = (store.usage(), Instant::now());
    let mut running = JoinSet::new();
    for index in 0..args.count {
        let due = started + Duration::from_secs(index.into()) / args.rate;
        sleep_until(due).await;
        let work = operation(store.clone(), key(index));
        running.spawn(async move {
            work.await;
            due.elapsed().as_secs_f64() * 1000.0
        });
    }
    let mut times = running.join_all().await;
    times.sort_by(f64::total_cmp);
    let [p50, p99, p999] = [500, 990, 999].map(|rank| times[(times.len() - 1) * rank / 1000]);
    let (after, count) = (store.usage(), f64::from(args.count));
    let mean = times.iter().sum::<f64>() / count;
    let puts = (after.puts - before.puts) as f64 / count;
    let gets = (after.gets - before.gets) as f64 / count;
    println!(
        "{name:6} mean {mean:.0} p50 {p50:.0} p99 {p99:.0} p99.9 {p999:.0} ms; \
         {puts:.3} PUT and {gets:.3} GET each"
    );
}
