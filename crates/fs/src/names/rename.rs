//! Renames. Each is one transaction, whichever directories and whoever's leases it spans.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeSet;
use tarn_coordination::Transaction;
use tarn_format::{Attributes, Entry, Ino, Key, Kind, Time};

use super::{Listed, Names};
use crate::commit::Collected;
use crate::errno::require;
use crate::limits::ANCESTORS_MAX;
use crate::{Errno, Permissions, Place, RenameMode, Result, inode};

/// How many files' ancestors one transaction looks up.
const SEARCHED_AT_ONCE: usize = 128;

/// How one transaction of a rename ended.
enum Attempt {
    /// With the file that has lost its last name.
    Done(Option<Ino>),
    Declined,
    NeedsCommit(Ino),
    /// A directory moves, and writes that an outage has kept may be beneath it.
    NeedsKeptWrites,
    NeedsSearch(Search),
}

/// The directories that move, and the files that must not be beneath them because they have lost writes.
#[derive(Default, PartialEq)]
struct Search {
    directories: Vec<Ino>,
    incomplete: RangeSet<u64>,
}

impl Names {
    /// Renames, having first committed every mount's staged writes to what moves: a program that writes a
    /// new file and renames it over the old one must never publish it empty. So it fails if a mount has lost any,
    /// even beneath a directory that moves.
    ///
    /// ESTALE if that needs a commit of a file for which `is_between_writes` cannot vouch.
    pub async fn rename(
        &self,
        caller: &dyn Permissions,
        from: (Ino, &[u8]),
        to: (Ino, &[u8]),
        mode: RenameMode,
        is_between_writes: impl Fn(Ino) -> bool,
    ) -> Result<()> {
        self.rename_if(caller, from, to, mode, is_between_writes, |_, _| true).await.map(drop)
    }

    /// Like [`Self::rename`], but returns `false` and moves nothing unless `may_move` agrees.
    ///
    /// `may_move` is shown the source, and in an exchange the target. It runs within the transaction.
    pub async fn rename_if(
        &self,
        caller: &dyn Permissions,
        from: (Ino, &[u8]),
        to: (Ino, &[u8]),
        mode: RenameMode,
        is_between_writes: impl Fn(Ino) -> bool,
        may_move: impl Fn(Ino, Option<Ino>) -> bool,
    ) -> Result<bool> {
        let (from, to) = (inode::entry_key(from.0, from.1)?, inode::entry_key(to.0, to.1)?);
        let (mut committed, mut collected, mut replaced) = (Vec::new(), Collected::default(), None);
        let mut searched = Search::default();
        loop {
            self.context.update_losses();
            let attempt = self.context.change(|transaction, now| {
                let source: Entry = transaction.get(&from)?.ok_or(Errno(libc::ENOENT))?;
                let target: Option<Entry> = transaction.get(&to)?;
                replaced = target.filter(|target| target.ino != source.ino);
                let exchanged = target.filter(|_| mode == RenameMode::Exchange);
                if !may_move(source.ino, exchanged.map(|entry| entry.ino)) {
                    return Ok(Attempt::Declined);
                }
                self.rebuildable.note_name(source, &to);
                let moving = [source].into_iter().chain(exchanged);
                let directories = moving.clone().filter(|entry| entry.kind == Kind::Directory);
                let directories = Vec::from_iter(directories.map(|entry| entry.ino));
                if !directories.is_empty() {
                    if !self.context.open.being_saved().is_empty() {
                        return Ok(Attempt::NeedsKeptWrites);
                    }
                    let search = Search { directories, incomplete: self.context.open.incomplete() };
                    if !search.incomplete.is_empty() && search != searched {
                        return Ok(Attempt::NeedsSearch(search));
                    }
                }
                let files = moving.filter(|entry| entry.kind == Kind::File).map(|entry| entry.ino);
                for ino in files.clone() {
                    if !committed.contains(&ino) && self.context.open.has_staged(ino) {
                        return Ok(Attempt::NeedsCommit(ino));
                    }
                    self.context.open.require_complete(ino)?;
                }
                rename(transaction, caller, (&from, source), (&to, target), mode, now)?;
                for ino in files.filter(|_| target != Some(source)) {
                    self.commits.collect_in(transaction, ino, &mut collected)?;
                }
                let removed = replaced.map(|entry| self.removed_file(transaction, entry));
                Ok(Attempt::Done(removed.transpose()?.flatten()))
            });
            let attempt = attempt.await;
            if self.commits.must_try_again(&mut collected).await? {
                continue;
            }
            match attempt? {
                Attempt::Done(removed) => {
                    removed.into_iter().for_each(|ino| self.context.open.note_removed(ino));
                    break;
                }
                Attempt::Declined => return Ok(false),
                Attempt::NeedsCommit(ino) => {
                    require(is_between_writes(ino), libc::ESTALE)?;
                    self.commits.publish(ino).await?;
                    committed.push(ino);
                }
                Attempt::NeedsKeptWrites => Box::pin(self.context.await_kept_writes()).await?,
                Attempt::NeedsSearch(search) => {
                    Box::pin(self.require_complete_beneath(caller, &search)).await?;
                    searched = search;
                }
            }
        }
        if let Some(entry) = replaced {
            self.quotas.charge_if_unlinked(entry.ino).await;
        }
        Ok(true)
    }

    /// Only the files that the caller could sync count. Another user could otherwise bar the rename for good.
    async fn require_complete_beneath(
        &self,
        caller: &dyn Permissions,
        search: &Search,
    ) -> Result<()> {
        let mut inodes = search.incomplete.clone().into_iter().flatten().peekable();
        let mut by_parent = BTreeMap::<Option<Ino>, BTreeMap<Ino, Errno>>::new();
        while inodes.peek().is_some() {
            let some = Vec::from_iter(inodes.by_ref().take(SEARCHED_AT_ONCE).map(Ino));
            let checked = self.context.inspect(|transaction| {
                let mut elsewhere = Vec::new();
                for &ino in &some {
                    // A lapse may have taken the inode itself.
                    let file = transaction.get::<Attributes>(&Key::first_of(ino))?;
                    let counts = |it: &Attributes| {
                        it.kind == Kind::File && it.links > 0 && caller.has_access(it)
                    };
                    let Some(file) = file.filter(counts) else { continue };
                    let verdict = (self.context.open.require_complete(ino))
                        .and_then(|()| self.commits.require_none_lost(ino, file.version));
                    let Err(errno) = verdict else { continue };
                    let way = way_down(transaction, &search.directories, file.parent)?;
                    match way.map(|way| way.iter().all(|it| caller.has_access(it))) {
                        Some(true) => return Err(errno),
                        Some(false) => continue,
                        None => {}
                    }
                    elsewhere.push(((file.links == 1).then_some(file.parent), ino, errno));
                }
                Ok(elsewhere)
            });
            for (parent, ino, errno) in checked.await? {
                by_parent.entry(parent).or_default().insert(ino, errno);
            }
        }
        // A file's parent is where it was made or last moved to, whatever links it has gained and lost since.
        let mut astray = BTreeMap::new();
        for (parent, mut files) in by_parent {
            if let Some(parent) = parent {
                self.visit_names(parent, |listed| _ = files.remove(&listed.ino)).await?;
            }
            astray.append(&mut files);
        }
        let (mut unvisited, mut found) = (search.directories.clone(), None);
        while let Some(directory) =
            unvisited.pop().filter(|_| !astray.is_empty() && found.is_none())
        {
            let visit = |listed: &Listed| match listed.kind {
                Kind::Directory => unvisited.push(listed.ino),
                _ => found = found.or(astray.get(&listed.ino).copied()),
            };
            self.visit_names(directory, visit).await?;
        }
        found.map_or(Ok(()), Err)
    }

    async fn visit_names(&self, directory: Ino, mut visit: impl FnMut(&Listed)) -> Result<()> {
        let mut page = self.list(directory, None, SEARCHED_AT_ONCE).await?;
        while let Some(last) = page.last() {
            page.iter().for_each(&mut visit);
            page = self.list(directory, Some(&last.name), SEARCHED_AT_ONCE).await?;
        }
        Ok(())
    }
}

/// The directories that lead from one of `directories` down to `directory`, if that is one of them or beneath one.
fn way_down(
    transaction: &mut Transaction<'_>,
    directories: &[Ino],
    mut directory: Ino,
) -> Result<Option<Vec<Attributes>>> {
    let mut way = Vec::new();
    // A view that lacks leases can hold a loop. That attempt is thrown away.
    let mut visited = BTreeSet::from([Ino(0), Ino::ROOT]);
    while visited.insert(directory) && !directories.contains(&directory) {
        let attributes = transaction.get::<Attributes>(&Key::first_of(directory))?;
        directory = attributes.as_ref().filter(|it| it.links > 0).map_or(Ino::ROOT, |it| it.parent);
        way.extend(attributes);
    }
    Ok(directories.contains(&directory).then_some(way))
}

fn rename(
    transaction: &mut Transaction<'_>,
    caller: &dyn Permissions,
    (from, source): (&Key, Entry),
    (to, target): (&Key, Option<Entry>),
    mode: RenameMode,
    now: Time,
) -> Result<()> {
    match (mode, target) {
        (RenameMode::NoReplace, Some(_)) => return Err(Errno(libc::EEXIST)),
        (RenameMode::Exchange, None) => return Err(Errno(libc::ENOENT)),
        (_, Some(target)) if target.ino == source.ino => return Ok(()),
        _ => {}
    }
    let origin = Place::load(transaction, from, Some(source))?;
    caller.rename(&origin, &Place::load(transaction, to, target)?, mode)?;
    relocate(transaction, source, to.ino(), now)?;
    match target.is_some() && mode != RenameMode::Exchange {
        // A compaction could reclaim what is replaced before it was put back.
        true => transaction.await_outcome(),
        false => transaction.undo_on_failure(),
    }
    let mut left_behind = None;
    match target {
        Some(target) if mode == RenameMode::Exchange => {
            relocate(transaction, target, from.ino(), now)?;
            left_behind = Some(target);
        }
        Some(target) => {
            let is_directory = |entry: Entry| entry.kind == Kind::Directory;
            require(is_directory(target) || !is_directory(source), libc::ENOTDIR)?;
            require(is_directory(source) || !is_directory(target), libc::EISDIR)?;
            inode::drop_link(transaction, target, now)?;
        }
        None => {}
    }
    inode::set_entry(transaction, from, Some(source), left_behind, now)?;
    inode::set_entry(transaction, to, target, Some(source), now)
}

fn relocate(transaction: &mut Transaction<'_>, entry: Entry, parent: Ino, now: Time) -> Result<()> {
    let mut attributes = inode::load(transaction, entry.ino)?;
    if entry.kind == Kind::Directory && attributes.parent != parent {
        require_outside(transaction, parent, entry.ino)?;
    }
    attributes.parent = parent;
    attributes.changed = now;
    inode::store_and_announce(transaction, entry.ino, &attributes);
    Ok(())
}

/// Fails if `directory` is within `subtree`. Reading its ancestors leases them, so no other mount
/// can move one meanwhile, and two moves that are each legal cannot together make a loop.
fn require_outside(transaction: &mut Transaction<'_>, directory: Ino, subtree: Ino) -> Result<()> {
    let (mut ancestor, mut depth) = (directory, 0);
    while ancestor != Ino::ROOT {
        require(ancestor != subtree, libc::EINVAL)?;
        // This also ends a loop, which a view that lacks leases can hold. That attempt is thrown away.
        require(depth < ANCESTORS_MAX, libc::EMLINK)?;
        depth += 1;
        ancestor = inode::load_directory(transaction, ancestor)?.parent;
    }
    Ok(())
}
