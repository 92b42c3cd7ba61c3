//! A local S3 service with a cloud store's latency, limits and faults. See `docs/local-store.md`.
//!
//! A request passes through `gate`, which delays, throttles, fails and counts it, then `s3s`, which
//! checks its signature and parses it, then `api`, which carries it out on the `disk`.

mod api;
mod disk;
mod gate;
mod ledger;
mod listing;
mod luck;
mod multipart;
mod profile;
mod rivals;
mod server;
mod settings;
mod summary;
mod timer;

pub use profile::Profile;
pub use server::{Args, Keys, Server, run};
pub use settings::{Milliseconds, Settings};
