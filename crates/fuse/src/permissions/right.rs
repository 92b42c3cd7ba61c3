//! Linux's rules for who may change what.

use std::fs;

use rustix::thread::CapabilitySet;
use tarn_format::{Attributes, Kind};
use tarn_fs::{Errno, Error};
use tarn_mirror::Protection;

use crate::caller::{Caller, READ, SEARCH, WRITE};

pub(crate) const SET_USER: u16 = libc::S_ISUID as u16;
pub(crate) const SET_GROUP: u16 = libc::S_ISGID as u16;
pub(crate) const STICKY: u16 = libc::S_ISVTX as u16;
pub(crate) const GROUP_EXECUTES: u16 = libc::S_IXGRP as u16;

/// Something that a caller may or may not do to an inode.
#[derive(Clone, Copy)]
pub(super) enum Right {
    /// Add names to a directory, and remove them.
    ChangeNames,
    /// Add a socket to a directory.
    Bind,
    /// Make a set-group-id program that takes a directory's group.
    InheritSetGroup,
    /// Take it out of somebody else's sticky directory.
    Evict,
    Write,
    /// Give it another name.
    Link,
    /// Change its mode, or choose its times.
    Own,
    /// Make it set-group-id.
    SetGroup,
    /// Set both its times to the present.
    Touch,
    /// Give it to a user, in a call that may name a group too.
    GiveToUser(u32, Option<u32>),
    GiveToGroup(u32),
    /// Change its `user.` attributes.
    Annotate,
    /// Change those of a sticky directory, which takes this as well.
    AnnotateSticky,
    /// Give it capabilities.
    Empower,
}

impl Right {
    /// Whether what can be seen of `caller` gives them this right.
    pub(super) fn is_held_by(self, caller: Caller, inode: &Attributes) -> bool {
        let (is_owner, has) = (caller.is_user(inode.uid), |it| caller.has_over(it, inode));
        match self {
            Self::ChangeNames | Self::Bind => caller.may_access(inode, WRITE | SEARCH),
            Self::InheritSetGroup | Self::SetGroup => {
                caller.is_in_group(inode.gid) || has(CapabilitySet::FSETID)
            }
            Self::Evict => is_owner || has(CapabilitySet::FOWNER),
            Self::Write | Self::Annotate => caller.may_access(inode, WRITE),
            Self::Link => {
                let runs_as_group = SET_GROUP | GROUP_EXECUTES;
                let is_plain = inode.kind == Kind::File
                    && inode.mode & SET_USER == 0
                    && inode.mode & runs_as_group != runs_as_group;
                caller.owns(inode)
                    || is_plain && caller.may_access(inode, READ | WRITE)
                    || protection("hardlinks") == 0
            }
            Self::Own | Self::AnnotateSticky => caller.owns(inode),
            Self::Touch => caller.owns(inode) || caller.may_access(inode, WRITE),
            Self::GiveToUser(user, _) => is_owner && user == inode.uid || has(CapabilitySet::CHOWN),
            Self::GiveToGroup(group) => {
                is_owner && (group == inode.gid || caller.is_in_group(group))
                    || has(CapabilitySet::CHOWN)
            }
            Self::Empower => has(CapabilitySet::SETFCAP),
        }
    }

    /// Whether a caller whom the kernel has allowed by `checked` is thereby allowed by `actual`.
    pub(super) fn carries_over(
        self,
        caller: Caller,
        checked: Protection,
        actual: Protection,
    ) -> bool {
        let (same_user, same_group) = (checked.uid == actual.uid, checked.gid == actual.gid);
        match self {
            Self::Own | Self::AnnotateSticky => same_user,
            Self::SetGroup => same_group,
            // An owner may name the file's own group without being in it, and no other.
            Self::GiveToGroup(group) if caller.is_user(actual.uid) => {
                same_group && same_user || checked.gid != group
            }
            // A call can name only the ids of its caller's namespace, which a capability reaches.
            Self::GiveToUser(user, group) => {
                (same_user || actual.uid == user) && (same_group || Some(actual.gid) == group)
            }
            Self::GiveToGroup(_) | Self::Empower => same_user && same_group,
            Self::ChangeNames | Self::Bind => {
                let allows = |mode: u16, shift| mode >> shift & (WRITE | SEARCH) == WRITE | SEARCH;
                let is_kept = |shift| !allows(checked.mode, shift) || allows(actual.mode, shift);
                same_user
                    && same_group
                    && checked.mode & STICKY == actual.mode & STICKY
                    && [6, 3, 0].into_iter().all(is_kept)
            }
            _ => checked == actual,
        }
    }

    pub(super) fn refusal(self) -> Error {
        match self {
            Self::ChangeNames | Self::Bind | Self::Write | Self::Touch | Self::Annotate => {
                Errno(libc::EACCES)
            }
            _ => Errno(libc::EPERM),
        }
    }
}

/// The level of the machine's setting `fs.protected_NAME`. If it cannot be read it is taken to be on.
pub(crate) fn protection(name: &str) -> u8 {
    let level = fs::read_to_string(format!("/proc/sys/fs/protected_{name}")).ok();
    level.and_then(|level| level.trim().parse().ok()).unwrap_or(1)
}
