//! Keeping `..` true.
//!
//! The kernel follows `..` by itself, to the parent under which it has the directory. But it first checks
//! that the caller may search that directory, for which it sends a GETATTR. **That is answered only once the
//! kernel has the directory in its true parent.** If that is out of our reach, the directory is put in
//! limbo instead. Work inside it then goes on, and only a path that leaves it by `..` fails.
//!
//! Any parent is true enough that the directory has had since the GETATTR came. Otherwise moves could outrun
//! every try. But the node never goes back to an older parent than one on which another call has relied.

use std::collections::HashSet;
use std::sync::Arc;

use tarn_format::{Ino, Kind};
use tarn_fs::{Errno, Result, Stat};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::Thread;
use tarn_mirror::{Pinned, Standing, is_limbo};
use tokio::time::sleep;

use super::Namespace;
use super::moves::{Obstacle, Outcome, Route};
use super::rename_race::Prelude;
use crate::timing::LOOK_INTERVAL;

/// How often a move is tried before the call that waits for it fails.
pub(super) const TRIES_MAX: usize = 200;
/// The same for a caller that cannot be seen, and so may hold the lock that is in the way.
const UNSEEN_TRIES_MAX: usize = 24;
/// How often it is tried before a caller is turned back, if it may hold the directory's lock.
const TRIES_BEFORE_TURNING_BACK: usize = 2;
/// How many more tries a caller that cannot be seen gets, if its lookups do not suggest that it holds a lock.
const BYSTANDER_TRIES: usize = 8;
/// How often a parent must prove to be out of reach, since other moves can make it seem so.
pub(super) const UNREACHABLE_TRIES_MAX: usize = 4;
/// How many tries other moves may outrun, before a place without a name will do.
const OUTRUNS_MAX: usize = 16;
const NAMES_PER_FETCH: usize = 512;

impl Namespace {
    /// Call this for each GETATTR of `directory` by a program, and reply only if it returns `Ok`.
    pub(crate) async fn confirm_parent(
        self: &Arc<Self>,
        thread: Thread,
        directory: NodeId,
        stat: &Stat,
        prelude: Option<Prelude>,
    ) -> Result<()> {
        if let Some(Prelude::FileRename(target)) = &prelude
            && let Some(target) = self.nodes.directory_found_at(target)
        {
            Box::pin(self.refuse_rename_onto_ancestor(thread, directory, target)).await?;
        }
        if directory != stat.ino.into() {
            self.nodes.note_used(directory);
        }
        if !self.is_in_parent(directory, stat) || self.nodes.is_stand_in(directory) {
            // Boxed, or the future of every GETATTR would have room for all this.
            let mut following =
                Box::pin(self.follow_parent(thread, directory, stat.clone(), prelude.is_some()));
            // It waits for other calls, and for calls of our own, which have deadlines of their own.
            Box::pin(self.filesystem.unless_outage_lasts(following.as_mut())).await??;
        }
        self.confirm_ancestors(thread, directory).await
    }

    /// Fails a rename from `directory` onto `target`, if that is above it by another node. The kernel looks for that by
    /// comparing nodes, and would go on to give EISDIR.
    async fn refuse_rename_onto_ancestor(
        &self,
        caller: Thread,
        directory: NodeId,
        target: NodeId,
    ) -> Result<()> {
        let above =
            self.nodes.lineage(directory).find(|it| self.nodes.ino(*it) == self.nodes.ino(target));
        if above.is_none_or(|it| it == target) {
            return Ok(());
        }
        match caller.waiting_call().await {
            Some(call) if call.replaces() => Err(Errno(libc::ENOTEMPTY)),
            Some(_) => Ok(()),
            // It may be an exchange, for which that would be as wrong.
            None => Err(Errno(libc::ESTALE)),
        }
    }

    pub(super) fn is_in_parent(&self, directory: NodeId, stat: &Stat) -> bool {
        let is_true =
            |parent| !is_limbo(parent) && self.nodes.ino(parent) == stat.attributes.parent;
        directory == NodeId::ROOT
            || self.nodes.position(directory).is_none_or(|position| {
                is_true(position.parent) && self.nodes.confirm_position(directory, position.parent)
            })
    }

    async fn follow_parent(
        self: &Arc<Self>,
        caller: Thread,
        directory: NodeId,
        mut stat: Stat,
        follows_lookup: bool,
    ) -> Result<()> {
        self.contests.turn_back_if_queued(caller, directory)?;
        let call = caller.waiting_call().await;
        let is_rename = call.map(|call| call.renames());
        let takes_lock = call
            .is_some_and(|call| call.changes_names() || call.checks_under_lock() || call.binds());
        let has_given_way = self.give_way_to_main_node(caller, call, directory).await?;
        // It could not lock the directory from inside.
        if call.is_some_and(|call| call.enters_directory()) && self.nodes.is_stand_in(directory) {
            self.give_way_to_rival(caller, directory).await?;
        }
        // Such calls keep nothing of a stand-in, so the main node may still take its place.
        if !has_given_way && !call.is_some_and(|call| call.renames() || call.only_looks()) {
            self.nodes.promote(directory);
        }
        let (waiting, mut tries, mut unseen_tries) = (self.moves.checks.clone(), 0, 0);
        let (mut unreachable_tries, may_turn_back) = (0, !self.contests.has(directory));
        let (mut since, mut outruns) = (None, 0);
        while !self.is_in_parent(directory, &stat) {
            tries += 1;
            let mut outcome =
                self.bring_to_parent(caller, directory, &stat, since, outruns >= OUTRUNS_MAX).await;
            if outcome == Err(Obstacle::Unreachable) {
                if self.nodes.position(directory).is_some_and(|it| is_limbo(it.parent)) {
                    break;
                }
                unreachable_tries += 1;
                if unreachable_tries >= UNREACHABLE_TRIES_MAX {
                    outcome =
                        self.bring_to_limbo(caller, directory, NodeId::ROOT, false).await.map(drop);
                    match outcome {
                        Ok(()) => break,
                        Err(Obstacle::Unreachable) => return Err(Errno(libc::ESTALE)),
                        Err(_) => {}
                    }
                }
            }
            match (outcome, is_rename) {
                (Ok(()), _) if self.is_in_parent(directory, &stat) => break,
                // A rename asks while it holds such a lock, and it has walked its paths by then.
                (Err(Obstacle::Lock), Some(true)) => break,
                // Any other change asks again with the directory's own lock, for which a rename may be waiting.
                _ if takes_lock && caller.has_walked_path() => break,
                (Err(Obstacle::Lock), None) if !self.moves.has_waiting_lookup() => {
                    unseen_tries += 1;
                    // The likely holders of the lock go first, since the kernel never starts an `fstat` again.
                    let unseen_tries = match follows_lookup {
                        true => unseen_tries,
                        false => usize::saturating_sub(unseen_tries, BYSTANDER_TRIES),
                    };
                    if may_turn_back && unseen_tries == TRIES_BEFORE_TURNING_BACK {
                        self.turn_back_if_locked(caller, directory).await?;
                    }
                    match (unseen_tries >= UNSEEN_TRIES_MAX, Arc::strong_count(&waiting)) {
                        (false, _) => sleep(LOOK_INTERVAL).await,
                        // Nobody else is left who could hold it.
                        (true, 2) => break,
                        (true, _) => return Err(Errno(libc::ESTALE)),
                    }
                }
                // It may hold the directory's lock, for which a rename waits with the lock that the move needs.
                (Err(Obstacle::Lock), Some(false))
                    if may_turn_back
                        && (TRIES_BEFORE_TURNING_BACK..TRIES_MAX).contains(&tries)
                        && call.is_some_and(|call| call.changes_names()) =>
                {
                    self.turn_back_if_locked(caller, directory).await?
                }
                _ if tries >= TRIES_MAX => return Err(Errno(libc::ESTALE)),
                _ => sleep(LOOK_INTERVAL).await,
            }
            let (standing, parent) = (self.nodes.standing(directory), stat.attributes.parent);
            stat = self.filesystem.inodes.stat(stat.ino).await?;
            if stat.attributes.parent != parent {
                outruns += 1;
                // A parent that it has left says nothing of whether the next can be reached.
                if tries < TRIES_MAX / 2 {
                    unreachable_tries = 0;
                }
            }
            // An old place shows in `getcwd`, so only a directory that has outrun a try is put in one.
            since = (outruns > 0).then_some(standing);
        }
        match self.is_in_parent(directory, &stat) {
            true => self.contests.end(directory),
            false if is_rename == Some(true) => {}
            false => self.contests.lose(directory),
        }
        if stat.attributes.links == 0 && self.nodes.dentry_of(directory).is_none() {
            self.drop_names_below(caller, directory).await;
        }
        Ok(())
    }

    pub(super) async fn bring_to_parent(
        self: &Arc<Self>,
        caller: Thread,
        directory: NodeId,
        stat: &Stat,
        since: Option<Standing>,
        is_starving: bool,
    ) -> Outcome {
        // It may be gone from that parent by the time we get there.
        let early_name = match since {
            Some(_) => self.name_of(stat).await.ok(),
            None => None,
        };
        let since = since.filter(|_| early_name.is_some());
        let path = self.path_to(stat.attributes.parent).await.map_err(|_| Obstacle::Unreachable)?;
        let mut pinned = Vec::new();
        let parent = self.walk(caller, NodeId::ROOT, path, &mut pinned).await?;
        let is_main = self.nodes.main_node(stat.ino) == Some(directory);
        let name = match stat.attributes.links {
            0 => self.nodes.last_name_of(directory),
            _ if early_name.is_some() => early_name,
            _ => self.name_of(stat).await.ok(),
        };
        let dentry = name.map(|name| Dentry { directory: parent, name });
        let keeps_name = is_main && stat.attributes.links > 0 && !self.nodes.is_in_layer(directory);
        let (mut arrival, goal) = (None, dentry.clone().filter(|_| keeps_name));
        // A former name may be another directory's by now, which would keep it once it had a node.
        if let Some(goal) = &goal
            && (since.is_none() || self.nodes.directory_at(goal).is_some())
        {
            // This makes a stand-in, which takes the name from whatever the kernel has there.
            match self.introduce_directory(goal).await {
                Ok(stand_in) => pinned.push(self.nodes.withhold(stand_in)),
                Err(_) if since.is_some() => {}
                Err(obstacle) => return Err(obstacle),
            }
        }
        if let Some(dentry) = &dentry
            && self.may_take_name(directory, dentry, since.is_some()).await == Ok(true)
        {
            arrival = Some(dentry.name.clone());
        }
        // If the kernel has another under its name there, it gets none, and `getcwd` fails. That is only better than starving.
        let since = since.filter(|_| arrival.is_some() || is_starving);
        // Without a goal, it would keep its made-up name, for any later watch to hear.
        if arrival.is_none() && (!keeps_name || !self.may_wait_in(parent)) {
            return match dentry {
                _ if keeps_name => Err(Obstacle::Overtaken),
                Some(dentry) => self.leave_true_name(caller, directory, dentry).await,
                None => Err(Obstacle::Unreachable),
            };
        }
        let route = Route { parent, arrival, goal: goal.clone().map(|it| it.name), since };
        self.bring(caller, directory, route).await?;
        if let Some(goal) = goal {
            // `..` is right already. This is for `getcwd`.
            let _ = self.show(caller, &goal).await;
        }
        Ok(())
    }

    /// Puts `node` at `dentry`, where another node of its directory stays.
    ///
    /// The kernel keeps a name that it has dropped, and shows it to `getcwd` and inotify. The other node steps aside
    /// meanwhile, since to drop that one would detach what is mounted below it.
    async fn leave_true_name(
        self: &Arc<Self>,
        caller: Thread,
        node: NodeId,
        dentry: Dentry,
    ) -> Outcome {
        let is_twin = |it: &NodeId| *it != node && self.nodes.ino(*it) == self.nodes.ino(node);
        let other =
            self.nodes.directory_at(&dentry).filter(is_twin).ok_or(Obstacle::Unreachable)?;
        let Dentry { directory: parent, name } = dentry;
        let route = Route { parent, arrival: Some(name), goal: None, since: None };
        // The other node must get its name back whoever is waiting.
        let this = self.clone();
        let leave = async move {
            let aside = this.step_aside(caller, other).await.ok_or(Obstacle::Lock)?;
            let outcome = this.bring(caller, node, route).await;
            this.come_back(caller, aside).await;
            outcome
        };
        tokio::spawn(leave).await.unwrap_or(Err(Obstacle::Unreachable))
    }

    /// Has the kernel drop the names that it still has in the `removed` directory, and so on down. `getcwd`
    /// looks only at the last name of a path, and would show the dropped one above it.
    async fn drop_names_below(self: &Arc<Self>, caller: Thread, removed: NodeId) {
        let (mut parents, mut below) = (HashSet::from([removed]), Vec::new());
        while !parents.is_empty() {
            for (dentry, node) in self.nodes.directories_in(&std::mem::take(&mut parents)) {
                let stat = self.filesystem.inodes.stat(self.nodes.ino(node)).await;
                parents.extend(stat.is_ok_and(|it| it.attributes.links == 0).then_some(node));
                below.push((dentry, node));
            }
        }
        for (dentry, node) in below.into_iter().rev() {
            // A name that is still cached would not be looked up.
            if self.cache.mirror.confirm_names(caller, dentry.directory).await.is_ok() {
                self.nodes.displace(node, &dentry);
                let _ = self.show(caller, &dentry).await;
            }
        }
    }

    /// Has the kernel take each directory of `path` below `start`, and returns the last.
    pub(super) async fn walk<'a>(
        self: &'a Arc<Self>,
        caller: Thread,
        start: NodeId,
        path: Vec<Vec<u8>>,
        pinned: &mut Vec<Pinned<'a>>,
    ) -> Outcome<NodeId> {
        let mut directory = start;
        for name in path {
            let dentry = Dentry { directory, name };
            directory = self.visit(caller, &dentry).await?;
            pinned.push(self.nodes.withhold(directory));
            self.show(caller, &dentry).await?;
        }
        Ok(directory)
    }

    /// Records what a program's lookup of a directory would. The node has one lookup too many afterwards.
    async fn visit(self: &Arc<Self>, caller: Thread, dentry: &Dentry) -> Outcome<NodeId> {
        let mut node = self.introduce_directory(dentry).await?;
        if self.nodes.is_stand_in(node) {
            let _stand_in = self.nodes.withhold(node);
            self.replace_stand_in(caller, node).await;
            node = self.introduce_directory(dentry).await?;
        }
        Ok(node)
    }

    async fn introduce_directory(&self, dentry: &Dentry) -> Outcome<NodeId> {
        let mark = self.nodes.mark();
        let stat = self.find(dentry).await.ok().filter(|it| it.attributes.kind == Kind::Directory);
        Ok(self.nodes.introduce(dentry, &stat.ok_or(Obstacle::Overtaken)?, mark).0)
    }

    /// The names that lead from the root to `directory`.
    async fn path_to(&self, mut directory: Ino) -> Result<Vec<Vec<u8>>> {
        let (mut names, mut passed) = (Vec::new(), Vec::new());
        while directory != Ino::ROOT {
            // Each step is read apart, so moves in between can make a loop.
            if passed.contains(&directory) {
                return Err(Errno(libc::ELOOP));
            }
            passed.push(directory);
            let stat = self.filesystem.inodes.stat(directory).await?;
            names.push(self.name_of(&stat).await?);
            directory = stat.attributes.parent;
        }
        names.reverse();
        Ok(names)
    }

    /// A directory knows its parent but not its name, which is usually the one that the kernel has.
    async fn name_of(&self, Stat { ino, attributes }: &Stat) -> Result<Vec<u8>> {
        if attributes.links == 0 {
            return Err(Errno(libc::ENOENT));
        }
        let names = &self.filesystem.names;
        let known = self.nodes.main_node(*ino).and_then(|node| self.nodes.dentry_of(node));
        if let Some(Dentry { name, .. }) = known
            && names.resolve(attributes.parent, &name).await == Ok(Some(*ino))
        {
            return Ok(name);
        }
        let mut after = None;
        loop {
            let mut lines =
                names.list(attributes.parent, after.as_deref(), NAMES_PER_FETCH).await?;
            if let Some(line) = lines.iter().find(|line| line.ino == *ino) {
                return Ok(line.name.clone());
            }
            after = Some(lines.pop().ok_or(Errno(libc::ENOENT))?.name);
        }
    }
}
