//! Jobs on a whole volume that need no mount: create, fork, copy, detach, check, export, roll back, destroy and move its log.

mod abandonment;
mod access;
mod access_list;
mod catalogue;
mod chunk_check;
mod content;
mod copy;
mod create;
mod deletion;
mod descriptor;
mod destroy;
mod detach;
mod diff;
mod error;
mod export;
mod first_contact;
mod fork;
mod fsck;
mod groups;
pub mod guarded_path;
mod head;
mod history;
mod hold;
mod import;
mod inode;
mod lease;
mod lineage;
mod lookup;
mod losses;
mod merge;
mod moment;
mod move_log;
mod pins;
mod problem;
mod purge;
mod recovery;
mod rekey;
mod restore;
mod retire;
mod rollback;
mod scratch;
mod sizes;
mod snapshot_directories;
mod snapshot_name;
mod snapshots;
mod source;
mod state;
mod stored_view;

pub use abandonment::await_solitude;
pub use access::{Writing, check_access};
pub use catalogue::{ListedVolume, VolumeState, list_forks, list_volumes};
pub use copy::{Copied, copy};
pub use create::{Settings, create};
pub use deletion::Destroyed;
pub use destroy::{delete_snapshot, destroy, destroy_unfinished, sweep_after};
pub use detach::{Detached, detach};
pub use diff::{Change, Difference, Measure, diff};
pub use error::VolumeError;
pub use export::{Exported, export};
pub use first_contact::{first_contact, read_first};
pub use fork::mounted::{UNMADE_FORK, Unfinished, fork_to_mount};
pub use fork::{Source as Parent, Vacancy, fork, fork_into};
pub use fsck::{Depth, Report, fsck};
pub use history::{Points, open_point};
pub use hold::Hold;
pub use lineage::container_of;
pub use losses::list_losses;
pub use merge::{Exclusions, Merge, Merged, Side, merge};
pub use move_log::{Moved, Uncheckpointed, check_at_rest, move_log};
pub use problem::Problem;
pub use purge::{
    Outset, check_purged, forget_merges, pass_epochs_of, release_dead_pins, sweep_old_logs,
};
pub use recovery::{Stalled, recover};
pub use rekey::rekey;
pub use restore::{Existing, Restored, restore};
pub use retire::release_stale_pins;
pub use rollback::{RolledBack, rollback};
pub use sizes::{Sizes, count_sizes, count_stored_bytes};
pub use snapshot_name::SnapshotName;
pub use snapshots::{
    ListedSnapshot, SnapshotState, find_snapshot, list_snapshots, open_snapshot, take_snapshot,
};
pub use source::Owner;
pub use stored_view::current_head;

/// How far a copy into or out of a volume has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// How many files, directories and other inodes there are.
    pub inodes: u64,
    /// The file bytes copied so far.
    pub bytes_done: u64,
    /// The file bytes to copy, not counting holes.
    pub bytes_total: u64,
}

/// Is told of each step that a copy makes.
pub type OnProgress<'a> = &'a (dyn Fn(Progress) + Sync);
