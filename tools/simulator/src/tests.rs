//! Tests that script each call themselves.

mod blame;
mod commands;
mod commits;
mod copies;
mod deaths;
mod dormancy;
mod double_faults;
mod encryption;
mod expulsions;
mod failed_calls;
mod fast_log;
mod first_saves;
mod fitness;
mod forks;
mod freezes;
mod handovers;
mod history;
mod holders;
mod joins;
mod keepers;
mod late_puts;
mod limits;
mod machines;
mod marks;
mod moments;
mod neglect;
mod newcomers;
mod operations;
mod orphans;
mod polling;
mod previews;
mod quiet;
mod restores;
mod runs;
mod seals;
mod selection;
mod slow_stores;
mod stalls;
mod standing_aside;
mod starvation;
mod tokens;

use std::ops::Range;
use std::sync::Arc;

use tarn_format::{Ino, Kind};

use crate::client::Client;
use crate::history::{Call, Fact, Name, ProcessId};
use crate::workload::Role;
use crate::world::{Node, World};
use crate::{Outcome, chronicle, workload};

async fn mount(world: &World) -> Client {
    let node = world.add_node(Role::Writer, None);
    world.mount(&node).await.expect("it is alive").expect("it mounts")
}

/// The first is the steward.
async fn mounts(world: &World, count: usize) -> Vec<Client> {
    let mut clients = Vec::new();
    for _ in 0..count {
        clients.push(mount(world).await);
    }
    clients
}

/// The range in the environment's `variable`, or else `usual`.
fn seeds(variable: &str, usual: Range<u64>) -> Range<u64> {
    let Ok(range) = std::env::var(variable) else { return usual };
    let (first, end) = range.split_once("..").expect("a range, such as 0..1000");
    first.parse().unwrap()..end.parse().unwrap()
}

fn root(name: &str) -> Name {
    (Ino::ROOT, name.into())
}

fn harm(client: &Client) {
    chronicle::record(client.process.id, Fact::Harmed);
}

/// Makes an empty file in the root, durably.
async fn make_file(client: &Client, name: &str) -> Ino {
    let ino = client.find(Call::Make((Ino::ROOT, name.into()), Kind::File)).await.unwrap();
    workload::sync(client).await.unwrap();
    ino
}

#[track_caller]
fn assert_sound(outcome: &Outcome) {
    assert!(outcome.violations.is_empty(), "{}{:#?}", outcome.transcript(), outcome.violations);
}

impl Outcome {
    /// How many lines that `process` logged contain `words`.
    fn lines_of(&self, process: ProcessId, words: &str) -> usize {
        let lines = self.chronicle.lines.iter();
        lines.filter(|line| line.process == process && line.text.contains(words)).count()
    }
}

impl World {
    fn node(&self, process: ProcessId) -> Option<Arc<Node>> {
        self.living().into_iter().find(|node| node.process.id == process)
    }
}
