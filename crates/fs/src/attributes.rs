//! Reading and setting an inode's attributes.

pub(crate) mod at_hand;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use tarn_coordination::Transaction;
use tarn_format::{Attributes, Ino, Key, Kind, Part, Time};

use crate::boxed::boxed;
use crate::commit::{Collected, Commits};
use crate::context::Context;
use crate::handles::Handles;
use crate::marks::{self, Purpose};
use crate::open::OpenFile;
use crate::staged::Author;
use crate::write::Writes;
use crate::{
    AttributeChanges, Errno, Handle, Io, OpenMode, Permissions, Result, SetTime, Stat, inode,
};

const SET_ID: u16 = (libc::S_ISUID | libc::S_ISGID) as u16;

/// Inodes' attributes and link targets.
pub struct Inodes {
    context: Arc<Context>,
    commits: Arc<Commits>,
    writes: Arc<Writes>,
    handles: Arc<Handles>,
}

impl Inodes {
    pub(crate) fn new(
        context: Arc<Context>,
        commits: Arc<Commits>,
        writes: Arc<Writes>,
        handles: Arc<Handles>,
    ) -> Self {
        Self { context, commits, writes, handles }
    }

    /// The attributes of `ino`; ESTALE if it is gone.
    pub async fn stat(&self, ino: Ino) -> Result<Stat> {
        self.context.inspect(|transaction| self.context.show_in(transaction, ino)).await
    }

    /// A symbolic link's target.
    pub async fn read_link(&self, ino: Ino) -> Result<Bytes> {
        self.context
            .inspect(|transaction| {
                inode::load(transaction, ino)?;
                transaction.get_bytes(&Key::new(ino, Part::Target))?.ok_or(Errno(libc::EINVAL))
            })
            .await
    }

    /// Changes attributes. A change of size through a `handle` is staged with its writes. Any other change
    /// may commit those, so the caller sees to it that no `write()` call is half-way through.
    pub async fn set_attributes(
        &self,
        caller: &dyn Permissions,
        author: Author,
        ino: Ino,
        handle: Option<Handle>,
        mut changes: AttributeChanges,
    ) -> Result<Stat> {
        self.context.update_losses();
        if changes.sets_time() && author == Author::Writer {
            // It would date the old bytes as the new.
            self.context.open.check_closes(ino)?;
        }
        if changes.mode.is_some_and(|mode| mode & SET_ID != 0) || self.commits.is_unsaved(ino) {
            boxed(|| self.collect_early(ino, &mut changes)).await?;
        }
        let mut truncated = None;
        if let Some(size) = changes.size {
            match handle {
                Some(handle) => self.writes.truncate(handle, size).await?,
                None => {
                    let truncate = boxed(|| self.truncate_by_name(ino, size, changes.cleared_mode));
                    truncated = Some(truncate.await?)
                }
            }
            // The truncation brings its own time, which must not be published ahead of it.
            changes.modified.take_if(|time| matches!(time, SetTime::Now));
        }
        let modified = changes.modified;
        let sets_nothing = AttributeChanges { size: None, ..changes }.is_empty();
        let store = |transaction: &mut Transaction<'_>, now| -> Result<Attributes> {
            let old = inode::load(transaction, ino)?;
            let changes = caller.set_attributes(&Stat { ino, attributes: old.clone() }, changes)?;
            let mut new = changed(&old, &changes, now);
            if sets_nothing && changes.size.is_some() && new.mode == old.mode {
                return Ok(old);
            }
            if old.kind == Kind::Directory && modified.is_some() {
                // Starts a new generation of tallies, or the old ones would override the time.
                new.version = self.context.host.random();
                // This brings other mounts' earlier changes of names, so that none can be stored after it and taken for a later one.
                transaction.scan(&Key::family(ino, Part::Entry(b"")), 0)?;
            }
            inode::store(transaction, ino, &new);
            transaction.await_outcome();
            if new.kind == Kind::File
                || (new.uid, new.gid, new.mode) != (old.uid, old.gid, old.mode)
            {
                transaction.announce_attributes(ino, new.kind);
            }
            Ok(new)
        };
        if let Some(file) = self.context.open.file(ino).filter(|_| !sets_nothing) {
            let _turn = file.turn.lock().await;
            if self.must_commit(&file, author, &changes).await? {
                let step =
                    |transaction: &mut Transaction<'_>, now| store(transaction, now).map(drop);
                boxed(|| self.commits.commit_with(&file, &step)).await?;
                return self.stat(ino).await;
            }
        }
        let mut collected = Collected::default();
        let change = |transaction: &mut Transaction<'_>, now, collected: &mut Collected| {
            let old = inode::load(transaction, ino)?;
            let changed = (store(transaction, now)?, self.context.stat_in(transaction, ino)?);
            if changes.size.is_none() {
                transaction.undo_on_failure();
            }
            if old.kind == Kind::File && changes.grants(&old) {
                self.commits.collect_in(transaction, (ino, Purpose::Grant), collected)?;
            } else if old.kind == Kind::File && changes.sets_time() {
                // A later commit of earlier writes would replace the time. A rewrite's can be told to keep it.
                let is_kept = matches!(modified, Some(SetTime::To(_)))
                    && transaction.may_have_other_writers(ino)
                    && marks::date_rewrite(transaction, ino)?;
                if !is_kept {
                    self.commits.recall_in(transaction, ino, collected)?;
                }
            }
            Ok(changed)
        };
        let outlast_writes = |(new, stat): (Attributes, Stat)| {
            let Some(file) = self.context.open.file(ino) else { return (stat, false) };
            let mut staged = file.staged.lock();
            match modified {
                Some(SetTime::Now) => staged.touch(new.modified),
                Some(SetTime::To(_)) => staged.set_modified(new.modified),
                None => {}
            }
            if changes.mode.is_some() {
                staged.lost_privileges.note_mode_set(&new);
            }
            (stat, !staged.is_empty())
        };
        let only_truncates = AttributeChanges { size: None, cleared_mode: 0, ..changes }.is_empty();
        let changed = loop {
            let attempt = |it: &mut Transaction<'_>, now| change(it, now, &mut collected);
            let changed = self.context.change_then(attempt, outlast_writes).await;
            if !self.commits.must_try_again(&mut collected).await? {
                break changed;
            }
        };
        match changed {
            Ok((stat, true)) => Ok(self.stat(ino).await.unwrap_or(stat)),
            Ok((stat, false)) => Ok(stat),
            // The truncation has been made, though the wait for its second copy may have used up the deadline.
            Err(error) => {
                truncated.filter(|_| only_truncates && matches!(error, Io(_))).ok_or(error)
            }
        }
    }

    /// Has other mounts commit their writes to `ino` if `changes` grant anything or set a time, where their transaction cannot see to
    /// that: they have set-id bits, or may be part of a commit.
    async fn collect_early(&self, ino: Ino, changes: &mut AttributeChanges) -> Result<()> {
        if changes.mode.is_none() && changes.uid.or(changes.gid).is_none() && !changes.sets_time() {
            return Ok(());
        }
        let old = self.context.inspect(|transaction| inode::load(transaction, ino)).await?;
        if old.kind == Kind::File && (changes.grants(&old) || changes.sets_time()) {
            match changes.grants(&old) {
                true => self.commits.collect(ino, Purpose::Grant).await?,
                false => self.commits.recall(ino).await?,
            }
            let is_lost = |mode: &u16| mode & SET_ID != 0 && self.commits.loses_privileges(ino);
            if let Some(mode) = changes.mode.filter(is_lost) {
                changes.mode = Some(mode & !SET_ID);
            }
        }
        Ok(())
    }

    /// Whether `changes` must be part of the file's commit. One that grants access must never apply to the old bytes,
    /// however unfinished the new ones are. One that only takes permissions away is as true of the old bytes as of the new.
    async fn must_commit(
        &self,
        file: &OpenFile,
        author: Author,
        changes: &AttributeChanges,
    ) -> Result<bool> {
        let goes_with = |author| self.commits.goes_with_attributes(file, author);
        if goes_with(Author::Bystander) || !self.commits.may_yet_commit(file.ino) {
            return Ok(goes_with(author));
        }
        let old = self.context.inspect(|transaction| inode::load(transaction, file.ino)).await?;
        Ok(changes.grants(&old) || goes_with(author) && !changes.only_restricts(&old))
    }

    /// Gives the file's earlier attributes, with the new size.
    async fn truncate_by_name(&self, ino: Ino, size: u64, cleared_mode: u16) -> Result<Stat> {
        let (handle, mut stat) =
            self.handles.open(ino, OpenMode { write: true, truncate: false }).await?;
        let open = self.context.open.handle(handle)?;
        let truncated = async {
            loop {
                // By itself, a truncation that fails can be taken back.
                self.commits.commit_file(&open.file).await?;
                // A set-group-id bit that grants nothing is left for the caller's permissions to decide.
                self.writes.drop_privileges(handle, cleared_mode & !(libc::S_ISGID as u16))?;
                open.is_tentative.store(true, Ordering::Relaxed);
                self.writes.truncate(handle, size).await?;
                let _turn = open.file.turn.lock().await;
                let step = |transaction: &mut Transaction<'_>, _| {
                    transaction.await_outcome();
                    Ok(())
                };
                let committed = match open.has_staged() {
                    true => Box::pin(self.commits.commit_with(&open.file, &step)).await,
                    false => Ok(()),
                };
                // Otherwise another mount's commit has overtaken it, and it comes after that.
                if open.is_tentative.load(Ordering::Relaxed) {
                    return committed;
                }
            }
        };
        let truncated = truncated.await;
        if truncated.is_err() {
            self.commits.take_back(handle).await;
        }
        drop(open);
        self.handles.remove(handle).await;
        stat.attributes.size = size;
        truncated.map(|()| stat)
    }
}

fn changed(old: &Attributes, changes: &AttributeChanges, now: Time) -> Attributes {
    let time = |time| match time {
        SetTime::Now => now,
        SetTime::To(time) => time,
    };
    Attributes {
        mode: changes.mode.map_or(old.mode, |mode| mode & 0o7777) & !changes.cleared_mode,
        uid: changes.uid.unwrap_or(old.uid),
        gid: changes.gid.unwrap_or(old.gid),
        accessed: changes.accessed.map_or(old.accessed, time),
        modified: changes.modified.map_or(old.modified, time),
        changed: now,
        ..old.clone()
    }
}
