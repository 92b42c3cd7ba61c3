//! What the kernel has cached of a mount, and how that is kept true while other mounts change the volume.
//!
//! [`Nodes`] is the record. Each request reports to it what the kernel is being told, or has shown itself to have:
//!
//! | module | what it records of a node |
//! | --- | --- |
//! | `copy` | The mode, owner and size, and the replies that could still put older ones back. |
//! | `file` | The pages, and the handles through which they could be mapped. |
//! | `links` | A file's names, and the kernel's count of them. |
//! | `place` | Where a directory is. |
//! | `family`, `expiry` | The names that are cached in a directory. |
//! | `receipts` | Proof that a reply has been taken, on which the others rest. |
//!
//! [`Mirror`] decides from that record what must happen before a reply may be sent.
//!
//! This crate does no I/O. It has the time and the states of threads from an [`Observer`], and hands each
//! [`Action`] and each wait to a [`Driver`]. So `tests/seeds` can run it against a model of the kernel.

mod copy;
mod driver;
mod expiry;
mod family;
mod file;
mod links;
mod mirror;
mod node;
mod nodes;
mod order;
mod place;
mod receipts;
pub mod timing;

pub use copy::{KernelCopy, Protection};
pub use driver::{Action, Driver, HeldLock, Locking, Observer, Refresh};
pub use file::Access;
pub use links::Shown;
pub use mirror::Mirror;
pub use nodes::directories::{Renaming, is_limbo};
pub use nodes::links::Unlinking;
pub use nodes::open_directories::Claim;
pub use nodes::{Nodes, Pinned, Settings};
pub use order::ReplyMark;
pub use place::{Position, Standing};
pub use receipts::{Receipt, Sending, Unconditional, Unsent};
