//! Checking a call's permissions again, within its transaction.
//!
//! The kernel has allowed the call, but by its own copy of the attributes, and for the inodes that
//! its lookups found. Another mount may have changed either since. We cannot simply judge in its place,
//! since we may not see all of a caller's groups and capabilities. So each [`Right`] is settled thus:
//!
//! 1. If the kernel can only have gone by the values that the transaction has read, its verdict stands.
//! 2. Otherwise we apply the same rule, to the rights that `/proc` shows of the caller.
//!
//! So a call is refused, though a disk would allow it, only if it rests on rights that `/proc` does not show: those
//! that io_uring or a stacked filesystem lends to a thread, or any if `/proc` is another pid namespace's.
//!
//! That the kernel has allowed a call by one owner shows nothing about another, not even for user 0: a
//! capability reaches only the users of its holder's namespace.
//!
//! The kernel checks a call on a descriptor by the owner that it has cached. So a `chown` waits until
//! every kernel that has the inode open has the new owner (`Mirror::impose_owner`).

mod right;
pub(crate) mod set_id;

use tarn_format::{Attributes, Ino, Kind};
use tarn_fs::{
    AttributeChanges, Errno, NewNode, Permissions, Place, RenameMode, Result, SetTime, Stat,
};
use tarn_linux::dentry::NodeId;
use tarn_mirror::{Nodes, Protection};

use self::right::Right;
pub(crate) use self::right::{GROUP_EXECUTES, SET_GROUP, SET_USER, STICKY, protection};
use self::set_id::bits_lost;
use crate::caller::{Caller, READ, SEARCH, WRITE};

/// The check of one request. Drop it before the reply lets the kernel check another call on the same nodes.
pub(crate) struct Check<'a> {
    nodes: &'a Nodes,
    pub(crate) caller: Caller,
    /// The nodes that the request names. Its caller holds their locks exclusively.
    locked: [NodeId; 2],
}

impl Drop for Check<'_> {
    fn drop(&mut self) {
        for node in self.locked {
            self.nodes.copy(node, |copy| copy.note_check_ended());
        }
    }
}

impl<'a> Check<'a> {
    /// A request that names only one node gives it twice.
    pub(crate) fn new(nodes: &'a Nodes, caller: Caller, locked: [NodeId; 2]) -> Self {
        Self { nodes, caller, locked }
    }

    /// Whether the caller has `right` over one of the inodes that the request names. Fails if that cannot be judged.
    fn has(&self, right: Right, inode: &Stat) -> Result<bool> {
        if self.kernel_knew(right, inode) || right.is_held_by(self.caller, &inode.attributes) {
            return Ok(true);
        }
        if self.caller.is_fully_seen() { Ok(false) } else { Err(right.refusal()) }
    }

    fn require(&self, right: Right, inode: &Stat) -> Result<()> {
        if self.has(right, inode)? { Ok(()) } else { Err(right.refusal()) }
    }

    /// Fails unless the caller has `right` over what is at `place`. The request does not say which inode
    /// the kernel found there, so its verdict is of no use.
    fn require_at(&self, right: Right, place: &Place<'_>) -> Result<()> {
        match &place.occupant {
            Some(it) if !right.is_held_by(self.caller, &it.attributes) => Err(right.refusal()),
            _ => Ok(()),
        }
    }

    /// Whether all the attributes that the kernel may have gone by are as good for `right` as `inode`'s.
    fn kernel_knew(&self, right: Right, inode: &Stat) -> bool {
        let actual = Protection::from(&inode.attributes);
        let carries_over = |checked| right.carries_over(self.caller, checked, actual);
        let mut nodes = self.nodes_of(inode.ino).peekable();
        nodes.peek().is_some()
            && nodes.all(|node| self.nodes.copy(node, |copy| copy.all_checked(carries_over)))
    }

    fn nodes_of(&self, ino: Ino) -> impl Iterator<Item = NodeId> {
        self.locked.into_iter().filter(move |node| self.nodes.ino(*node) == ino)
    }

    /// What it takes to put something else at `place`, or nothing.
    fn vacate(&self, place: &Place<'_>) -> Result<()> {
        self.require(Right::ChangeNames, &place.directory)?;
        let Attributes { mode, uid, .. } = place.directory.attributes;
        let is_guarded = mode & STICKY != 0 && !self.caller.is_user(uid);
        if is_guarded { self.require_at(Right::Evict, place) } else { Ok(()) }
    }

    /// A directory that gets another parent must itself be writable, as its `..` changes.
    fn reparent(&self, place: &Place<'_>) -> Result<()> {
        match &place.occupant {
            Some(it) if it.attributes.kind == Kind::Directory => {
                self.require_at(Right::Write, place)
            }
            _ => Ok(()),
        }
    }

    /// The set-id bits that `changes` clears. The kernel leaves this rule to us.
    fn cleared_by(&self, changes: &AttributeChanges, file: &Attributes) -> Result<u16> {
        let lost = bits_lost(self.caller, file) & changes.cleared_mode;
        if lost == 0 || changes.size.is_some() || self.caller.owns(file) {
            return Ok(lost);
        }
        // If this announces a write, that will clear them.
        if changes.is_empty() { Ok(0) } else { Err(Errno(libc::EPERM)) }
    }
}

impl Permissions for Check<'_> {
    fn has_access(&self, inode: &Attributes) -> bool {
        let may = |access| self.caller.may_access(inode, access);
        self.caller.is_user(inode.uid)
            || if inode.kind == Kind::Directory { may(SEARCH) } else { may(READ) || may(WRITE) }
    }

    fn make(&self, directory: &Stat, node: &NewNode) -> Result<u16> {
        let right = if node.kind == Kind::Socket { Right::Bind } else { Right::ChangeNames };
        self.require(right, directory)?;
        let runs_as_group = SET_GROUP | GROUP_EXECUTES;
        let gains_group = node.kind != Kind::Directory
            && node.mode & runs_as_group == runs_as_group
            && directory.attributes.mode & SET_GROUP != 0;
        let is_denied = gains_group && !self.has(Right::InheritSetGroup, directory)?;
        Ok(if is_denied { node.mode & !SET_GROUP } else { node.mode })
    }

    fn link(&self, file: &Stat, directory: &Stat) -> Result<()> {
        self.require(Right::Link, file).and(self.require(Right::ChangeNames, directory))
    }

    fn remove(&self, place: &Place<'_>) -> Result<()> {
        self.vacate(place)
    }

    fn rename(&self, from: &Place<'_>, to: &Place<'_>, mode: RenameMode) -> Result<()> {
        self.vacate(from)?;
        self.vacate(to)?;
        if from.directory.ino != to.directory.ino {
            self.reparent(from)?;
            if mode == RenameMode::Exchange {
                self.reparent(to)?;
            }
        }
        Ok(())
    }

    fn set_attributes(&self, inode: &Stat, changes: AttributeChanges) -> Result<AttributeChanges> {
        let AttributeChanges { mut mode, uid, gid, size, accessed, modified, .. } = changes;
        if let Some(user) = uid {
            self.require(Right::GiveToUser(user, gid), inode)?;
        }
        // Whoever may give it to another user may give it to any group.
        if let Some(group) = gid.filter(|_| uid.is_none_or(|user| self.caller.is_user(user))) {
            self.require(Right::GiveToGroup(group), inode)?;
        }
        match (accessed, modified) {
            (None, None) => {}
            _ if size.is_some() => {}
            (Some(SetTime::Now), Some(SetTime::Now)) => self.require(Right::Touch, inode)?,
            _ => self.require(Right::Own, inode)?,
        }
        if let Some(mode) = &mut mode {
            self.require(Right::Own, inode)?;
            if *mode & SET_GROUP != 0 && !self.has(Right::SetGroup, inode)? {
                *mode &= !SET_GROUP;
            }
        }
        let cleared_mode = match changes.cleared_mode {
            0 => 0,
            _ => self.cleared_by(&changes, &inode.attributes)?,
        };
        Ok(AttributeChanges { mode, cleared_mode, ..changes })
    }

    /// The other names are guarded by capabilities that do not depend on the inode. And the kernel
    /// removes a file's capabilities on behalf of anybody who writes to it.
    fn change_xattr(&self, inode: &Stat, name: &[u8], is_removal: bool) -> Result<()> {
        if name.starts_with(b"user.") {
            if inode.attributes.kind == Kind::Directory && inode.attributes.mode & STICKY != 0 {
                self.require(Right::AnnotateSticky, inode)?;
            }
            self.require(Right::Annotate, inode)?;
        } else if name == tarn_fs::CAPABILITIES && !is_removal {
            self.require(Right::Empower, inode)?;
        }
        Ok(())
    }
}
