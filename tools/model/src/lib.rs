//! A model of the protocol in `tarn-coordination`, checked exhaustively at small bounds.
//!
//! It is one model of the whole: the head, lanes, seals, leases, offers, read leases, changes of
//! steward, checkpointing and deletion. A [`Scenario`] bounds how often each kind of thing may
//! happen, and every order in which they can is then tried. Taking away any [`Rule`] breaks a
//! [`Promise`].
//!
//! The model has no policy. Where the code waits for a request, a recall or a timeout before it
//! grants, releases, seals or takes over, the model may do so at any moment. Nor is there a step
//! for a crash or a pause: that is a mount that takes no more steps, for ever or for a while.

mod action;
mod bounds;
mod check;
mod enabled;
mod environment;
mod history;
mod milestone;
mod mount;
mod network;
mod polling;
mod promise;
mod rule;
mod scenario;
mod steward;
mod store;
mod world;

pub use bounds::Bounds;
pub use check::{Counterexample, Outcome, check};
pub use milestone::Milestone;
pub use promise::Promise;
pub use rule::Rule;
pub use scenario::{SCENARIOS, Scenario};

/// A mount, and equally its writer id, its lane and its address.
type MountId = usize;
type Key = usize;

const MOUNTS_MAX: usize = 3;
const KEYS_MAX: usize = 2;
