//! One run from start to finish: work under faults, then calm, then an audit.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tarn_format::ObjectId;
use tarn_fs::Timing;
use tarn_volume::{Depth, Report};
use tokio::time::{sleep, timeout};

use crate::chronicle::{self, Chronicle, NOBODY};
use crate::client::Client;
use crate::dice::Dice;
use crate::fault::Strike;
use crate::history::{Call, Fact};
use crate::machine::store::{LATENESS_MAX, Service};
use crate::plan::{Ending, Plan};
use crate::workload::Role;
use crate::world::{Node, World};
use crate::{judge, workload};

/// No run that is getting anywhere takes this long.
const DEADLINE: Duration = Duration::from_secs(600);
/// Long enough for any mount to have found out what became of it.
const CALMING: Duration = Duration::from_secs(5);
/// What the head and the index may take, for an empty volume and for each inode.
const OVERHEAD_BYTES: u64 = 4 << 10;
const INODE_BYTES: u64 = 200;
/// The most that the index may add to packs that are half dead, beyond its share for each inode.
const SLACK_BYTES: u64 = 64 << 10;

/// Why a mount lapses whose lost change has been overtaken.
pub(crate) const OVERTAKEN: &str = "another mount has used its keys";

/// What happened in a run.
pub struct Outcome {
    /// Each broken promise, starting with its name. Empty if the run passed.
    pub violations: Vec<String>,
    pub(crate) chronicle: Chronicle,
}

/// Carries out `plan`. The same plan and seed always give the same outcome.
pub fn run(plan: &Plan, seed: u64) -> Outcome {
    let mut outcome = simulate(plan, seed, async |world| {
        work_under_faults(world).await;
        end_mounts(world).await;
        audit(world).await;
    });
    let is_needless =
        |text: &str| text.starts_with("this mount has lapsed") && !text.contains(OVERTAKEN);
    let lapse = outcome.chronicle.lines.iter().find(|line| is_needless(&line.text));
    if let Some(line) = lapse.filter(|_| plan.has_one_short_fault()) {
        outcome.violations.push(format!(
            "lapse: one short fault has cost p{} more than time: {}",
            line.process, line.text
        ));
    }
    outcome
}

/// Runs `script` in a new world, and judges the history.
pub(crate) fn simulate(plan: &Plan, seed: u64, script: impl AsyncFnOnce(&Arc<World>)) -> Outcome {
    simulate_for(DEADLINE, plan, seed, script)
}

/// The same for a script that may take until `deadline`.
pub(crate) fn simulate_for(
    deadline: Duration,
    plan: &Plan,
    seed: u64,
    script: impl AsyncFnOnce(&Arc<World>),
) -> Outcome {
    let mut chronicle = enact(deadline, plan, seed, script);
    let mut violations = judge::judge(&chronicle);
    violations.append(&mut chronicle.violations);
    Outcome { violations, chronicle }
}

/// Runs `script` in a new world, and leaves the judging to the caller.
pub(crate) fn enact(
    deadline: Duration,
    plan: &Plan,
    seed: u64,
    script: impl AsyncFnOnce(&Arc<World>),
) -> Chronicle {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .expect("a runtime with no I/O always starts");
    runtime.block_on(async {
        chronicle::begin();
        let world = World::new(plan.clone(), Dice::new(seed)).await;
        if timeout(deadline, script(&world)).await.is_err() {
            chronicle::violation("progress: a call never returned".into());
        }
        let chronicle = chronicle::end();
        world.dismantle();
        sleep(Duration::from_millis(1)).await;
        chronicle
    })
}

pub(crate) async fn work_under_faults(world: &Arc<World>) {
    (0..world.plan.mounts).for_each(|_| world.start_worker(Role::Writer, None));
    (0..world.plan.read_only_mounts).for_each(|_| world.start_worker(Role::ReadOnlyMount, None));
    join_all(world.plan.strikes.iter().map(|strike| world.clone().strike(strike.clone()))).await;
    sleep(world.plan.aftermath).await;
    let service = Service { delay_max_ms: world.plan.service.delay_max_ms, ..Service::default() };
    *world.bucket.service.lock() = service;
}

pub(crate) async fn end_mounts(world: &Arc<World>) {
    let nodes = world.living();
    if world.plan.ending == Ending::Crash {
        return nodes.iter().for_each(|node| world.kill(node));
    }
    join_all(nodes.iter().map(|node| node.stop_programs())).await;
    let (writers, read_only_mounts): (Vec<_>, Vec<_>) =
        nodes.into_iter().partition(|node| node.role == Role::Writer);
    join_all(clients(&writers).iter().map(workload::sync)).await;
    sleep(CALMING).await;
    join_all(clients(&writers).iter().map(show_recovery)).await;
    chronicle::record(NOBODY, Fact::Calm);
    join_all(clients(&writers).iter().map(survey)).await;
    survey_from_read_only_mounts(&writers, &read_only_mounts).await;
    leave(world, &writers).await;
    survey_from_read_only_mounts(&writers, &read_only_mounts).await;
    leave(world, &read_only_mounts).await;
}

fn clients(nodes: &[Arc<Node>]) -> Vec<Client> {
    nodes.iter().filter_map(|node| node.client()).collect()
}

async fn leave(world: &World, nodes: &[Arc<Node>]) {
    let spread_ms = if world.plan.ending == Ending::Straggling { 300 } else { 0 };
    let leave = async |node| {
        sleep(world.dice.millis(0, spread_ms)).await;
        world.leave(node).await;
    };
    join_all(nodes.iter().map(Arc::as_ref).map(leave)).await;
}

/// A fault excuses its victim for a while, not for ever: by now it has lapsed, or it works.
async fn show_recovery(client: &Client) {
    if !client.has_lapsed()
        && let Err(error) = workload::leave_mark(client).await
        && !client.process.is_dead()
    {
        let process = client.process.id;
        chronicle::violation(format!("recovery: process {process} cannot write: {error:?}"));
    }
}

/// A new mount with an empty cache reads everything, and then the store itself is checked.
pub(crate) async fn audit(world: &Arc<World>) {
    chronicle::record(NOBODY, Fact::Calm);
    chronicle::record(NOBODY, Fact::Disturbed);
    let node = world.add_node(Role::Writer, None);
    let client = match world.mount(&node).await {
        Some(Ok(client)) => client,
        Some(Err(error)) => {
            return chronicle::violation(format!("recovery: cannot mount: {error}"));
        }
        None => return,
    };
    survey(&client).await;
    let Service { late, repeated, .. } = world.plan.service;
    // A write that lands after the collection is left for the next one.
    if late + repeated > 0.0 || world.plan.strikes.iter().any(Strike::delays_writes) {
        sleep(LATENESS_MAX).await;
    }
    // Orphans are kept for a sealed mount until its lease has run out.
    if world.head().await.members.len() > 1 {
        sleep(Timing::LEASE + CALMING).await;
    }
    let _ = client.call(Call::CollectGarbage).await;
    survey(&client).await;
    world.leave(&node).await;

    let (process, store) = world.tool();
    let complaint = match tarn_volume::fsck(process, store, Depth::Data).await {
        Err(error) => format!("fsck: {error}"),
        Ok(report) if !report.problems.is_empty() => format!("fsck: {:?}", report.problems),
        Ok(report) if !report.leaks.is_empty() => format!("garbage: leaked {:?}", report.leaks),
        Ok(report) if !is_tidy(world, &report) => format!("garbage: too much is left: {report:?}"),
        Ok(_) => return,
    };
    chronicle::violation(complaint);
}

/// Whether a collected volume stores no more than its files, its index and its hint account for.
fn is_tidy(world: &World, report: &Report) -> bool {
    let (mut data_bytes, mut index_bytes, mut hints) = (0, 0, 0);
    for (key, body) in
        [&world.bucket, &world.log_bucket].iter().flat_map(|it| it.objects.snapshot())
    {
        match ObjectId::parse(&key) {
            Some(ObjectId::Run { .. }) | None => index_bytes += body.len() as u64,
            Some(ObjectId::Hint { .. }) => hints += 1,
            Some(_) => data_bytes += body.len() as u64,
        }
    }
    let inode_bytes = INODE_BYTES * (report.directories + report.files);
    // The smallest chunks take about as much in the index as in a pack.
    let index_bytes_max = OVERHEAD_BYTES + inode_bytes + report.live_bytes;
    report.orphans == 0
        && hints <= 1
        && data_bytes <= 2 * report.live_bytes
        && index_bytes <= index_bytes_max
        && data_bytes + index_bytes <= 2 * report.live_bytes + inode_bytes + SLACK_BYTES
}

/// If every writer has gone, they must refuse while the head lists one that is not known to be dead.
async fn survey_from_read_only_mounts(writers: &[Arc<Node>], mounts: &[Arc<Node>]) {
    let is_deserted = writers.iter().all(|node| node.process.is_dead());
    let must_refuse = |it: &Client| is_deserted && chronicle::is_withheld(it.process.id);
    join_all(clients(mounts).iter().map(|client| survey_unless(client, must_refuse))).await;
}

async fn survey(client: &Client) {
    survey_unless(client, |_| false).await;
}

async fn survey_unless(client: &Client, is_excused: impl Fn(&Client) -> bool) {
    if let Err(error) = workload::survey(client).await
        && !client.process.is_dead()
        && !is_excused(client)
    {
        let process = client.process.id;
        chronicle::violation(format!(
            "recovery: process {process} cannot read the tree: {error:?}"
        ));
    }
}

impl Outcome {
    /// How many calls were judged.
    pub fn calls(&self) -> usize {
        let events = self.chronicle.history.iter();
        events.filter(|event| matches!(event.fact, Fact::Returned(_))).count()
    }

    /// How long the run took, in simulated time.
    pub fn duration(&self) -> Duration {
        self.chronicle.history.last().map_or(Duration::ZERO, |event| event.at)
    }

    /// How many lines of the log contain `words`.
    pub fn mentions(&self, words: &str) -> usize {
        self.chronicle.lines.iter().filter(|line| line.text.contains(words)).count()
    }

    /// The log and the history, interleaved. Events are numbered as violations refer to them.
    pub fn transcript(&self) -> String {
        let Chronicle { history, lines, .. } = &self.chronicle;
        let (mut text, mut lines) = (String::new(), lines.iter().peekable());
        let mut add = |at: Duration, process, what: &dyn std::fmt::Display| {
            let _ = writeln!(text, "{:8.3} p{process} {what}", at.as_secs_f64());
        };
        for position in 0..=history.len() {
            while let Some(line) = lines.next_if(|line| line.position == position) {
                add(line.at, line.process, &line.text);
            }
            if let Some(event) = history.get(position) {
                add(event.at, event.process, &format_args!("#{position} {}", event.fact));
            }
        }
        text
    }
}
