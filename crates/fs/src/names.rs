//! Looking up, listing, making and removing names.

mod preparing;
pub(crate) mod rename;
mod stamps;

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use tarn_coordination::{Life, Stake, Tenure, Transaction};
use tarn_format::{Attributes, Entry, Ino, Key, KeyRange, Kind, Part, Reason, UnsavedMark, Usage};

use self::preparing::Preparing;
use crate::commit::{Collected, Commits};
use crate::context::Context;
use crate::error::require;
use crate::limits::require_room_in_index;
use crate::makings::Makings;
use crate::marks::{self, Purpose};
use crate::open::Slot;
use crate::own_marks::Stored;
use crate::quota::Quotas;
use crate::rebuildable::Rebuildable;
use crate::{Cause, Errno, Io, NewNode, Permissions, Place, Result, Stat, inode, usage};

/// What a directory claims as its size. Some programs distrust zero.
const DIRECTORY_SIZE: u64 = 4096;

/// A new file, with all that [`Handles::open_made`](crate::Handles::open_made) needs.
pub struct Made {
    /// The file.
    pub stat: Stat,
    pub(crate) slot: Slot,
    pub(crate) life: Life,
    pub(crate) stake: Stake,
}

/// One line of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The name.
    pub name: Vec<u8>,
    /// What it names.
    pub ino: Ino,
    /// Its type.
    pub kind: Kind,
}

/// The names in directories.
pub struct Names {
    context: Arc<Context>,
    quotas: Arc<Quotas>,
    commits: Arc<Commits>,
    rebuildable: Arc<Rebuildable>,
    preparing: Preparing,
    stamp_key: OnceLock<u64>,
    /// What an heir must know of the latest.
    pub makings: Makings,
}

impl Names {
    pub(crate) fn new(
        context: Arc<Context>,
        quotas: Arc<Quotas>,
        commits: Arc<Commits>,
        rebuildable: Arc<Rebuildable>,
    ) -> Self {
        let makings = Makings::new(context.open.estate.clone());
        let (preparing, stamp_key) = Default::default();
        Self { context, quotas, commits, rebuildable, preparing, stamp_key, makings }
    }

    /// What `name` refers to in `parent`.
    pub async fn lookup(&self, parent: Ino, name: &[u8]) -> Result<Stat> {
        let key = inode::entry_key(parent, name)?;
        self.context
            .inspect(|transaction| {
                let entry: Entry = transaction.get(&key)?.ok_or(Errno(libc::ENOENT))?;
                self.rebuildable.note_name(entry, &key);
                self.context.stat_in(transaction, entry.ino)
            })
            .await
    }

    /// The inode that `name` refers to in `parent`, without its attributes.
    pub async fn resolve(&self, parent: Ino, name: &[u8]) -> Result<Option<Ino>> {
        let key = inode::entry_key(parent, name)?;
        self.context
            .inspect(|transaction| Ok(transaction.get::<Entry>(&key)?.map(|entry| entry.ino)))
            .await
    }

    /// A name that has been found to refer to a directory goes on doing so for as long as this stays the
    /// same. It is nothing on a mount that cannot promise that.
    pub async fn tenure(&self) -> Result<Option<Tenure>> {
        self.context.inspect(|transaction| Ok(transaction.tenure())).await
    }

    /// Whether `directory`'s times and link count are sure to show every change of its names that has
    /// returned. They take no lease, but they travel in the same batches as the names.
    pub fn is_caught_up(&self, directory: Ino) -> bool {
        let names = Key::family(directory, Part::Entry(b""));
        self.context.mount.has_lease_on(&names)
    }

    /// Makes them show every such change so far, at the price of the lease that a listing takes.
    pub async fn catch_up(&self, directory: Ino) -> Result<()> {
        let names = Key::family(directory, Part::Entry(b""));
        self.context.inspect(|transaction| Ok(transaction.scan(&names, 0).map(drop)?)).await
    }

    /// Rises whenever the mount may have forgotten what it had caught up with. So a `stat` counts only if this has
    /// stood still since before [`Self::is_caught_up`] or [`Self::catch_up`].
    pub fn setbacks(&self) -> u64 {
        self.context.mount.view_resets()
    }

    /// What ".." is in `directory`, unless that has been removed.
    pub async fn parent_of(&self, directory: Ino) -> Result<Option<Ino>> {
        match self.context.inspect(|transaction| inode::load(transaction, directory)).await {
            Err(Errno(libc::ESTALE)) => Ok(None),
            attributes => Ok(Some(attributes?.parent)),
        }
    }

    /// Up to `limit` names after `after`, in byte order, without "." and "..". Fewer means the end.
    pub async fn list(
        &self,
        directory: Ino,
        after: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<Listed>> {
        let mut range = Key::family(directory, Part::Entry(b""));
        if let Some(name) = after {
            range.start = Key::new(directory, Part::Entry(name)).successor();
        }
        self.context.inspect(|transaction| list_in(transaction, &range, limit)).await
    }

    /// Creates any kind of inode; EEXIST if the name is taken.
    pub async fn make(
        &self,
        caller: &dyn Permissions,
        parent: Ino,
        name: &[u8],
        node: &NewNode,
    ) -> Result<Stat> {
        self.make_and(caller, parent, name, node, false, |_, stat| Ok(stat)).await
    }

    /// Creates a file that is to be opened.
    pub async fn create(
        &self,
        caller: &dyn Permissions,
        parent: Ino,
        name: &[u8],
        node: &NewNode,
    ) -> Result<Made> {
        let slot = self.context.open.take_slot()?;
        let made = self.make_and(caller, parent, name, node, true, |transaction, stat| {
            let life = transaction.life();
            Ok((stat, life, transaction.confirm_with_stake()?))
        });
        made.await.map(|(stat, life, stake)| Made { stat, slot, life, stake })
    }

    async fn make_and<T>(
        &self,
        caller: &dyn Permissions,
        parent: Ino,
        name: &[u8],
        node: &NewNode,
        is_opened: bool,
        finish: fn(&mut Transaction<'_>, Stat) -> Result<T>,
    ) -> Result<T> {
        let (making, key) = (self.makings.take_announced(), inode::entry_key(parent, name)?);
        if let Some(making) = making.filter(|it| it.is_in_doubt) {
            // The last daemon may not have had its second copy yet.
            Box::pin(self.context.mount.store_changes()).await?;
            let find = self.context.inspect(|transaction| {
                let entry = transaction.get::<Entry>(&key)?;
                let made = entry.filter(|it| self.makings.is_for(it.ino, making));
                let stat =
                    self.context.stat_in(transaction, made.ok_or(Io(Cause::Predecessor))?.ino)?;
                finish(transaction, stat)
            });
            return Box::pin(find).await;
        }
        self.context
            .change(|transaction, now| {
                let directory = inode::load_directory(transaction, parent)?;
                require(transaction.get_bytes(&key)?.is_none(), libc::EEXIST)?;
                let mode =
                    caller.make(&Stat { ino: parent, attributes: directory.clone() }, node)?;
                require_room_in_index(transaction)?;
                self.quotas.admit_inode(transaction)?;
                let ino = transaction.new_ino().ok_or(Errno(libc::ENOSPC))?;
                self.makings.note(ino, making);
                let is_directory = node.kind == Kind::Directory;
                let set_gid = directory.mode & libc::S_ISGID as u16;
                let attributes = Attributes {
                    kind: node.kind,
                    mode: mode & 0o7777 | if is_directory { set_gid } else { 0 },
                    uid: node.uid,
                    gid: if set_gid != 0 { directory.gid } else { node.gid },
                    links: if is_directory { 2 } else { 1 },
                    size: if is_directory { DIRECTORY_SIZE } else { node.target.len() as u64 },
                    allocated: 0,
                    accessed: now,
                    modified: now,
                    changed: now,
                    device: node.device,
                    parent,
                    version: 0,
                };
                inode::store(transaction, ino, &attributes);
                usage::tally(transaction, Usage::of(&attributes))?;
                if node.kind == Kind::Symlink {
                    transaction.put_bytes(
                        Key::new(ino, Part::Target),
                        Some(Bytes::copy_from_slice(&node.target)),
                    );
                }
                let entry = Entry { ino, kind: node.kind };
                inode::set_entry(transaction, &key, None, Some(entry), now)?;
                self.rebuildable.note_name(entry, &key);
                transaction.undo_on_failure();
                if is_opened {
                    let (writer, reason) = (transaction.writer(), Reason::New);
                    let mark = UnsavedMark { writer, reason, is_lost: false };
                    transaction.put(marks::key(ino), &vec![mark]);
                    transaction.confirm()?;
                    // If this is voided, so is its stint.
                    self.context.open.marks.note_stored(Stored::new_file(transaction, ino));
                }
                finish(transaction, Stat { ino, attributes })
            })
            .await
    }

    /// Gives `ino` another name. As with a rename, its staged writes are committed first.
    pub async fn link(
        &self,
        caller: &dyn Permissions,
        ino: Ino,
        parent: Ino,
        name: &[u8],
    ) -> Result<Stat> {
        let key = inode::entry_key(parent, name)?;
        self.context.update_losses();
        if self.commits.may_yet_commit(ino) {
            self.commits.commit_inode(ino).await?;
        }
        let mut collected = Collected::default();
        loop {
            let attempt = self.context.change(|transaction, now| {
                let mut attributes = inode::load(transaction, ino)?;
                require(transaction.get_bytes(&key)?.is_none(), libc::EEXIST)?;
                require(attributes.kind != Kind::Directory, libc::EPERM)?;
                require(attributes.links > 0, libc::ENOENT)?;
                let Place { directory, .. } = Place::load(transaction, &key, None)?;
                caller.link(&Stat { ino, attributes: attributes.clone() }, &directory)?;
                require_room_in_index(transaction)?;
                attributes.links = attributes.links.checked_add(1).ok_or(Errno(libc::EMLINK))?;
                transaction.undo_on_failure();
                attributes.changed = now;
                inode::store_and_announce(transaction, ino, &attributes);
                inode::set_entry(
                    transaction,
                    &key,
                    None,
                    Some(Entry { ino, kind: attributes.kind }),
                    now,
                )?;
                let stat = self.context.stat_in(transaction, ino)?;
                self.commits.collect_in(transaction, (ino, Purpose::Name), &mut collected)?;
                Ok(stat)
            });
            let linked = attempt.await;
            if !self.commits.must_try_again(&mut collected).await? {
                return linked;
            }
        }
    }

    /// Removes a name that is not a directory's.
    pub async fn unlink(&self, caller: &dyn Permissions, parent: Ino, name: &[u8]) -> Result<()> {
        self.remove(caller, parent, name, |kind| require(kind != Kind::Directory, libc::EISDIR))
            .await
    }

    /// Removes an empty directory.
    pub async fn remove_directory(
        &self,
        caller: &dyn Permissions,
        parent: Ino,
        name: &[u8],
    ) -> Result<()> {
        self.remove(caller, parent, name, |kind| require(kind == Kind::Directory, libc::ENOTDIR))
            .await
    }

    async fn remove(
        &self,
        caller: &dyn Permissions,
        parent: Ino,
        name: &[u8],
        check: fn(Kind) -> Result<()>,
    ) -> Result<()> {
        let key = inode::entry_key(parent, name)?;
        let removed = self.context.change(|transaction, now| {
            let entry: Entry = transaction.get(&key)?.ok_or(Errno(libc::ENOENT))?;
            caller.remove(&Place::load(transaction, &key, Some(entry))?)?;
            check(entry.kind)?;
            inode::drop_link(transaction, entry, now)?;
            inode::set_entry(transaction, &key, Some(entry), None, now)?;
            transaction.await_outcome();
            Ok((entry.ino, self.removed_file(transaction, entry)?))
        });
        let (ino, removed) = removed.await?;
        removed.into_iter().for_each(|ino| self.context.open.note_removed(ino));
        self.quotas.charge_if_unlinked(ino).await;
        Ok(())
    }

    /// The file of `entry`, if it has no name left and its losses may need forgetting.
    fn removed_file(&self, transaction: &mut Transaction<'_>, entry: Entry) -> Result<Option<Ino>> {
        let may_have_losses = entry.kind == Kind::File && self.context.open.losses.has_any();
        let is_removed = may_have_losses && inode::load(transaction, entry.ino)?.links == 0;
        Ok(is_removed.then_some(entry.ino))
    }
}

/// The first `limit` names in `range`.
pub(crate) fn list_in(
    transaction: &mut Transaction<'_>,
    range: &KeyRange,
    limit: usize,
) -> Result<Vec<Listed>> {
    let mut listing = Vec::new();
    for (key, bytes) in transaction.scan(range, limit)? {
        let Entry { ino, kind } = transaction.decode(&key, &bytes)?;
        if let Some(Part::Entry(name)) = key.part() {
            listing.push(Listed { name: name.to_vec(), ino, kind });
        }
    }
    Ok(listing)
}
