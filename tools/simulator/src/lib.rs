//! Deterministic simulation: the shipping filesystem, on simulated machines, under faults.
//!
//! Several mounts run on one thread and one virtual clock, so a seed replays a run exactly. A
//! [`Plan`] says what their programs do and what goes wrong; [`run()`] carries it out, and holds
//! every answer against the promises.

mod activity;
mod chronicle;
mod client;
mod dice;
mod fault;
mod history;
mod judge;
mod machine;
mod plan;
mod reference;
mod run;
mod striking;
#[cfg(test)]
mod tests;
mod workload;
mod world;

pub use activity::{Activity, Workload};
pub use fault::{Fault, Side, Strike, Target};
pub use machine::network::CutKind;
pub use machine::process::Hardware;
pub use machine::store::{Outage, Service};
pub use plan::{Ending, Plan};
pub use run::{Outcome, run};
