//! The object store: a `tarn store` of our own or an outside endpoint, and what it was asked for.

use std::ops::{Add, Sub};
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

use crate::figures::Column;
use crate::parallel;
use crate::process::{Daemon, wait_until};

// The switches here vary the store, and gain only the answer to another question. They are off so
// that a plain run gives the figures in `docs/benchmarks.md`. Turn one on to measure its case. See
// `journal/hedging.md`.
#[derive(Default, clap::Args)]
#[command(next_help_heading = "The store", about = None)]
#[group(id = "store")]
pub(super) struct Options {
    /// Use this S3 endpoint, with the keys in the AWS_* variables, instead of starting a store.
    /// Requests are counted only if it is a `tarn store`. For `peak` and `forks starts`, list several to spread the
    /// volumes over: each host makes its volumes in one of them, in turn.
    #[arg(long = "endpoint", id = "endpoint", global = true, value_delimiter = ',')]
    #[arg(conflicts_with_all = ["profile", "heavy_tail", "instant_store", "store_flags"])]
    endpoints: Vec<String>,
    /// Keep Tarn's volumes in the container --bucket of that endpoint, which is Azure's, with the AZURE_* variables.
    #[arg(long, global = true, requires = "endpoint")]
    azure: bool,
    /// An existing bucket. The volumes made in it are named bench-*, and are not deleted.
    #[arg(long, global = true, default_value = "bench")]
    bucket: String,
    /// The kind of store to imitate, in place of one that takes 20 to 80 ms.
    #[arg(long, global = true, value_parser = ["s3", "express"])]
    profile: Option<String>,
    /// Make one request in twenty take 2 to 100 times as long.
    #[arg(long, global = true)]
    heavy_tail: bool,
    /// Have the store add no latency, limit no bandwidth and sync nothing, which leaves the
    /// filesystem's own time.
    #[arg(long, global = true)]
    instant_store: bool,
    /// An extra argument for `tarn store`, such as --latency-ms=5-10. Repeat it for more.
    #[arg(long = "store-flag", global = true, allow_hyphen_values = true)]
    store_flags: Vec<String>,
    #[arg(skip)]
    pub(super) host: Option<&'static str>,
}

pub(crate) struct Store {
    pub(super) endpoint: String,
    pub(super) bucket: String,
    scheme: &'static str,
    /// How many stores the hosts have between them, of which this is the one for this host.
    pub(crate) one_of: usize,
    /// Those of a `tarn store`; `None` for any other service.
    settings: Option<serde_json::Value>,
    pub(crate) daemon: Option<Daemon>,
    /// It keeps its connections, since a fleet asks more questions than a machine has ports.
    asker: ureq::Agent,
}

impl Store {
    /// Starts a store from the binary `tarn`, unless there is an outside one or none is needed.
    pub(super) fn start(
        options: &Options,
        host: usize,
        tarn: Option<&Path>,
        scratch: &Path,
    ) -> Result<Self> {
        let one_of = options.endpoints.len().max(1);
        let (endpoint, daemon) = match (options.endpoints.get(host % one_of), tarn) {
            (None, Some(tarn)) => serve(options, tarn, scratch)?,
            (outside, _) => (outside.cloned().unwrap_or_default(), None),
        };
        let bucket = options.bucket.clone();
        let asker = ureq::Agent::config_builder().proxy(None).build().into();
        let scheme = if options.azure { "az" } else { "s3" };
        let mut store = Self { endpoint, bucket, scheme, one_of, settings: None, daemon, asker };
        store.settings = store.ask(&store.endpoint, "settings").ok();
        Ok(store)
    }

    /// Starts a second store, which imitates S3 Express.
    pub(super) fn for_fast_logs(tarn: &Path, scratch: &Path) -> Result<Self> {
        let (bucket, profile) = ("fast".into(), Some("express".into()));
        let scratch = scratch.join("fast-logs");
        fs::create_dir(&scratch)?;
        Self::start(&Options { bucket, profile, ..Options::default() }, 0, Some(tarn), &scratch)
    }

    pub(super) fn url_of(&self, volume: &str) -> String {
        format!("{}://{}/{volume}", self.scheme, self.bucket)
    }

    pub(crate) fn settings(&self) -> Option<&serde_json::Value> {
        self.settings.as_ref()
    }

    pub(super) fn environment(&self) -> [(&'static str, String); 6] {
        let inherited = |name, default: &str| (name, env::var(name).unwrap_or(default.into()));
        [
            inherited("AWS_ACCESS_KEY_ID", "tarn"),
            inherited("AWS_SECRET_ACCESS_KEY", "tarn-secret"),
            inherited("AWS_REGION", "us-east-1"),
            ("AWS_ENDPOINT_URL", self.endpoint.clone()),
            ("AZURE_STORAGE_ENDPOINT", self.endpoint.clone()),
            ("AWS_ALLOW_HTTP", "true".into()),
        ]
    }

    /// A plain S3 client, for requests that go through no filesystem.
    pub(crate) fn client(&self) -> Result<AmazonS3> {
        let mut builder = AmazonS3Builder::from_env().with_bucket_name(&self.bucket);
        for (name, value) in
            self.environment().into_iter().filter(|(name, _)| name.starts_with("AWS_"))
        {
            builder = builder.with_config(name.to_lowercase().parse()?, value);
        }
        Ok(builder.with_retry(RetryConfig { max_retries: 30, ..Default::default() }).build()?)
    }

    /// Has the store copy every object under one prefix to each of the others.
    pub(super) fn copy_prefix(&self, original: &str, copies: &[String]) -> Result<()> {
        let (client, runtime) = (self.client()?, Runtime::new()?);
        let objects: Vec<_> =
            runtime.block_on(client.list(Some(&original.into())).try_collect())?;
        let copy_to = |prefix: &String| {
            objects.iter().try_for_each(|object| {
                let key = object.location.as_ref().replacen(original, prefix, 1);
                Ok(runtime.block_on(client.copy(&object.location, &key.into()))?)
            })
        };
        parallel::map(copies, 256, copy_to).map(drop)
    }

    /// All traffic so far under one volume's prefix, if this store counts it.
    pub(super) fn traffic(&self, endpoint: &str, volume: &str) -> Result<Option<Traffic>> {
        let counters = format!("counters/{}/{volume}", self.bucket);
        self.settings.as_ref().map(|_| self.ask(endpoint, &counters)).transpose()
    }

    /// Changes some settings of a `tarn store`, which are named as in its JSON.
    pub(crate) fn change(&self, settings: &serde_json::Value) -> Result<()> {
        let url = format!("{}/_tarn/settings", self.endpoint);
        self.asker.post(&url).send(settings.to_string()).context("cannot change the store")?;
        Ok(())
    }

    fn ask<T: serde::de::DeserializeOwned>(&self, endpoint: &str, question: &str) -> Result<T> {
        let url = format!("{endpoint}/_tarn/{question}");
        let mut reply = self.asker.get(&url).call().with_context(|| format!("cannot get {url}"))?;
        Ok(serde_json::from_reader(reply.body_mut().as_reader())?)
    }
}

fn serve(options: &Options, tarn: &Path, scratch: &Path) -> Result<(String, Option<Daemon>)> {
    let log = scratch.join("store.log");
    let mut command = Command::new(tarn);
    let listen = format!("{}:0", options.host.unwrap_or("127.0.0.1"));
    command.args(["store", "--listen", &listen, "--dir"]).arg(scratch.join("store"));
    command.args(options.profile.iter().flat_map(|profile| ["--profile", profile]));
    if options.heavy_tail {
        command.args(["--tail-rate", "0.05"]);
    }
    if options.instant_store {
        command.args(["--latency-ms=0-0", "--bandwidth-mb=0", "--no-sync"]);
    }
    let daemon = Daemon::spawn(command.args(&options.store_flags).stdout(fs::File::create(&log)?))
        .context("build Tarn with `cargo build --release`, or give --tarn PATH")?;
    let mut greeting = String::new();
    wait_until("the store listens", || {
        ensure!(daemon.is_running(), "the store did not start");
        greeting = fs::read_to_string(&log)?;
        Ok(greeting.ends_with('\n'))
    })?;
    let endpoint = greeting.trim().strip_prefix("listening on ").context("an unknown greeting")?;
    Ok((endpoint.to_owned(), Some(daemon)))
}

/// Requests and object bytes, as the store counted them.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Traffic {
    pub(crate) get: u64,
    head: u64,
    pub(crate) put: u64,
    list: u64,
    delete: u64,
    pub(crate) bytes_in: u64,
    pub(crate) bytes_out: u64,
    pub(crate) throttled: u64,
    /// At the list prices of the kind of store that was imitated.
    dollars: f64,
}

impl Traffic {
    pub(crate) fn requests(self) -> u64 {
        self.get + self.head + self.put + self.list + self.delete
    }

    pub(crate) fn dollars(self) -> f64 {
        self.dollars
    }

    /// Adds a row for each counter, with `prefix` before its name.
    pub(crate) fn report(self, column: &Column, prefix: &str) {
        let add = |row, unit, value| column.add(&format!("{prefix}{row}"), unit, value);
        add("requests", "", self.requests() as f64);
        add("GETs", "", self.get as f64);
        add("PUTs", "", self.put as f64);
        add("fetched", "MB", self.bytes_out as f64 / 1e6);
        add("uploaded", "MB", self.bytes_in as f64 / 1e6);
        add("cost", "dollars", self.dollars());
    }

    fn combine(self, other: Self, with: fn(u64, u64) -> u64, dollars: f64) -> Self {
        Self {
            get: with(self.get, other.get),
            head: with(self.head, other.head),
            put: with(self.put, other.put),
            list: with(self.list, other.list),
            delete: with(self.delete, other.delete),
            bytes_in: with(self.bytes_in, other.bytes_in),
            bytes_out: with(self.bytes_out, other.bytes_out),
            throttled: with(self.throttled, other.throttled),
            dollars,
        }
    }
}

impl Add for Traffic {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u64::add, self.dollars + other.dollars)
    }
}

impl Sub for Traffic {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        self.combine(earlier, u64::sub, self.dollars - earlier.dollars)
    }
}
