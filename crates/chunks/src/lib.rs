//! Reads immutable objects through bounded caches, peers and read-ahead.
//!
//! Objects are cached in fixed spans. A span comes from the first of these that has it: memory,
//! the disk, the peer responsible for it, the store. None of the first three is trusted: every
//! frame is checked as it is read, and one that fails is fetched again from the store itself.
//!
//! The forks on a machine fetch what they have inherited once (`turns`), and leave it to the disk (`scopes`).
//!
//! A cold read costs the same wait for a megabyte as for a byte, so the work here is guessing
//! what comes next: from where reads fall (`read_ahead`), and from the last resume (`hint`). When
//! neither helps, it fetches the small files of whole subtrees (`reader::small_files`).

mod catalog;
mod counters;
mod decoded;
mod disk;
mod fetcher;
mod hint;
mod lru;
mod memory;
mod peeks;
mod peer_server;
mod peers;
mod private_file;
mod read_ahead;
mod reader;
mod scopes;
mod slots;
mod sources;
mod span;
mod tasks;
mod tree;
mod turns;
mod window;

use std::path::PathBuf;

use tarn_format::{Damaged, ObjectId, WriterId};
use tarn_store::StoreError;

pub use catalog::{Listed, is_small_and_settled};
pub use counters::Counters;
pub use private_file::open_private;
pub use reader::Reader;
pub use slots::default_disk_bytes;
pub use tree::Tree;
pub use window::WINDOW_BYTES_MIN;

/// How much to cache, and where.
#[derive(Clone, Debug)]
pub struct CacheConfig {
    /// The bound on cached bytes in memory.
    pub memory_bytes: u64,
    /// A directory and the bound on its size; with none, only memory is used.
    pub disk: Option<(PathBuf, u64)>,
}

/// Another mount of the volume.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    /// Its id.
    pub writer: WriterId,
    /// Where it listens.
    pub address: String,
}

/// Why stored bytes could not be had.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ReadError {
    /// It is not in the store. Upkeep may have moved what it held: look again in a newer index.
    #[error("object {0} is missing")]
    Missing(ObjectId),
    /// The store itself returned bad bytes.
    #[error("object {0} is damaged: {1}")]
    Damaged(ObjectId, Damaged),
    /// The store did not answer, or refused.
    #[error(transparent)]
    Store(StoreError),
}
