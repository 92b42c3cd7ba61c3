//! Starting one worker's operations on time, in this process or in one of their own.

use std::io::{self, BufRead, BufReader, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use futures::executor::block_on;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use super::calls::{Calls, Kernel};
use super::direct::Direct;
use super::history::History;
use super::operations::Operator;
use super::{Options, layout, schedule};
use crate::timeline::Timeline;

/// Beyond this many operations in one mount, new ones queue, and their wait counts.
const IN_FLIGHT_MAX: usize = 256;
/// As many as a daemon has.
const THREADS: usize = 2;

#[derive(Serialize, Deserialize)]
pub(super) struct Orders {
    pub(super) options: Options,
    pub(super) worker: usize,
    pub(super) load: f64,
    pub(super) seed: u64,
    pub(super) timeline: Timeline,
    /// The operations that are due at other times are left out.
    pub(super) active: Range<f64>,
}

/// A process that takes [`Orders`] on its input, and answers with a [`History`].
#[derive(clap::Args)]
#[group(id = "generator")]
pub(crate) struct Generator {
    /// Make system calls on the mount here.
    #[arg(long, required_unless_present = "url")]
    root: Option<PathBuf>,
    /// Join this volume, and call the filesystem directly.
    #[arg(long)]
    url: Option<String>,
    #[arg(long)]
    advertise: Option<String>,
}

/// The other end of a [`Generator`].
pub(super) struct Remote(Child);

impl Orders {
    pub(super) fn follow_on_mount(self, root: PathBuf) -> Result<History> {
        // Used only for its pool of threads, which grows as operations pile up.
        let pool = Builder::new_current_thread().max_blocking_threads(IN_FLIGHT_MAX).build()?;
        self.follow(Arc::new(Kernel(root)), &pool)
    }

    fn follow<C: Calls>(self, calls: Arc<C>, runtime: &Runtime) -> Result<History> {
        let Self { options, worker, load, seed, timeline, active } = self;
        let files = layout::first_files(worker, options.hashed_names);
        let history = Mutex::new(History { worker, files, ..History::default() });
        let logs_in_use = Mutex::default();
        let operator =
            Arc::new(Operator { calls, options, worker, timeline, history, logs_in_use });
        let (mut tasks, places) = (Vec::new(), Arc::new(Semaphore::new(IN_FLIGHT_MAX)));
        for arrival in schedule::arrivals(&operator.options, load, worker, seed) {
            if active.contains(&arrival.due) {
                timeline.sleep_until(arrival.due);
                let (operator, places) = (operator.clone(), places.clone());
                let perform = async move {
                    let _place = places.acquire().await;
                    operator.perform(&arrival).await
                };
                tasks.push(match C::BLOCKS {
                    true => runtime.spawn_blocking(|| block_on(perform)),
                    false => runtime.spawn(perform),
                });
            }
        }
        tasks.into_iter().try_for_each(|task| runtime.block_on(task))?;
        Ok(std::mem::take(&mut *operator.history.lock()))
    }
}

impl Generator {
    pub(crate) fn serve(self) -> Result<()> {
        let Some(url) = self.url else {
            let root = self.root.context("there is no mount")?;
            return answer_orders(|orders| orders.follow_on_mount(root.clone()));
        };
        let filter: Targets = std::env::var("RUST_LOG").unwrap_or("tarn=info".into()).parse()?;
        let lines = tracing_subscriber::fmt::layer().with_writer(io::stderr).with_ansi(false);
        tracing_subscriber::registry().with(lines).with(filter).init();
        let runtime = Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
        let direct = Arc::new(runtime.block_on(Direct::join(&url, self.advertise))?);
        answer_orders(|orders| orders.follow(direct.clone(), &runtime))?;
        let left = runtime.block_on(direct.filesystem.unmount());
        left.map_err(|error| anyhow!("cannot leave the volume: {error:?}"))
    }
}

fn answer_orders(follow: impl Fn(Orders) -> Result<History>) -> Result<()> {
    println!("{}", serde_json::to_string(&History::default())?);
    for line in io::stdin().lines() {
        println!("{}", serde_json::to_string(&follow(serde_json::from_str(&line?)?)?)?);
    }
    Ok(())
}

impl Remote {
    /// Returns once the generator is ready, which it says with an empty history.
    pub(super) fn start(command: &mut Command) -> Result<Self> {
        let mut remote = Self(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        remote.await_history().context("a generator did not start")?;
        Ok(remote)
    }

    pub(super) fn pid(&self) -> i32 {
        self.0.id() as i32
    }

    pub(super) fn follow(&mut self, orders: &Orders) -> Result<History> {
        let line = serde_json::to_string(orders)? + "\n";
        self.0.stdin.as_ref().expect("it is a pipe").write_all(line.as_bytes())?;
        self.await_history()
    }

    fn await_history(&mut self) -> Result<History> {
        let mut line = String::new();
        BufReader::new(self.0.stdout.as_mut().expect("it is a pipe")).read_line(&mut line)?;
        serde_json::from_str(&line).context("the generator gave no history")
    }

    pub(super) fn finish(mut self) -> Result<()> {
        let status = self.0.wait()?;
        ensure!(status.success(), "the generator failed ({status})");
        Ok(())
    }
}
