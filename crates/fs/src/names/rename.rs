//! Renames. Each is one transaction, whichever directories and whoever's leases it spans.

use futures::future::BoxFuture;
use tarn_coordination::Transaction;
use tarn_format::{Entry, Ino, Key, Kind, Stamp, Time};

use super::Names;
use crate::commit::Collected;
use crate::error::require;
use crate::limits::ANCESTORS_MAX;
use crate::marks::Purpose;
use crate::{Errno, Permissions, Place, RenameMode, Result, inode};

/// How one transaction of a rename ended.
enum Attempt {
    /// With the file that has lost its last name.
    Done(Option<Ino>),
    Declined,
    NeedsCommit(Ino, Purpose),
    /// These directories move, and writes that an outage has kept are beneath them.
    NeedsKeptWrites(Vec<Ino>),
    /// Other mounts may have such writes.
    NeedsOthersKeptWrites(Vec<Ino>),
}

impl Names {
    /// Renames, having first committed every mount's staged writes to what moves: a program that writes a
    /// new file and renames it over the old one must never publish it empty. So it fails if a mount has lost any,
    /// and the file would replace another.
    ///
    /// A file moves to a [name that holds a stamp](Stamp::name), in another directory, only if it has that stamp.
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
        self.rename_if(caller, from, to, mode, is_between_writes, |_, _| true, |wait| wait)
            .await
            .map(drop)
    }

    /// Like [`Self::rename`], but returns `false` and moves nothing unless `may_move` agrees.
    ///
    /// `may_move` is shown the source, and in an exchange the target. It runs within the transaction.
    /// `await_others` runs each wait for other mounts to save a file. If that fails, nothing has moved.
    #[expect(clippy::too_many_arguments, reason = "three are hooks for the kernel's sake")]
    pub async fn rename_if<F: Future<Output = Result<()>>>(
        &self,
        caller: &dyn Permissions,
        from: (Ino, &[u8]),
        to: (Ino, &[u8]),
        mode: RenameMode,
        is_between_writes: impl Fn(Ino) -> bool,
        may_move: impl Fn(Ino, Option<Ino>) -> bool,
        await_others: impl Fn(BoxFuture<'static, Result<()>>) -> F,
    ) -> Result<bool> {
        let stamps = [to.1, from.1].map(|name| Stamp::in_name(name).filter(|_| from.0 != to.0));
        let (from, to) = (inode::entry_key(from.0, from.1)?, inode::entry_key(to.0, to.1)?);
        let (mut committed, mut collected, mut replaced) = (Vec::new(), Collected::default(), None);
        let (mut checked, mut has_asked) = (Collected::default(), false);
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
                let conditions = [Some(source).zip(stamps[0]), exchanged.zip(stamps[1])];
                for condition in conditions.into_iter().flatten() {
                    self.require_stamp(transaction, condition, &mut checked)?;
                }
                let is_going = |ino: &Ino| conditions.iter().flatten().any(|it| it.0.ino == *ino);
                self.rebuildable.note_name(source, &to);
                let moving = [source].into_iter().chain(exchanged);
                let directories = moving.clone().filter(|entry| entry.kind == Kind::Directory);
                let directories = Vec::from_iter(directories.map(|entry| entry.ino));
                if !directories.is_empty()
                    && self.context.has_kept_writes(transaction, &directories)?
                {
                    return Ok(Attempt::NeedsKeptWrites(directories));
                }
                if !directories.is_empty() && !has_asked && self.context.may_others_keep_writes() {
                    return Ok(Attempt::NeedsOthersKeptWrites(directories));
                }
                let files = moving.filter(|entry| entry.kind == Kind::File).map(|entry| entry.ino);
                let replaces = replaced.is_some() && mode != RenameMode::NoReplace;
                let purpose = if replaces { Purpose::Replace } else { Purpose::Name };
                for ino in files.clone() {
                    if !committed.contains(&ino) && self.context.open.has_staged(ino) {
                        return Ok(Attempt::NeedsCommit(ino, purpose));
                    }
                }
                rename(transaction, caller, (&from, source), (&to, target), mode, now)?;
                for ino in files.filter(|ino| target != Some(source) && !is_going(ino)) {
                    self.commits.collect_in(transaction, (ino, purpose), &mut collected)?;
                }
                let removed = replaced.map(|entry| self.removed_file(transaction, entry));
                Ok(Attempt::Done(removed.transpose()?.flatten()))
            });
            let attempt = attempt.await;
            let mut unasked = [&mut checked, &mut collected].into_iter();
            if let Some(asking) = unasked.find_map(|it| self.commits.ask_unasked(it)) {
                Box::pin(await_others(asking)).await?;
                continue;
            }
            match attempt? {
                Attempt::Done(removed) => {
                    removed.into_iter().for_each(|ino| self.context.open.note_removed(ino));
                    break;
                }
                Attempt::Declined => return Ok(false),
                Attempt::NeedsCommit(ino, purpose) => {
                    require(is_between_writes(ino), libc::ESTALE)?;
                    self.commits.publish_for(ino, purpose).await?;
                    committed.push(ino);
                }
                Attempt::NeedsKeptWrites(directories) => {
                    Box::pin(self.context.await_kept_writes(&directories)).await?
                }
                Attempt::NeedsOthersKeptWrites(directories) => {
                    Box::pin(self.context.await_others_kept_writes(&directories)).await?;
                    has_asked = true;
                }
            }
        }
        if let Some(entry) = replaced {
            self.quotas.charge_if_unlinked(entry.ino).await;
        }
        Ok(true)
    }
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
