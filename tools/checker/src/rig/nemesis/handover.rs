//! A steward that leaves cleanly, and a fault in the middle of that.

use std::sync::mpsc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use rustix::process::Signal;

use super::{Chosen, Nemesis, Victim, freeze, kill};
use crate::history::FaultKind;
use crate::node::Order;
use crate::process;
use crate::scenario::{Blow, Cache, Direction, Party, Scope, Strike, Target};

/// About as long as a handover takes.
const WINDOW_MS: u64 = 400;
const SUCCESSOR_POLLS: usize = 20;

impl Nemesis<'_> {
    pub(super) fn hand_over(
        &self,
        strike: Strike,
        party: Party,
        blow: Blow,
        mut random: Rng,
    ) -> Result<()> {
        let steward = self.choose(Target::Steward, &mut random);
        let leaver = steward.victims[0];
        let (waiting, unmounting) = mpsc::channel();
        leaver.order(Order::Unmount(Some(waiting)));
        let Ok(daemon) = unmounting.recv() else { return Ok(()) };
        let is_other = |victim: &&Victim| victim.index() != leaver.index();
        if party != Party::Successor {
            sleep(Duration::from_millis(random.u64(..WINDOW_MS)));
        }
        let chosen = match party {
            Party::Leaver => steward,
            Party::Successor | Party::Others => {
                drop(steward);
                let stewards = (0..SUCCESSOR_POLLS).filter_map(|_| self.steward());
                Chosen::new(match party {
                    Party::Successor => stewards.filter(is_other).take(1).collect(),
                    _ => self.victims.iter().filter(is_other).collect(),
                })
            }
        };
        let victims = &chosen.victims;
        let seconds = |count| move || sleep(Duration::from_secs(count));
        match (party, blow) {
            // The leaver's node is busy unmounting, so its daemon is signalled from here.
            (Party::Leaver, Blow::Kill) => {
                let kill = || process::signal(daemon, Signal::KILL);
                self.hold(strike, FaultKind::Kill, victims, |_| Ok(()), kill)
            }
            (Party::Leaver, Blow::Pause(length)) => self.hold(
                strike,
                FaultKind::Pause,
                victims,
                |on| freeze(&[daemon], on),
                seconds(length),
            ),
            (_, Blow::Kill) => {
                kill(&chosen, strike, Cache::Deleted, &mut random);
                Ok(())
            }
            (_, Blow::Pause(length)) => self.pause(strike, &chosen, Scope::Daemon, length),
            (_, Blow::Cut(remote, length)) => {
                self.cut(strike, victims, remote, Direction::Both, length)
            }
            (_, Blow::Outage(length)) => {
                self.disturb_stores(strike, Strike::Outage("silent", length), None)
            }
        }
    }
}
