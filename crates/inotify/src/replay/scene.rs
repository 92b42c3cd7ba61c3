//! What the replaying thread finds when it looks a name up.
//!
//! If a lookup contradicts the dentry that the kernel has for a name, the kernel drops that dentry,
//! which detaches whatever is mounted on it and breaks `getcwd` and `/proc/self/exe`. So the thread is
//! never lied to about a name under which the kernel may hold its present inode. Such a lookup fails instead, with
//! `ENOMEM`, which leaves the dentry alone.
//!
//! Finding out whether the kernel holds that inode takes no lease, since the kernel can have
//! learned a name only from this mount's own view.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use rustix::process::{getegid, geteuid};
use tarn_format::{Attributes, Ino, Kind};
use tarn_fs::{Errno, Error, Result, Stat};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::own_calls::NAME_BYTES;
use tarn_linux::threads::Thread;

use super::Replay;
use crate::hook::Shown;

/// Phantoms are numbered from here: above the later nodes of directories, and below the decoys that
/// a rename can be shown.
const FIRST_PHANTOM: u64 = 3 << 62;
const REFUSED: Error = Errno(libc::ENOMEM);

/// A node that stands for no inode. Its id says whether it is a directory.
#[derive(Clone, Copy)]
pub struct Phantom(NodeId);

/// What the lookups of the call that is being replayed are to find.
#[derive(Default)]
pub(crate) struct Scene {
    /// What to show at each name. Any other name is a step on the path, and shows the directory
    /// that the kernel has there.
    pub(crate) roles: Vec<(Dentry, Role)>,
    /// The names that the kernel has looked up for this call.
    pub(crate) looked_up: Vec<Dentry>,
    pub(crate) opens_for_writing: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Role {
    Absent,
    Phantom(Phantom),
    /// A real inode that does not have this name any more, or never had.
    Former(NodeId),
    /// The inode that has this name now, if the kernel holds it, and otherwise the phantom.
    Present(Phantom),
    /// A directory that has another name in the same parent. The kernel gives it this one instead.
    Borrowed(NodeId),
    /// Absent, since this directory has just been borrowed from here.
    Lent(NodeId),
    /// Absent, since this directory has stepped aside, unless it is back.
    Vacated(NodeId),
}

impl Phantom {
    /// The phantom that has this id, if any has.
    pub fn of(node: NodeId) -> Option<Self> {
        (node.0 >= FIRST_PHANTOM).then_some(Self(node))
    }

    pub(crate) fn node(self) -> NodeId {
        self.0
    }

    /// The answer to a lookup that finds the phantom. The daemon is shown as its owner, so the
    /// kernel lets the replaying thread do anything to it.
    pub fn entry(self) -> Shown {
        let Self(node) = self;
        let attributes = Attributes {
            kind: if node.0 % 2 == 1 { Kind::Directory } else { Kind::File },
            mode: 0o700,
            uid: geteuid().as_raw(),
            gid: getegid().as_raw(),
            links: 1,
            size: 0,
            allocated: 0,
            accessed: 0,
            modified: 0,
            changed: 0,
            device: 0,
            parent: Ino(0),
            version: 0,
        };
        (node, Stat { ino: Ino(node.0), attributes }, None)
    }
}

impl Replay {
    /// Makes a new phantom.
    pub fn phantom(&self, is_directory: bool) -> Phantom {
        let number = self.phantoms_made.fetch_add(1, Relaxed);
        Phantom(NodeId(FIRST_PHANTOM + 2 * number + u64::from(is_directory)))
    }

    /// Whether the call that is being replayed finds a real directory at `dentry`.
    pub fn shows_real_directory(&self, dentry: &Dentry) -> bool {
        matches!(self.role_of(dentry), Some(Role::Former(node)) if self.nodes.is_directory(node))
    }

    /// Fails unless the kernel has been shown the roles of the call that it is about to carry out.
    ///
    /// A rename on this mount can put a cached name in the place of one, just before the call. The kernel
    /// would then move that real directory, or mark it as dead.
    pub fn require_roles_shown(&self) -> Result<()> {
        let Scene { roles, looked_up, .. } = &*self.scene.lock();
        match roles.iter().all(|(at, _)| looked_up.contains(at)) {
            true => Ok(()),
            false => Err(Errno(libc::EBUSY)),
        }
    }

    fn role_of(&self, dentry: &Dentry) -> Option<Role> {
        self.scene.lock().roles.iter().find(|(at, _)| at == dentry).map(|(_, role)| *role)
    }

    /// Answers a lookup by the replaying thread.
    pub async fn lookup(&self, thread: Thread, dentry: Dentry) -> Result<Shown> {
        let _holding = self.notifier.holding(dentry.directory);
        let is_real = Phantom::of(dentry.directory).is_none() && dentry.name.len() < NAME_BYTES;
        let present = match is_real {
            true => {
                self.filesystem
                    .changes
                    .glimpse(self.nodes.ino(dentry.directory), &dentry.name)
                    .await
            }
            false => Ok(None),
        };
        let held = present.map_err(|_| REFUSED)?.and_then(|it| self.held_node(&dentry, it));
        let role = self.role_of(&dentry);
        self.scene.lock().looked_up.extend(role.map(|_| dentry.clone()));
        let node = match (role, held) {
            (Some(Role::Former(node)), _) if self.is_elsewhere(node, &dentry) => {
                return Err(REFUSED);
            }
            (Some(Role::Present(_)) | None, Some(node)) | (Some(Role::Former(node)), None) => node,
            (Some(Role::Borrowed(node)), None) => {
                let own = self.nodes.dentry_of(node).filter(|it| it.directory == dentry.directory);
                let (own, _pinned) = own.zip(self.nodes.pin(node)).ok_or(REFUSED)?;
                let entry = self.hook.look_up_directory(thread, node, &own).await;
                return entry.map_err(|_| REFUSED);
            }
            (Some(Role::Lent(node)), _) if held.is_none_or(|held| held == node) => {
                return Err(Errno(libc::ENOENT));
            }
            (Some(Role::Vacated(node)), _)
                if held.is_none_or(|held| held != node && self.nodes.is_stand_in(held)) =>
            {
                return Err(Errno(libc::ENOENT));
            }
            (Some(_), Some(_)) | (Some(Role::Lent(_) | Role::Vacated(_)), None) => {
                return Err(REFUSED);
            }
            (Some(Role::Absent), None) => return Err(Errno(libc::ENOENT)),
            (Some(Role::Phantom(phantom) | Role::Present(phantom)), None) => {
                return Ok(phantom.entry());
            }
            (None, None) => match self.nodes.directory_at(&dentry) {
                Some(node) => node,
                None => {
                    return self.hook.look_up_name(thread, &dentry).await.map_err(|_| REFUSED);
                }
            },
        };
        if self.scene.lock().opens_for_writing {
            // This is stored before the handles are looked at. So either we see that of an
            // `exec`, or that `exec` sees that the file is being opened, and waits.
            self.writing.store(node.0, SeqCst);
            let Stat { attributes, .. } =
                self.filesystem.inodes.stat(self.nodes.ino(node)).await.map_err(|_| REFUSED)?;
            if attributes.kind != Kind::File || self.nodes.is_executed(self.nodes.ino(node)) {
                return Err(REFUSED);
            }
        }
        // The node is pinned, since a directory that the kernel forgot meanwhile would come back
        // with no dentry.
        let _pinned = self.nodes.pin(node).ok_or(REFUSED)?;
        match is_real && self.nodes.is_directory(node) {
            true => self.hook.look_up_directory(thread, node, &dentry).await,
            false => self.hook.look_up_node(thread, node).await,
        }
        .map_err(|_| REFUSED)
    }

    /// Whether showing `node` at `dentry` would make the kernel move a directory.
    fn is_elsewhere(&self, node: NodeId, dentry: &Dentry) -> bool {
        self.nodes.is_directory(node) && self.nodes.dentry_of(node).is_some_and(|at| at != *dentry)
    }

    /// The node for which the kernel may have a dentry at `dentry`, where `present` is.
    pub(crate) fn held_node(&self, dentry: &Dentry, present: tarn_format::Entry) -> Option<NodeId> {
        match present.kind {
            Kind::Directory => {
                self.nodes.directory_at(dentry).filter(|node| self.nodes.ino(*node) == present.ino)
            }
            _ => Some(present.ino.into()).filter(|_| self.nodes.may_have_at(present.ino, dentry)),
        }
    }
}
