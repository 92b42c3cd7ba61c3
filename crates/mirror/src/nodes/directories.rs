//! Where the kernel has each directory, and by which node.
//!
//! The kernel allows a directory node one name. To move that name it needs locks which it only tries
//! to take, and if anybody holds one the call fails with ESTALE. So no program is ever shown a node in
//! a new place. A lookup that finds a moved directory makes a new node, a *stand-in*, and then
//! `namespace/moves.rs` tries to bring the directory's *main node* there instead. The same keeps the
//! kernel from taking the source and the target of a rename for one directory, which would let two mounts
//! win that rename.
//!
//! A stand-in that a program uses becomes the main node, unless the directory is open by another
//! (`open_directories.rs`). The old one goes on working for those inside it.

use std::collections::{HashMap, HashSet};
use std::iter::successors;
use std::sync::atomic::Ordering::SeqCst;

use tarn_format::{Ino, Kind};
use tarn_fs::{RenameMode, Stat, Tenure};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::own_calls::NAME_BYTES;

use super::Nodes;
use super::succession::MainNodes;
use crate::node::Node;
use crate::order::ReplyMark;
use crate::place::{Position, Standing};
use crate::timing::{STORING_TIME, UNSETTLED};

/// A directory's second and later nodes are numbered from here. No inode has so high a number,
/// since that would take two billion mounts.
const FIRST_ALIAS: u64 = 1 << 63;
/// Set in the number of such a node if it is a limbo.
const LIMBO: u64 = 1 << 61;

/// Whether `node` is a place where directories wait, and through which no program may pass.
pub fn is_limbo(node: NodeId) -> bool {
    (FIRST_ALIAS + LIMBO..FIRST_ALIAS + 2 * LIMBO).contains(&node.0)
}

#[derive(Default)]
pub(crate) struct Directories {
    /// The node that the kernel was last shown at each dentry. That node knows its dentry too.
    pub(crate) by_dentry: HashMap<Dentry, NodeId>,
    pub(crate) main: MainNodes,
    aliases_made: u64,
    /// No RENAME with a greater number has moved a directory.
    last_rename: u64,
}

/// What a rename's caller adds to its names.
#[derive(Clone, Copy, Default)]
pub struct Renaming {
    /// The number of its request, if that can yet fail.
    pub request: Option<u64>,
    /// The directory that the kernel is known to move. A move of ours may have taken that out of the record, or put another in its place.
    pub source: Option<NodeId>,
}

impl Directories {
    /// Takes in one of a predecessor's nodes.
    pub(super) fn inherit(&mut self, id: NodeId, node: &Node) {
        let dentry = node.place.dentry.as_deref().filter(|_| node.is_directory());
        self.by_dentry.extend(dentry.map(|dentry| (dentry.clone(), id)));
        self.aliases_made = self.aliases_made.max(id.0.saturating_sub(FIRST_ALIAS) & !LIMBO);
        self.last_rename = self.last_rename.max(node.place.renamed_by.unwrap_or(0));
    }
}

impl Nodes {
    /// The inode that `node` stands for.
    pub fn ino(&self, node: NodeId) -> Ino {
        let alias = || self.nodes.get(&node).map(|node| node.ino);
        (node.0 >= FIRST_ALIAS).then(alias).flatten().unwrap_or(Ino(node.0))
    }

    /// Follows a rename on this mount, which the kernel applies to its own names.
    pub fn note_renamed(&self, from: &Dentry, to: &Dentry, mode: RenameMode, call: Renaming) {
        let directories = &mut self.directories.lock();
        let [recorded, target] = [from, to].map(|dentry| self.vacate(directories, dentry));
        if target.is_some() {
            [from, to].into_iter().for_each(|dentry| self.note_replaced(dentry));
        }
        let back = target.filter(|_| mode == RenameMode::Exchange);
        for (directory, old, new) in [(call.source.or(recorded), from, to), (back, to, from)] {
            let Some(directory) = directory else { continue };
            self.dentry_of(directory).map(|other| self.vacate(directories, &other));
            self.with(directory, |Node { place, .. }| {
                (place.last_name, place.renamed_by) = (Some(Box::new(old.clone())), call.request);
            });
            directories.last_rename = directories.last_rename.max(call.request.unwrap_or(0));
            self.put(directories, directory, new.clone());
        }
    }

    /// Puts back what the RENAME `request` has moved, since the kernel is being told that it has failed.
    pub fn undo_rename(&self, request: u64) {
        let directories = &mut self.directories.lock();
        if request > directories.last_rename {
            return;
        }
        let origin = |node: &mut Node| {
            node.place.renamed_by.take_if(|it| *it == request).and(node.place.last_name.clone())
        };
        let moved = Vec::from_iter(directories.by_dentry.iter().filter_map(|(at, directory)| {
            Some((*directory, at.clone(), self.with(*directory, origin)?))
        }));
        moved.iter().for_each(|(_, at, _)| _ = self.vacate(directories, at));
        for (directory, _, origin) in moved {
            self.vacate(directories, &origin);
            self.put(directories, directory, *origin);
        }
    }

    /// Follows the removal of the directory at `dentry` on this mount.
    pub fn note_removed(&self, dentry: &Dentry) {
        self.vacate(&mut self.directories.lock(), dentry);
        self.note_removal_in(dentry.directory);
    }

    /// Notes that the kernel is about to mark some directory in `parent` as dead. That is the one which its caller has
    /// found, and other lookups may have shown anything at that name since.
    pub fn note_removal_in(&self, parent: NodeId) {
        self.with(parent, |node| node.place.removed_in_at = Some(self.observer.now()));
    }

    /// Whether that may have been `directory`. It is then shown to no program, until [`Self::note_alive`].
    pub fn may_be_dead(&self, directory: NodeId) -> bool {
        self.with(directory, |node| node.place.strayed).is_some_and(|(parent, since)| {
            self.nodes.get(&parent).is_none_or(|it| it.place.removed_in_at >= Some(since))
        })
    }

    /// Notes that the kernel has moved `directory`, and does not take it for removed.
    pub fn note_alive(&self, directory: NodeId) {
        self.with(directory, |node| node.place.strayed = None);
    }

    /// Whether the names that lead to `directory` have been found true in `tenure`.
    pub fn is_rooted(&self, directory: NodeId, tenure: Tenure) -> bool {
        directory == NodeId::ROOT || self.with(directory, |it| it.place.rooted_in == Some(tenure))
    }

    /// Notes that they have.
    pub fn note_rooted(&self, directory: NodeId, tenure: Tenure) {
        self.with(directory, |node| node.place.rooted_in = Some(tenure));
    }

    /// Sees to it that `directory`'s inode gets a new node, since the kernel takes this one for removed.
    pub fn note_dead(&self, directory: NodeId) {
        self.void_claims(directory);
        let directories = &mut self.directories.lock();
        self.dentry_of(directory).map(|dentry| self.vacate(directories, &dentry));
        self.with(directory, |node| {
            (node.place.is_dead, node.place.is_stand_in) = (true, false);
            if directories.main.get(&node.ino) == Some(&directory) {
                directories.main.remove(&node.ino);
            }
        });
    }

    /// Sees to it that `directory` is not shown at `dentry` again.
    pub fn displace(&self, directory: NodeId, dentry: &Dentry) {
        let directories = &mut self.directories.lock();
        if directories.by_dentry.get(dentry) == Some(&directory) {
            self.vacate(directories, dentry);
        }
    }

    /// The directory that the kernel has at `dentry`, whatever is there now.
    pub fn directory_at(&self, dentry: &Dentry) -> Option<NodeId> {
        self.directories.lock().by_dentry.get(dentry).copied()
    }

    /// Like [`Self::directory_at`], unless a lookup has told the kernel that no directory is there any more.
    pub fn directory_found_at(&self, dentry: &Dentry) -> Option<NodeId> {
        self.directory_at(dentry).filter(|node| !self.with(*node, |node| node.place.is_missed))
    }

    /// Notes a lookup that has found nothing at `dentry`, or something other than a directory.
    pub fn note_no_directory_at(&self, dentry: &Dentry) {
        if let Some(directory) = self.directories.lock().by_dentry.get(dentry) {
            self.with(*directory, |node| node.place.is_missed = true);
        }
    }

    /// The node that a lookup of `dentry` will show if it finds `stat`, unless it has to make a new one.
    pub fn likely_node(&self, dentry: &Dentry, stat: &Stat) -> NodeId {
        let first = NodeId::from(stat.ino);
        if stat.attributes.kind != Kind::Directory || self.is_at(first, dentry) {
            return first;
        }
        self.directory_at(dentry).filter(|node| self.ino(*node) == stat.ino).unwrap_or(first)
    }

    /// The name that the kernel has for `directory`, even if it has dropped that.
    pub fn last_name_of(&self, directory: NodeId) -> Option<Vec<u8>> {
        self.with(directory, |node| {
            Some(node.place.dentry.as_ref().or(node.place.last_name.as_ref())?.name.clone())
        })
    }

    /// The directories that the kernel has in any of `parents`. This looks at all that it has anywhere.
    pub fn directories_in(&self, parents: &HashSet<NodeId>) -> Vec<(Dentry, NodeId)> {
        let directories = self.directories.lock();
        let found = directories.by_dentry.iter().filter(|(at, _)| parents.contains(&at.directory));
        found.map(|(dentry, node)| (dentry.clone(), *node)).collect()
    }

    /// Where the kernel has `directory`, its parent and so on, as far as that is known.
    pub fn dentries_of(&self, directory: NodeId) -> Vec<Dentry> {
        let directories = self.directories.lock();
        let dentries =
            successors(self.dentry_of(directory), |child| self.dentry_of(child.directory));
        // Dentries that are out of date can make a loop.
        dentries.take(directories.by_dentry.len()).collect()
    }

    /// Whether a program's path from the root can lead to `directory`.
    pub fn has_path(&self, directory: NodeId) -> bool {
        let dentries = self.dentries_of(directory);
        dentries.last().is_some_and(|top| top.directory == NodeId::ROOT)
            && dentries.iter().all(|dentry| dentry.name.len() < NAME_BYTES)
    }

    /// The nearest of `directory` and its ancestors that has no name. That is usually the root.
    pub fn top_of(&self, directory: NodeId) -> NodeId {
        self.dentries_of(directory).last().map_or(directory, |top| top.directory)
    }

    /// Runs `action` on the node by which the kernel is to know the directory `ino` at `dentry`.
    pub(super) fn with_directory_node<T>(
        &self,
        dentry: &Dentry,
        ino: Ino,
        action: impl FnOnce(NodeId, &mut Node) -> T,
    ) -> (NodeId, T) {
        let first = NodeId::from(ino);
        if let Some(mut node) =
            self.nodes.get_mut(&first).filter(|it| it.place.dentry.as_deref() == Some(dentry))
        {
            node.place.is_missed = false;
            return (first, action(first, &mut node));
        }
        let directories = &mut self.directories.lock();
        let known = self.vacate(directories, dentry);
        if known.is_some_and(|known| self.ino(known) != ino) {
            self.note_replaced(dentry);
        }
        let id = match known {
            Some(known) if self.ino(known) == ino => known,
            _ if self.nodes.contains_key(&first) => {
                directories.aliases_made += 1;
                NodeId(FIRST_ALIAS + directories.aliases_made)
            }
            _ => first,
        };
        let has_main = self.main_in(directories, ino).is_some();
        let is_stand_in =
            Some(id) != known && has_main && self.is_main_in(directories, dentry.directory);
        if !has_main && id != first && self.is_dead(first) {
            directories.main.insert(ino, id);
        }
        let outcome = {
            let mut node = self.entry(id, ino);
            node.place.is_stand_in |= is_stand_in;
            action(id, &mut node)
        };
        self.put(directories, id, dentry.clone());
        (id, outcome)
    }

    /// The node by which programs know the directory `ino`, if the kernel holds one.
    pub fn main_node(&self, ino: Ino) -> Option<NodeId> {
        self.main_in(&self.directories.lock(), ino)
    }

    /// Notes that a program uses `directory`, so that the main node, if that is another, misses its events.
    pub fn note_used(&self, directory: NodeId) {
        if let Some(main) = self.main_node(self.ino(directory)).filter(|it| *it != directory) {
            self.with(main, |node| node.place.bypassed_at = Some(self.observer.now()));
        }
    }

    /// Whether a change that has just been stored may have been made by another node of `directory`.
    pub fn may_be_bypassed(&self, directory: NodeId) -> bool {
        self.main_node(self.ino(directory)).is_some_and(|main| main != directory)
            || self.with(directory, |node| {
                node.place.bypassed_at.is_some_and(|at| self.observer.now() < at + STORING_TIME)
            })
    }

    /// Whether `node` was made because its directory's main node is elsewhere, and no program has used it.
    pub fn is_stand_in(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.place.is_stand_in)
    }

    /// Makes a stand-in the main node, unless it has given way already or has a rival.
    pub fn promote(&self, stand_in: NodeId) {
        if self.rival_of(stand_in).is_some() {
            return;
        }
        let directories = &mut self.directories.lock();
        self.with(stand_in, |node| {
            if std::mem::take(&mut node.place.is_stand_in) && node.place.dentry.is_some() {
                directories.main.insert(node.ino, stand_in);
            }
        });
    }

    /// Makes `directory` the main node, unless the kernel takes it for removed.
    pub fn make_main(&self, directory: NodeId) {
        let directories = &mut self.directories.lock();
        self.with(directory, |node| {
            if !node.place.is_dead {
                node.place.is_stand_in = false;
                if directories.main.insert(node.ino, directory).is_some_and(|it| it != directory) {
                    node.place.bypassed_at = Some(self.observer.now());
                }
            }
        });
    }

    /// Whether `node` may take the dentry of `other`.
    pub fn outranks(&self, node: NodeId, other: NodeId) -> bool {
        self.ino(node) == self.ino(other)
            && (self.is_stand_in(other) || (node != other && self.is_open(node)))
    }

    /// Where the kernel has `directory`, if it holds that node.
    pub fn position(&self, directory: NodeId) -> Option<Position> {
        self.nodes.get(&directory).map(|node| node.place.position)
    }

    /// What [`Self::begin_move`] needs to tell that no call has relied on the parent since.
    pub fn standing(&self, directory: NodeId) -> Standing {
        self.with(directory, |node| node.place.standing())
    }

    /// Notes that `parent` is the true one of `directory`. Returns false if its node has left that.
    pub fn confirm_position(&self, directory: NodeId, parent: NodeId) -> bool {
        self.with(directory, |node| {
            let is_there = node.place.position.parent == parent;
            node.place.confirmations = node.place.confirmations.wrapping_add(is_there.into());
            is_there
        })
    }

    /// Takes `directory` from its dentry, which it returns, unless it has lost its `position` or its `standing`.
    pub fn begin_move(
        &self,
        directory: NodeId,
        position: Position,
        standing: Option<Standing>,
    ) -> Option<Option<Dentry>> {
        let directories = &mut self.directories.lock();
        let dentry = self.with(directory, |node| {
            (node.place.position == position
                && standing.is_none_or(|it| it == node.place.standing()))
            .then(|| {
                node.place.position.parent = NodeId::default();
                node.place.lose_dentry(self.observer.now())
            })
        })?;
        dentry.as_ref().map(|dentry| directories.by_dentry.remove(dentry));
        Some(dentry)
    }

    /// Puts `directory` back where [`Self::begin_move`] has found it, unless a rename has placed it since.
    pub fn abandon_move(&self, directory: NodeId, parent: NodeId, dentry: Option<Dentry>) {
        let directories = &mut self.directories.lock();
        if self.position(directory).is_some_and(|it| it.parent == NodeId::default()) {
            self.place(directories, directory, parent, dentry);
        }
    }

    /// Notes that the kernel has `directory` in `parent`. It is to be shown at `dentry` from now on,
    /// unless another node has a better right to that.
    pub fn end_move(&self, directory: NodeId, parent: NodeId, dentry: Option<Dentry>) {
        self.place(&mut self.directories.lock(), directory, parent, dentry);
    }

    fn place(
        &self,
        directories: &mut Directories,
        directory: NodeId,
        parent: NodeId,
        dentry: Option<Dentry>,
    ) {
        self.with(directory, |node| node.place.position.parent = parent);
        let is_safe = |it: &Dentry| it.name.len() >= NAME_BYTES || !self.may_be_dead(directory);
        let Some(dentry) = dentry.filter(|it| !self.is_dead(directory) && is_safe(it)) else {
            return;
        };
        if directories.by_dentry.get(&dentry).is_none_or(|other| self.outranks(directory, *other)) {
            self.vacate(directories, &dentry);
            self.dentry_of(directory).map(|former| self.vacate(directories, &former));
            self.put(directories, directory, dentry);
        }
    }

    /// Like [`Self::introduce`], for the limbo in `directory`, whose `stat` it shares.
    pub fn introduce_limbo(&self, directory: NodeId, stat: &Stat, mark: ReplyMark) -> NodeId {
        let (directories, dentry) = (&mut self.directories.lock(), Self::limbo_dentry(directory));
        let limbo = directories.by_dentry.get(&dentry).copied().unwrap_or_else(|| {
            directories.aliases_made += 1;
            NodeId(FIRST_ALIAS + LIMBO + directories.aliases_made)
        });
        self.name((limbo, &mut self.entry(limbo, stat.ino)), stat, mark);
        self.put(directories, limbo, dentry);
        limbo
    }

    /// Where the limbo in `directory` is. Its name is too long for a real one.
    pub fn limbo_dentry(directory: NodeId) -> Dentry {
        Dentry { directory, name: vec![b'-'; NAME_BYTES + 1] }
    }

    /// Notes that overlayfs uses `directory`, and returns whether that is news.
    pub(crate) fn note_layer(&self, directory: NodeId) -> bool {
        let is_known = self.is_in_layer(directory);
        self.has_had_layer.store(true, SeqCst);
        self.with(directory, |node| node.place.is_layer = true);
        !is_known
    }

    /// Whether overlayfs may hold `directory`. It would follow the node if that moved, under its old path.
    pub fn is_in_layer(&self, directory: NodeId) -> bool {
        self.has_had_layer.load(SeqCst)
            && self.lineage(directory).any(|node| self.with(node, |node| node.place.is_layer))
    }

    /// `directory`, the parent that the kernel has for it, and so on.
    pub fn lineage(&self, directory: NodeId) -> impl Iterator<Item = NodeId> {
        // As in `dentries_of`, there can be a loop.
        let depth_max = self.directories.lock().by_dentry.len() + 2;
        successors(Some(directory), |child| Some(self.position(*child)?.parent)).take(depth_max)
    }

    /// Whether one directory has lately taken the name of another in `parent`.
    pub(crate) fn is_unsettled(&self, parent: NodeId) -> bool {
        self.with(parent, |node| {
            node.place.replaced_in_at.is_some_and(|at| self.observer.now() < at + UNSETTLED)
        })
    }

    /// Makes the directory that holds `dentry` count as unsettled for a while.
    pub(crate) fn note_replaced(&self, dentry: &Dentry) {
        self.with(dentry.directory, |parent| {
            parent.place.replaced_in_at = Some(self.observer.now())
        });
    }

    fn main_in(&self, directories: &Directories, ino: Ino) -> Option<NodeId> {
        let first = Some(ino.into()).filter(|first| self.has(*first) && !self.is_dead(*first));
        directories.main.get(&ino).copied().or(first)
    }

    /// Whether the kernel takes `directory` for removed, though it is not.
    pub fn is_dead(&self, directory: NodeId) -> bool {
        self.with(directory, |node| node.place.is_dead)
    }

    fn is_main_in(&self, directories: &Directories, node: NodeId) -> bool {
        self.main_in(directories, self.ino(node)).is_none_or(|main| main == node)
    }

    fn put(&self, directories: &mut Directories, directory: NodeId, dentry: Dentry) {
        self.with(directory, |node| {
            (node.place.position.parent, node.place.is_missed) = (dentry.directory, false);
            node.place.position.replies = node.place.position.replies.wrapping_add(1);
            node.place.dentry = Some(Box::new(dentry.clone()));
            node.place.strayed.take_if(|_| dentry.name.len() < NAME_BYTES);
        });
        directories.by_dentry.insert(dentry, directory);
    }

    /// Returns the node that was at `dentry`, which then has none.
    fn vacate(&self, directories: &mut Directories, dentry: &Dentry) -> Option<NodeId> {
        let directory = directories.by_dentry.remove(dentry)?;
        self.with(directory, |node| node.place.lose_dentry(self.observer.now()));
        Some(directory)
    }
}
