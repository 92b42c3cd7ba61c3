//! Keeps one machine mounted and busy, whatever happens to it, until told to stop.

use std::io::Read;
use std::process::Child;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;

use crate::client::Load;
use crate::history::Fault;
use crate::process::POLL_INTERVAL;
use crate::session::{Machine, PATIENCE, Session};

const REMOUNT_DELAY: Duration = Duration::from_secs(1);

/// Runs while the node is down.
pub(crate) type Interlude = Box<dyn FnOnce(&Machine) -> Result<()> + Send>;

/// Each order but `Replace` ends the session. The node mounts again unless no more orders can come.
pub(crate) enum Order {
    Kill {
        label: String,
        then: Interlude,
    },
    /// Sends the daemon's id, if asked, just as the unmount begins.
    Unmount(Option<Sender<u32>>),
    Terminate {
        label: String,
    },
    /// Upgrades the daemon, or kills one that will be replaced. The sender is dropped once another serves.
    Replace {
        label: String,
        kills: bool,
        _done: Sender<()>,
    },
    /// Lets the programs finish, so that a hang shows, and then kills the daemon. The sender is
    /// dropped once that is done.
    FinishAndKill(Sender<()>),
}

#[derive(Clone, Copy)]
pub(crate) struct Processes {
    pub daemon: u32,
    pub client: u32,
}

pub(crate) struct Node {
    pub machine: Machine,
    pub nodes: u32,
    pub seed: u64,
    pub load: Load,
    /// Set while the node is mounted.
    pub processes: Mutex<Option<Processes>>,
}

impl Node {
    pub(crate) fn run(&self, orders: &Receiver<Order>) -> Result<()> {
        loop {
            if let Some(session) = Session::mount(&self.machine)? {
                self.serve(session, orders)?;
            }
            match orders.recv_timeout(REMOUNT_DELAY) {
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
                Ok(Order::Kill { then, .. }) => then(&self.machine)?,
                Ok(_) | Err(RecvTimeoutError::Timeout) => {}
            }
        }
    }

    fn serve(&self, mut session: Session, orders: &Receiver<Order>) -> Result<()> {
        let verb = |verb: &str| {
            vec![verb.into(), format!("--nodes={}", self.nodes), format!("--seed={}", self.seed)]
        };
        let defers = self.load.deferring && self.machine.node < self.nodes;
        if defers && self.machine.node % 2 == 1 {
            session.mark_rebuildable(format!("area{}", self.machine.node));
        }
        let mut client = session.spawn_client(
            &[verb("work"), self.load.flags().collect()].concat(),
            self.load.preloading,
        )?;
        let mut member = verb("work-briefly");
        member.extend(self.load.apart.then(|| "--apart".into()));
        let runs = || self.load.telling.then(|| session.start_runs(self.nodes, self.seed));
        let series = defers.then(|| session.run_batches(member)).or_else(runs);
        *self.processes.lock() =
            Some(Processes { daemon: session.daemon_id(), client: client.id() });
        // Each watcher follows the whole tree, so only a few mounts have one.
        let is_watched = self.load.varied && self.machine.node.is_multiple_of(3);
        let watcher = is_watched.then(|| session.watch()).transpose()?;
        let order = await_order(&mut session, &mut client, orders, &self.processes);
        drop(watcher);
        *self.processes.lock() = None;
        // Only a fault may catch a batch or a run half-way.
        let series = series
            .inspect(|series| series.stop())
            .filter(|_| matches!(order, Order::Kill { .. } | Order::Terminate { .. }));
        match order {
            Order::Kill { label, then } => {
                session.kill(Some(client), Some(&label));
                drop(series);
                return then(&self.machine);
            }
            Order::Terminate { label } => session.terminate(client, &label),
            Order::Replace { .. } => unreachable!("it does not end the session"),
            Order::Unmount(waiting) if session.finish_client(&mut client, PATIENCE) => {
                waiting.map(|waiting| waiting.send(session.daemon_id()));
                session.unmount();
            }
            Order::Unmount(_) => session.kill(Some(client), Some("kill of a hung mount")),
            Order::FinishAndKill(_done) => {
                session.finish_client(&mut client, PATIENCE);
                session.kill(Some(client), Some(Fault::FINAL_KILL));
            }
        }
        Ok(())
    }
}

/// Also orders the replacement of a mount that has died, or that fails every fsync.
fn await_order(
    session: &mut Session,
    client: &mut Child,
    orders: &Receiver<Order>,
    processes: &Mutex<Option<Processes>>,
) -> Order {
    let mut output = client.stdout.take().expect("stdout is a pipe");
    let gave_up = thread::spawn(move || output.read_exact(&mut [0]));
    loop {
        session.rejoin_if_needed();
        match orders.recv_timeout(POLL_INTERVAL) {
            Ok(Order::Replace { label, kills, _done }) => {
                session.replace_daemon(&label, kills);
                processes.lock().iter_mut().for_each(|it| it.daemon = session.daemon_id());
            }
            Ok(order) => return order,
            Err(RecvTimeoutError::Disconnected) => return Order::Unmount(None),
            Err(RecvTimeoutError::Timeout) if session.has_died() || gave_up.is_finished() => {
                let label = Fault::REMOUNT.into();
                return Order::Kill { label, then: Box::new(|_| Ok(())) };
            }
            Err(RecvTimeoutError::Timeout) => {}
        }
    }
}
