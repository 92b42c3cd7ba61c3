//! The subcommands, one to a file.

mod agent;
mod batch;
mod catch_up;
mod completions;
mod copy;
mod create;
mod credentials;
mod csi;
mod destroy;
mod detach;
mod diff;
mod expel;
mod export;
mod fork;
mod fsck;
mod gc;
mod history;
mod level;
mod list;
mod merge;
mod mount;
mod move_log;
mod preload;
mod quota;
mod read_only_keys;
mod rebuildable;
mod rejoin;
mod rekey;
mod restore;
mod rollback;
mod run;
mod snapshot;
mod status;
mod store;
mod top;
mod umount;
mod upgrade;
mod watch;

use tracing::Level;

use crate::failure::Failure;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create a volume, empty or from a local tree
    Create(create::Args),
    /// Create a volume that starts as another is now, or as its snapshot was, copying nothing
    Fork(fork::Args),
    /// Copy a volume into one that stands alone, in any bucket or store, or bring that up to date
    Copy(copy::Args),
    /// Free a paused fork from its ancestors, by copying what it shares with them
    Detach(detach::Args),
    /// Keep a volume's present state under a name, or list or delete such snapshots
    Snapshot(snapshot::Args),
    /// List the earlier points that a volume keeps, or change or purge what it keeps
    History(history::Args),
    /// List the paths that differ between two points, snapshots or forks
    Diff(diff::Args),
    /// Bring what a fork has changed into a mount of a relative
    Merge(merge::Args),
    /// Bring a file or a directory back into a mount, as it was earlier
    Restore(restore::Args),
    /// Put a paused volume back as it was earlier
    Rollback(rollback::Args),
    /// Show or change the most that a volume may hold
    Quota(quota::Args),
    /// Show or set whether keys that may only read can mount a volume while no other mount is up
    ReadOnlyKeys(read_only_keys::Args),
    /// Mount a volume, leaving its daemon in the background
    Mount(mount::Args),
    /// Save everything, unmount, and wait for the daemon to exit
    Umount(umount::Args),
    /// Make and watch this machine's mounts, for the commands that TARN_AGENT sends to it
    Agent(agent::Args),
    /// Serve volumes to Kubernetes, as a CSI driver
    Csi(csi::Args),
    /// Have a mount that has lapsed write again, without unmounting it
    Rejoin(rejoin::Args),
    /// Say that a machine is gone, so that its locks end now and its mounts stay lapsed
    Expel(expel::Args),
    /// Give a running mount the keys for the store that are in this command's variables
    Credentials(credentials::Args),
    /// Replace a mount's daemon with this build, while its programs go on
    Upgrade(upgrade::Args),
    /// Run a shell or a job whose closes do not wait for the store, and whose output does instead
    Run(run::Args),
    /// Run a command whose closes do not wait for the store, and then wait for all that it wrote
    Batch(batch::Args),
    /// Run a command whose stat calls are answered from shared memory, as they are in a run
    Preload(preload::Args),
    /// Mark directories such as node_modules, so that closes below them do not wait for the store
    Rebuildable(rebuildable::Args),
    /// List the volumes in a bucket, or the forks of a volume
    List(list::Args),
    /// Show who has a volume mounted, and what it holds
    Status(status::Args),
    /// Show a mount's operations, latencies, caches, leases and costs as they happen
    Top(top::Args),
    /// Print the paths that any mount of a volume changes
    Watch(watch::Args),
    /// Wait until a mount's inotify watches have heard of every change so far
    CatchUp(catch_up::Args),
    /// Compact a volume and delete what it no longer needs, as its mounts do by themselves
    Gc(gc::Args),
    /// Check a volume from the store alone, changing nothing
    Fsck(fsck::Args),
    /// Copy a volume's files into a local directory, without mounting it
    Export(export::Args),
    /// Give a paused volume another fast log, or none
    MoveLog(move_log::Args),
    /// Give a paused volume another key, or another server-side encryption
    Rekey(rekey::Args),
    /// Show or raise a volume's level, which decides what releases can mount it
    Level(level::Args),
    /// Delete a volume and all its files, for good
    Destroy(destroy::Args),
    /// Run a local S3 service with a cloud's latency, limits and faults
    #[command(after_help = store::EXAMPLES)]
    Store(tarn_localstore::Args),
    /// Print a script that completes these commands in a shell
    Completions(completions::Args),
}

impl Command {
    /// `grammar` describes the whole command line.
    pub(crate) fn run(self, grammar: fn() -> clap::Command) -> Result<(), Failure> {
        match self {
            Self::Create(args) => create::run(args),
            Self::Fork(args) => fork::run(args),
            Self::Copy(args) => copy::run(args),
            Self::Detach(args) => detach::run(args),
            Self::Snapshot(args) => snapshot::run(args),
            Self::History(args) => history::run(args),
            Self::Diff(args) => diff::run(args),
            Self::Merge(args) => merge::run(args),
            Self::Restore(args) => restore::run(args),
            Self::Rollback(args) => rollback::run(args),
            Self::Quota(args) => quota::run(args),
            Self::ReadOnlyKeys(args) => read_only_keys::run(args),
            Self::Mount(args) => mount::run(args),
            Self::Umount(args) => umount::run(args),
            Self::Agent(args) => agent::run(args),
            Self::Csi(args) => csi::run(args),
            Self::Expel(args) => expel::run(args),
            Self::Rejoin(args) => rejoin::run(args),
            Self::Credentials(args) => credentials::run(args),
            Self::Upgrade(args) => upgrade::run(args),
            Self::Run(args) => run::run(args),
            Self::Batch(args) => batch::run(args),
            Self::Preload(args) => preload::run(args),
            Self::Rebuildable(args) => rebuildable::run(args),
            Self::List(args) => list::run(args),
            Self::Status(args) => status::run(args),
            Self::Top(args) => top::run(args),
            Self::Watch(args) => watch::run(args),
            Self::CatchUp(args) => catch_up::run(args),
            Self::Gc(args) => gc::run(args),
            Self::Fsck(args) => fsck::run(args),
            Self::Export(args) => export::run(args),
            Self::MoveLog(args) => move_log::run(args),
            Self::Rekey(args) => rekey::run(args),
            Self::Level(args) => level::run(args),
            Self::Destroy(args) => destroy::run(args),
            Self::Store(args) => store::run(args),
            Self::Completions(args) => completions::run(args, grammar()),
        }
    }

    /// Services keep a log. The other commands say what they have to say as they end.
    pub(crate) fn log_level(&self) -> Level {
        match self {
            Self::Mount(_) | Self::Agent(_) | Self::Csi(_) | Self::Store(_) => Level::INFO,
            _ => Level::ERROR,
        }
    }
}
