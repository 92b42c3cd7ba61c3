//! Checking a call's permissions again, within its transaction.
//!
//! The kernel has allowed the call, but by its own copy of the attributes, and for the inodes that
//! its lookups found. Another mount may have changed either since. We cannot simply judge in its place,
//! since we may not see all of a caller's groups and capabilities. So each [`Right`] is settled thus:
//!
//! 1. If the kernel can only have gone by the values that the transaction has read, its verdict stands.
//! 2. Otherwise we apply the same rule, to what we can see of the caller.
//! 3. If we would refuse a caller who may have more than we see, the kernel is given the true values, and
//!    the call fails with ESTALE. The kernel then makes it again if it names a path, and 1 applies.
//!
//! That the kernel has allowed a call by one owner shows nothing about another, not even for user 0: a
//! capability reaches only the users of its holder's namespace.
//!
//! The kernel makes no call on a descriptor again, and checks it by the owner that it has cached. So a
//! `chown` waits until every kernel that has the inode open has the new owner (`KernelCache::impose_owner`).

mod referrals;
mod reservations;
mod right;

use std::collections::{BTreeMap, HashMap};

use parking_lot::Mutex;
use tarn_format::{Attributes, Ino, Kind};
use tarn_fs::{
    AttributeChanges, Errno, NewNode, Permissions, Place, RenameMode, Result, SetTime, Stat,
};

use self::referrals::{Referral, Referrals};
use self::reservations::Reservations;
use self::right::Right;
pub(crate) use self::right::{GROUP_EXECUTES, SET_GROUP, SET_USER, STICKY, protection};
use crate::adapter::bits_lost;
use crate::cached_names::CachedNames;
use crate::caller::Caller;
use crate::dentry::{Dentry, NodeId};
use crate::kernel_cache::KernelCache;
use crate::nodes::{Nodes, Protection};

/// Starts checks, and remembers what they have referred to the kernel.
pub(crate) struct Checks {
    cache: &'static KernelCache,
    pub(crate) referrals: Referrals,
    reservations: Reservations,
}

/// The check of one request.
pub(crate) struct Check {
    checks: &'static Checks,
    pub(crate) caller: Caller,
    /// The nodes that the request names. Its caller holds their locks exclusively.
    locked: [NodeId; 2],
    doubts: Mutex<Doubts>,
}

/// What the kernel must have before it makes the call again.
#[derive(Default)]
struct Doubts {
    nodes: Vec<NodeId>,
    /// Those that must not change meanwhile, each with whether the call itself changes it.
    kept: BTreeMap<NodeId, bool>,
    /// The names over whose inodes the caller needs a right that we cannot see.
    occupants: HashMap<Dentry, Ino>,
}

impl Checks {
    pub(crate) fn new(cache: &'static KernelCache, cached_names: &'static CachedNames) -> Self {
        Self {
            cache,
            referrals: Referrals::new(cache, cached_names),
            reservations: Reservations::default(),
        }
    }

    /// A request that names only one node gives it twice. Pass its outcome to [`Check::end`].
    pub(crate) fn begin(&'static self, caller: Caller, locked: [NodeId; 2]) -> Check {
        Check { checks: self, caller, locked, doubts: Mutex::default() }
    }
}

impl Check {
    /// Call this last, before the reply lets the kernel check another call on the same nodes.
    pub(crate) async fn end<T>(&self, outcome: Result<T>) -> Result<T> {
        let Checks { cache, referrals, reservations } = self.checks;
        for node in self.locked {
            reservations.note_call((node, self.caller.user));
        }
        let mut is_sent_back = false;
        if let Err(errno) = &outcome {
            let mut doubts = std::mem::take(&mut *self.doubts.lock());
            is_sent_back = *errno == Errno(libc::ESTALE) && !doubts.nodes.is_empty();
            // The second try is checked against both nodes again, so a change of the other would fail it too.
            for node in self.locked {
                if !doubts.kept.is_empty() && !doubts.kept.contains_key(&node) {
                    doubts.kept.insert(node, !cache.nodes.is_directory(node));
                    doubts.nodes.push(node);
                }
            }
            if is_sent_back {
                // A new request would queue behind the mounts that wait for an earlier one.
                self.end_reservations();
                for (node, to_change) in doubts.kept {
                    self.reserve(node, to_change).await;
                }
                for ino in doubts.occupants.values() {
                    reservations.end(((*ino).into(), self.caller.user));
                    self.reserve((*ino).into(), !cache.nodes.is_directory((*ino).into())).await;
                }
            }
            for node in doubts.nodes {
                cache.nodes.copy(node, |copy| copy.note_lock_taken(node));
                // This is rare, and would make every request's future several times as large.
                Box::pin(cache.catch_up(node, Some(self.caller.thread))).await?;
            }
            for (dentry, ino) in doubts.occupants.into_iter().filter(|_| is_sent_back) {
                // It may have changed before it was kept.
                let Ok(stat) = Box::pin(cache.filesystem.inodes.stat(ino)).await else { continue };
                let referral = Referral { dentry, ino, protection: (&stat.attributes).into() };
                Box::pin(referrals.make(referral, self.locked)).await;
            }
        }
        for node in self.locked {
            cache.nodes.copy(node, |copy| copy.note_check_ended());
        }
        if is_sent_back {
            // A lapsed mount would refuse the second try anyway, and can keep no inode for it.
            cache.filesystem.inodes.check_lease()?;
        }
        outcome
    }

    /// Lets other mounts have the inodes that are kept for this user's calls while it awaits `round`, in which they
    /// read `node`. The attributes in the reply must be read afterwards.
    pub(crate) async fn yield_during(&self, node: NodeId, round: impl Future<Output = ()>) {
        let was_kept = self.end_reservations();
        round.await;
        if was_kept {
            self.reserve(node, true).await;
        }
    }

    async fn reserve(&self, node: NodeId, to_change: bool) {
        let (inodes, ino) = (&self.checks.cache.filesystem.inodes, self.nodes().ino(node));
        if let Some(reservation) = Box::pin(inodes.reserve(ino, to_change)).await {
            self.checks.reservations.keep((node, self.caller.user), reservation);
        }
    }

    /// Returns whether there were any.
    fn end_reservations(&self) -> bool {
        let end = |node| self.checks.reservations.end((node, self.caller.user));
        self.locked.map(end).contains(&true)
    }

    /// Whether the caller has `right` over one of the inodes that the request names.
    fn has(&self, right: Right, inode: &Stat) -> Result<bool> {
        if self.kernel_knew(right, inode) || right.is_held_by(self.caller, &inode.attributes) {
            return Ok(true);
        }
        if self.caller.is_fully_seen() {
            return Ok(false);
        }
        // ESTALE would be the end of such a call.
        if right.is_checked_once() && self.was_fetched_for(right, inode) {
            return Ok(true);
        }
        let mut doubts = self.doubts.lock();
        doubts.nodes.extend(self.nodes_of(inode.ino));
        doubts.kept.extend(self.nodes_of(inode.ino).take(1).map(|it| (it, !right.is_for_names())));
        Err(Errno(libc::ESTALE))
    }

    fn require(&self, right: Right, inode: &Stat) -> Result<()> {
        if self.has(right, inode)? { Ok(()) } else { Err(right.refusal()) }
    }

    /// Fails unless the caller has `right` over what is at `place`, which the request does not name.
    fn require_at(&self, right: Right, place: &Place<'_>) -> Result<()> {
        let Some(Stat { ino, attributes }) = &place.occupant else { return Ok(()) };
        self.checks.reservations.note_call(((*ino).into(), self.caller.user));
        if right.is_held_by(self.caller, attributes) {
            return Ok(());
        }
        if self.caller.is_fully_seen() {
            return Err(right.refusal());
        }
        let directory = self.nodes_of(place.directory.ino).next().ok_or(right.refusal())?;
        let dentry = Dentry { directory, name: place.name.to_vec() };
        self.doubts.lock().occupants.insert(dentry.clone(), *ino);
        let is_guarded = |it: Protection| it.mode & STICKY != 0 && it.uid != self.caller.user;
        if matches!(right, Right::Evict)
            && self.all_checked(place.directory.ino, is_guarded)
            && self.checks.referrals.has_shown_only_owner(&dentry, attributes.into())
        {
            return Ok(());
        }
        let referral = Referral { dentry, ino: *ino, protection: attributes.into() };
        if self.kernel_knew(Right::ChangeNames, &place.directory)
            && self.checks.referrals.stands(&referral)
        {
            return Ok(());
        }
        let mut doubts = self.doubts.lock();
        doubts.nodes.push(directory);
        doubts.kept.entry(directory).or_insert(false);
        Err(Errno(libc::ESTALE))
    }

    /// Whether all the attributes that the kernel may have gone by are as good for `right` as `inode`'s.
    fn kernel_knew(&self, right: Right, inode: &Stat) -> bool {
        let actual = Protection::from(&inode.attributes);
        self.all_checked(inode.ino, |checked| right.carries_over(self.caller, checked, actual))
    }

    /// Whether the kernel has gone by attributes that it fetched during the call, and not by an old owner.
    fn was_fetched_for(&self, right: Right, inode: &Stat) -> bool {
        let (actual, user) = (Protection::from(&inode.attributes), self.caller.user);
        let has_actual = |node| self.nodes().copy(node, |copy| copy.has_protection(actual));
        let is_current = || self.nodes_of(inode.ino).any(has_actual);
        let is_fair = || self.all_checked(inode.ino, |it| it.uid != user || actual.uid == user);
        match right.is_granted_to_cached_owner() {
            // So it is to a namespace's root, for any owner in that namespace. That the kernel has the
            // present owner by now shows nothing, since another thread may have fetched it.
            true => self.kernel_knew(Right::Own, inode),
            false => is_fair() || is_current(),
        }
    }

    fn all_checked(&self, ino: Ino, holds: impl Fn(Protection) -> bool) -> bool {
        let mut nodes = self.nodes_of(ino).peekable();
        nodes.peek().is_some()
            && nodes.all(|node| self.nodes().copy(node, |copy| copy.all_checked(&holds)))
    }

    fn nodes(&self) -> &Nodes {
        &self.checks.cache.nodes
    }

    fn nodes_of(&self, ino: Ino) -> impl Iterator<Item = NodeId> {
        self.locked.into_iter().filter(move |node| self.nodes().ino(*node) == ino)
    }

    /// What it takes to put something else at `place`, or nothing.
    fn vacate(&self, place: &Place<'_>) -> [Result<()>; 2] {
        let Attributes { mode, uid, .. } = place.directory.attributes;
        let is_guarded = mode & STICKY != 0 && uid != self.caller.user;
        let unguarded = if is_guarded { self.require_at(Right::Evict, place) } else { Ok(()) };
        [self.require(Right::ChangeNames, &place.directory), unguarded]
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
        let may_clear = || self.caller.owns(file) || self.caller.passes_for_root();
        if lost == 0 || changes.size.is_some() || may_clear() {
            return Ok(lost);
        }
        match changes.is_empty() {
            // If this announces a write, that will clear them.
            true => Ok(0),
            false if self.caller.is_fully_seen() => Err(Errno(libc::EPERM)),
            // Whoever may change the owner could take the file first.
            false => Ok(lost),
        }
    }
}

impl Permissions for Check {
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
        self.vacate(place).into_iter().collect()
    }

    /// Every part is checked even after one has failed, since the kernel starts again only once.
    fn rename(&self, from: &Place<'_>, to: &Place<'_>, mode: RenameMode) -> Result<()> {
        let mut outcome = [self.vacate(from), self.vacate(to)].into_iter().flatten().collect();
        if from.directory.ino != to.directory.ino {
            outcome = Result::and(outcome, self.reparent(from));
            if mode == RenameMode::Exchange {
                outcome = outcome.and(self.reparent(to));
            }
        }
        outcome
    }

    fn set_attributes(&self, inode: &Stat, changes: AttributeChanges) -> Result<AttributeChanges> {
        let AttributeChanges { mut mode, uid, gid, size, accessed, modified, .. } = changes;
        if let Some(user) = uid {
            self.require(Right::GiveToUser(user, gid), inode)?;
        }
        // Whoever may give it to another user may give it to any group.
        if let Some(group) = gid.filter(|_| uid.is_none_or(|user| user == self.caller.user)) {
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
