//! The keys and signals that the front has for the command, and may pass on only once the keeper has admitted them.

use nix::sys::signal::Signal;
use nix::unistd::Pid;

use crate::link::{Link, Order};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Arrival {
    /// So many of the terminal's bytes.
    Keys(usize),
    /// For a process, or for a group if that is negative.
    Signal(Pid, Signal),
}

/// The keeper is asked one question at a time, which covers all that had come by then.
#[derive(Default)]
pub(crate) struct Arrivals {
    asked: Vec<Arrival>,
    unasked: Vec<Arrival>,
}

impl Arrivals {
    pub(crate) fn hold(&mut self, arrival: Arrival, keeper: &Link) {
        // The kernel too keeps only one of each signal.
        if matches!(arrival, Arrival::Keys(_)) || !self.unasked.contains(&arrival) {
            self.unasked.push(arrival);
        }
        self.ask(keeper);
    }

    /// What the keeper's answer was for.
    pub(crate) fn take_admitted(&mut self, keeper: &Link) -> Vec<Arrival> {
        let admitted = std::mem::take(&mut self.asked);
        self.ask(keeper);
        admitted
    }

    fn ask(&mut self, keeper: &Link) {
        if self.asked.is_empty() && !self.unasked.is_empty() {
            self.asked = std::mem::take(&mut self.unasked);
            keeper.send(&Order::Admit);
        }
    }
}
