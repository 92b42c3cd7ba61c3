//! The log-structured index: sorted runs of compressed blocks, read lazily.
//!
//! A [`RunWriter`] makes a run. An [`Index`] answers a mount's lookups from a stack of runs, out
//! of a bounded cache. A [`Merge`] reads a whole stack once, in order, and caches nothing.

mod block;
mod cache;
mod index;
mod level;
mod merge;
mod run;
mod scan;
mod writer;

pub use index::{Index, Loaded};
pub use level::levels;
pub use merge::{Gap, Gaps, Merge};
pub use scan::Miss;
pub use writer::{RunWriter, stored_bytes};
