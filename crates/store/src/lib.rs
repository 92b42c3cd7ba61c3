//! The object store: single requests ([`Backend`]), and patient operations built on them
//! ([`Store`]). Keys are relative to the volume's prefix.

mod backend;
mod bucket;
mod congestion;
mod copies;
mod encryption;
mod error;
mod fast_log;
mod head_encryption;
mod latency;
mod lease;
mod memory;
mod meter;
mod places;
mod provisional;
mod races;
mod relatives;
mod store;
mod terms;
mod turnstile;
mod unanswered;

pub use backend::{
    Backend, Clock, Condition, Listed, Listing, Object, Page, Progress, RequestError, Version,
};
pub use bucket::{Created, ProbeError, Urgency};
pub use congestion::Health;
pub use copies::Copies;
pub use error::StoreError;
pub use fast_log::ConnectToLog;
pub use lease::{Lease, LeaseInForce};
pub use memory::MemoryBackend;
pub use meter::Usage;
pub use provisional::ProvisionalHead;
pub use relatives::{ConnectToVolume, stray_key};
pub use store::Store;
