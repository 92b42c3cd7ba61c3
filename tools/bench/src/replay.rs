//! A recorded stream of requests, sent again on its own schedule.
//!
//! It stands in for mounts that a machine has no processors for. The store gets the same kinds and
//! sizes of request at the same moments, and one that it throttles is sent again until it is taken.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::runtime::Builder;
use tokio::time::{Instant, sleep_until};

use crate::testbed::Testbed;

#[derive(clap::Args)]
#[command(next_help_heading = "The replay")]
pub(crate) struct Options {
    /// Lines such as `0.25 Put 4096`: when, in seconds; Get, Put, List or Delete; and the bytes.
    recording: PathBuf,
    /// How many copies of it play at once, each from another point and round again.
    #[arg(long, default_value_t = 1, value_parser = crate::at_least_one())]
    copies: usize,
    /// For how long they play.
    #[arg(long, default_value_t = 60.0)]
    seconds: f64,
}

#[derive(Clone, Copy)]
struct Request {
    due: f64,
    verb: Verb,
    bytes: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Verb {
    Get,
    Put,
    List,
    Delete,
}

pub(crate) fn run(testbed: &Testbed, options: &Options) -> Result<()> {
    let recorded = fs::read_to_string(&options.recording)?;
    let recorded: Vec<_> = recorded.lines().map(Request::parse).collect::<Result<_>>()?;
    let requests = schedule(&recorded, options)?;
    let player = Player { client: testbed.store.client()?, prefix: testbed.fresh_prefix("replay") };
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let waits = runtime.block_on(player.play(&requests))?;

    let copies = format!("{} copies", options.copies);
    let column = testbed.figures.column("replay", &copies);
    column.extend("a request, from when it was due", "ms", waits);
    for (row, verb) in [("PUTs", Verb::Put), ("GETs", Verb::Get)] {
        let sent = || requests.iter().filter(|request| request.verb == verb);
        let bytes: usize = sent().map(|request| request.bytes).sum();
        column.add(row, "/s", sent().count() as f64 / options.seconds);
        column.add(&format!("their bytes ({row})"), "MB/s", bytes as f64 / 1e6 / options.seconds);
    }
    Ok(())
}

fn schedule(recorded: &[Request], options: &Options) -> Result<Vec<Request>> {
    let length = recorded.iter().map(|request| request.due).fold(0.0, f64::max);
    ensure!(length >= 1.0, "the recording is shorter than a second");
    let starts = (0..).map(|n| length * (f64::from(n) / options.copies as f64 - 1.0));
    let shifted = |start| recorded.iter().map(move |it| Request { due: start + it.due, ..*it });
    let requests = starts.take_while(|&start| start < options.seconds).flat_map(shifted);
    let mut requests =
        Vec::from_iter(requests.filter(|request| (0.0..options.seconds).contains(&request.due)));
    requests.sort_by(|one, other| one.due.total_cmp(&other.due));
    Ok(requests)
}

impl Request {
    fn parse(line: &str) -> Result<Self> {
        let [due, verb, bytes] = line.split(' ').collect::<Vec<_>>()[..] else {
            bail!("{line:?} is not a request");
        };
        let verb = match verb {
            "Get" => Verb::Get,
            "Put" => Verb::Put,
            "List" => Verb::List,
            "Delete" => Verb::Delete,
            _ => bail!("{line:?} has an unknown verb"),
        };
        Ok(Self { due: due.parse()?, verb, bytes: bytes.parse()? })
    }
}

#[derive(Clone)]
struct Player {
    client: AmazonS3,
    prefix: String,
}

impl Player {
    /// Gives each request's wait in milliseconds.
    async fn play(&self, requests: &[Request]) -> Result<Vec<f64>> {
        let largest = requests.iter().map(|request| request.bytes).max().unwrap_or_default();
        self.client.put(&self.key("read"), vec![7; largest + 1].into()).await?;
        let (began, sent) = (Instant::now(), FuturesUnordered::new());
        for (number, &request) in requests.iter().enumerate() {
            let (due, player) = (began + Duration::from_secs_f64(request.due), self.clone());
            sleep_until(due).await;
            sent.push(tokio::spawn(async move {
                player.send(number, request).await.map(|()| due.elapsed().as_secs_f64() * 1e3)
            }));
        }
        let waits: Vec<_> = sent.try_collect().await?;
        waits.into_iter().collect::<Result<_, _>>().context("a replayed request failed")
    }

    async fn send(&self, number: usize, request: Request) -> object_store::Result<()> {
        // Names are used again, so that the store does not fill up.
        let own = self.key(&format!("written/{}", number % 1000));
        let client = &self.client;
        match request.verb {
            Verb::Get => {
                client.get_range(&self.key("read"), 0..request.bytes.max(1) as u64).await.map(drop)
            }
            Verb::Put => client.put(&own, vec![7; request.bytes].into()).await.map(drop),
            Verb::List => client.list_with_delimiter(Some(&self.key(""))).await.map(drop),
            Verb::Delete => client.delete(&own).await,
        }
    }

    fn key(&self, name: &str) -> Path {
        format!("{}/{name}", self.prefix).into()
    }
}
