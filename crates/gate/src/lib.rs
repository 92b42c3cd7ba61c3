//! Runs a command so that nothing leaves it until a barrier has been passed.
//!
//! The `front` is the process that the caller started. It forks the `keeper`, which starts the command
//! (`launch`) with stand-ins for its `terminal` and its `inherited` descriptors, in a network of its own
//! (`net`). Each `relay` reads what would leave, waits at the `gate`, and only then writes it.
//! This crate knows nothing of what a barrier waits for. journal/run.md has the alternatives.

mod cookie;
pub mod foreground;
mod front;
mod gate;
mod group;
mod inherited;
mod job;
mod joining;
mod keeper;
mod launch;
mod link;
mod members;
mod net;
mod parting;
mod plan;
mod relay;
mod session;
mod signals;
mod terminal;
mod user;
mod witnesses;

pub use front::run;
pub use gate::{Gate, Passing, Shut};
pub use joining::{Door, Guest, Place};
pub use members::is_member;
pub use net::{Network, NetworkOptions, User};
pub use plan::{Account, Barrier, Failure, Plan};
