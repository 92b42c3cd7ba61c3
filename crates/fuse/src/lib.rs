//! The FUSE adapter: Tarn as the Linux kernel sees it.
//!
//! `requests` decodes what the kernel asks, and `adapter` carries it out on a
//! [`tarn_fs::Filesystem`]. The rest keeps the kernel's own state honest: `cache` its names and
//! attributes, `nodes` its pages, and `write_calls` the `write()` calls that it cuts into pieces.

mod adapter;
mod cache;
mod convert;
mod double_vision;
mod lingering;
mod lock_owners;
mod meter;
mod mount;
mod mount_table;
mod moves;
mod nodes;
mod notifier;
mod own_calls;
mod requests;
mod sentinel;
mod threads;
mod write_calls;

pub use meter::Timings;
pub use mount::{Mount, MountOptions, Serving};
pub use mount_table::{MountEntry, Unmount, resolve};
