//! Where in its tree the kernel has a node. `nodes/directories.rs` explains stand-ins and main nodes.

use std::time::Duration;

use tarn_fs::Tenure;
use tarn_linux::dentry::{Dentry, NodeId};

#[derive(Default)]
pub(crate) struct Place {
    /// Where the kernel has the node. It is kept only for a directory, and for a file whose name the
    /// settings ask for.
    pub(crate) dentry: Option<Box<Dentry>>,
    pub(crate) position: Position,
    /// How often a call has found the directory in its true parent.
    pub(crate) confirmations: u32,
    /// It was made because the directory's main node is elsewhere, and no program has used it.
    pub(crate) is_stand_in: bool,
    /// The kernel takes the directory for removed, though it is not.
    pub(crate) is_dead: bool,
    /// The last lookup of its dentry found no directory, so a call on that name leaves this one alone.
    pub(crate) is_missed: bool,
    /// In which parent the directory has lost its dentry, and when. A call there may still have had hold of it.
    pub(crate) strayed: Option<(NodeId, Duration)>,
    /// When a call last removed or replaced a directory in this one.
    pub(crate) removed_in_at: Option<Duration>,
    /// The tenure in which the names of the directory and of all above it were last found true.
    pub(crate) rooted_in: Option<Tenure>,
    /// overlayfs has been seen to use the directory.
    pub(crate) is_layer: bool,
    /// Where the kernel last found a file. It is kept only by a daemon that cannot open one by its node id.
    /// For a directory, it is the last dentry that it has lost.
    pub(crate) last_name: Option<Box<Dentry>>,
    /// The RENAME that has last moved the directory, from `last_name`.
    pub(crate) renamed_by: Option<u64>,
    /// The directory in which the kernel has been shown a file, or the inner `None` if there are several.
    pub(crate) shown_in: Option<Option<NodeId>>,
    /// When one directory last took the name of another in this directory.
    pub(crate) replaced_in_at: Option<Duration>,
    /// When a program last asked for its attributes, as it does to add a watch.
    pub(crate) checked_at: Option<Duration>,
    /// When a program last used another node of this directory.
    pub(crate) bypassed_at: Option<Duration>,
}

/// Where the kernel has a directory's node.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Position {
    /// What `..` leads to, even once the node has lost its name. It is no node during a move.
    pub parent: NodeId,
    /// Counts the replies that could make the kernel put the node somewhere.
    pub(crate) replies: u32,
}

/// A node's parent, and how often that has been found true. While it lasts, no call relies on a newer parent.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Standing(NodeId, u32);

impl Place {
    pub(crate) fn standing(&self) -> Standing {
        Standing(self.position.parent, self.confirmations)
    }

    pub(crate) fn lose_dentry(&mut self, now: Duration) -> Option<Dentry> {
        let dentry = self.dentry.take()?;
        self.strayed.get_or_insert((dentry.directory, now));
        Some(*self.last_name.insert(dentry).clone())
    }
}
