//! The FUSE adapter: Tarn as the Linux kernel sees it.
//!
//! `mount` connects to the kernel, `readers` take its requests, `requests` decodes them, and `adapter`
//! and `namespace` carry them out on a [`tarn_fs::Filesystem`]. A `close()` goes from `requests` to `adapter/handles/close.rs`.
//!
//! The kernel believes that it alone changes the tree. So the adapter lets it cache no attribute and no
//! file's name, and makes `read` bypass its pages. The other modules deal with what the kernel still does:
//!
//! | module | what the kernel would do without it |
//! | --- | --- |
//! | [`tarn_mirror`], through `driver` | It would go by a file's old mode or size, map its old pages, or use an unlinked inode that has been reclaimed. |
//! | `sentinel` | It would go on mapping those pages once the daemon has been stopped or killed. |
//! | `permissions` | It would allow a change by a mode, an owner or a name that another mount has since changed. |
//! | `cached_names` | It would walk through a directory that another mount has moved. |
//! | `namespace` | It would leave a moved directory in its old parent, with its locks and watches. |
//! | `bypass` | It would write a mapped page back over a newer `write()`. |
//! | `rename_race` | It would let two mounts win one rename. |
//! | `write_calls` | It would cut a `write()` into pieces, between which a commit could fall. |
//! | `missing_requests` | It would end a killed `write()` just as it ends one that returns a short count. |
//! | `replay` | It would raise no inotify events for other mounts' changes. |
//!
//! Those modules act on the kernel through `notifier` and `own_calls`, and see its callers through `threads`.

mod adapter;
mod bulk_stat;
mod bypass;
mod cached_names;
mod caller;
mod database_names;
mod driver;
mod ioctls;
mod kernel_cache;
mod lost_locks;
mod meter;
mod missing_requests;
mod mount;
mod namespace;
mod open_inodes;
mod permissions;
mod read_calls;
mod rename_race;
mod replay;
mod requests;
mod twins;
mod write_calls;

pub use bulk_stat::{Stamp, bulk_stat};
pub use ioctls::{Batch, Run, count_losses, set_rebuildable};
pub use meter::Timings;
pub use mount::{Mount, Serving};
pub use mount_table::{MountEntry, Unmount, mount_points, resolve};
pub use sentinel::serve_if_sentinel;
pub use tarn_linux::mount::{MountOptions, Place};
pub use tarn_linux::mount_lock::MountLock;
use tarn_linux::{dentry, device, mount_table, notifier, own_calls, sentinel, sharded, threads};
pub use twins::keep_twins_in;
