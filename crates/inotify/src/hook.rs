//! What the replay needs of the daemon that answers the mount's requests.

use std::collections::HashSet;

use async_trait::async_trait;
use tarn_format::Ino;
use tarn_fs::{Result, Stat};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::Thread;
use tarn_mirror::Unsent;

/// The answer to a lookup, and what must be held until that has been sent.
pub type Shown = (NodeId, Stat, Option<Unsent>);

/// The daemon's ordinary lookups, which record what the kernel is shown.
#[async_trait]
pub trait Hook: Send + Sync {
    /// Finds what is at `dentry` now.
    async fn look_up_name(&self, thread: Thread, dentry: &Dentry) -> Result<Shown>;

    /// Finds `node`, whatever name was asked for.
    async fn look_up_node(&self, thread: Thread, node: NodeId) -> Result<Shown>;

    /// The same, but fails unless the kernel has that directory at `dentry`.
    async fn look_up_directory(
        &self,
        thread: Thread,
        node: NodeId,
        dentry: &Dentry,
    ) -> Result<Shown>;

    /// Makes `call` once the kernel has to look each of `dentries` up, unless that could take long. It blocks until then.
    fn while_uncached(&self, dentries: &[Dentry], call: Box<dyn FnOnce() + '_>);

    /// Has the kernel take a name for `directory`, or for the ancestor that has lost its own. It blocks until then,
    /// and returns false if that cannot be done.
    fn make_way_to(&self, directory: NodeId) -> bool;

    /// Makes `call` while `directory` has stepped aside, to the dentry that it is given, where nobody hears of it. It blocks until the directory is back.
    fn while_aside(&self, directory: NodeId, call: Box<dyn FnOnce(Dentry) + '_>);

    /// Makes `call` while the kernel is not following the move of `directory` to `goal` for a program. It blocks until then.
    fn while_unmoved(&self, directory: Ino, goal: &Dentry, call: Box<dyn FnOnce() + '_>);

    /// Learns which inodes are watched, whenever that changes.
    fn note_watched(&self, inodes: HashSet<Ino>);

    /// Whether `process` is a member of a run on this mount.
    fn is_in_run(&self, process: Thread) -> bool;

    /// Waits until a file has been released since this last returned.
    async fn await_release(&self);
}
