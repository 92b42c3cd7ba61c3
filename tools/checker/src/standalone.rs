//! Recording on a machine of its own, with faults injected from outside.

use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use parking_lot::Mutex;

use crate::client::Load;
use crate::history::{Fault, FaultKind, Recorder, SECOND, now};
use crate::node::Node;
use crate::session::Machine;
use crate::volume::Volume;

const TICK: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(crate) struct StandaloneArgs {
    #[command(flatten)]
    volume: Volume,
    /// Where histories and logs go. It must outlive the faults.
    #[arg(long)]
    evidence: PathBuf,
    /// Where the mount point and the cache go.
    #[arg(long)]
    scratch: PathBuf,
    /// Further flags for `tarn mount`.
    #[arg(last = true)]
    mount_flags: Vec<String>,
}

impl StandaloneArgs {
    pub(crate) fn machine(self, node: u32) -> Result<Machine> {
        let Self { volume, evidence, scratch, mount_flags } = self;
        fs::create_dir_all(&evidence)?;
        fs::create_dir_all(&scratch)?;
        let scratch = fs::canonicalize(scratch)?;
        Ok(Machine { volume, node, evidence, scratch, launcher: Vec::new(), mount_flags })
    }
}

/// Works for `seconds`, then unmounts. Notes any time that the whole machine stood still.
pub(crate) fn record(
    machine: Machine,
    nodes: u32,
    seed: u64,
    load: Load,
    seconds: i64,
) -> Result<()> {
    let index = machine.node;
    let recorder =
        Recorder::for_notes(&machine.evidence.join(format!("node{index}-pauses.jsonl")))?;
    let node = &Node { machine, nodes, seed, load, processes: Mutex::new(None) };
    let (orders, received) = mpsc::channel();
    thread::scope(|scope| {
        let running = scope.spawn(move || node.run(&received));
        let (deadline, mut awake) = (now() + seconds * SECOND, now());
        while awake < deadline && !running.is_finished() {
            thread::sleep(TICK);
            let began = std::mem::replace(&mut awake, now());
            if awake - began > SECOND * 9 / 10 {
                let label = format!("pause of the machine, {} s", (awake - began) / SECOND);
                let (kind, in_force) = (FaultKind::Pause, began + SECOND / 2);
                recorder.fault(Fault {
                    kind,
                    label,
                    nodes: vec![index],
                    began,
                    in_force,
                    ended: awake,
                });
            }
        }
        drop(orders);
        running.join().expect("the node panicked")
    })
}
