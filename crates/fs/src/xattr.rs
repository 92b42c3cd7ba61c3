//! Extended attributes.

use std::sync::Arc;

use bytes::Bytes;
use tarn_coordination::Transaction;
use tarn_format::{Ino, Key, Part, RebuildableMark};

use crate::commit::Commits;
use crate::context::Context;
use crate::error::require;
use crate::limits::{
    MARKS_MAX, XATTR_LIST_BYTES_MAX, XATTR_VALUES_BYTES_MAX, XATTRS_MAX, require_room_in_index,
};
use crate::marks::Purpose;
use crate::staged::Author;
use crate::{CAPABILITIES, Errno, Permissions, Result, Stat, inode};

/// An import may have brought more than `XATTRS_MAX`, but no list that the kernel takes has this many.
const LISTED_MAX: usize = XATTR_LIST_BYTES_MAX / b"user.x\0".len() + 1;

/// What setting an extended attribute expects to find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum XattrMode {
    /// Anything.
    Set,
    /// Nothing.
    Create,
    /// A value.
    Replace,
}

/// Extended attributes.
pub struct Xattrs {
    context: Arc<Context>,
    commits: Arc<Commits>,
}

impl Xattrs {
    pub(crate) fn new(context: Arc<Context>, commits: Arc<Commits>) -> Self {
        Self { context, commits }
    }

    /// The value of one extended attribute.
    pub async fn get(&self, ino: Ino, name: &[u8]) -> Result<Bytes> {
        let key = Key::new(ino, Part::Xattr(name));
        self.context
            .inspect(|transaction| {
                let value =
                    transaction.get_bytes(&key)?.filter(|_| !self.is_dropped(transaction, &key));
                value.ok_or(Errno(libc::ENODATA))
            })
            .await
    }

    /// The names of all of an inode's extended attributes.
    pub async fn list(&self, ino: Ino) -> Result<Vec<Vec<u8>>> {
        let found = self.context.inspect(|transaction| {
            let mut found = scan(transaction, ino, LISTED_MAX)?;
            require(found.len() < LISTED_MAX, libc::E2BIG)?;
            found.retain(|(key, _)| !self.is_dropped(transaction, key));
            Ok(found)
        });
        Ok(found.await?.iter().map(|(key, _)| name_in(key).to_vec()).collect())
    }

    /// Sets an extended attribute. That may commit the file's staged writes, so the caller sees to it that
    /// no `write()` call is half-way through.
    pub async fn set(
        &self,
        caller: &dyn Permissions,
        author: Author,
        ino: Ino,
        name: &[u8],
        value: &[u8],
        mode: XattrMode,
    ) -> Result<()> {
        self.change_xattr(caller, author, ino, name, Some(Bytes::copy_from_slice(value)), mode)
            .await
    }

    /// Removes an extended attribute, on the same terms.
    pub async fn remove(
        &self,
        caller: &dyn Permissions,
        author: Author,
        ino: Ino,
        name: &[u8],
    ) -> Result<()> {
        self.change_xattr(caller, author, ino, name, None, XattrMode::Replace).await
    }

    /// Whether `key` holds capabilities that this mount's staged writes have taken away.
    fn is_dropped(&self, transaction: &Transaction<'_>, key: &Key) -> bool {
        name_in(key) == CAPABILITIES
            && self.context.open.file(key.ino()).is_some_and(|file| {
                let staged = file.staged.lock();
                staged.drops_capabilities() && !transaction.has_lapsed_since(staged.life)
            })
    }

    async fn change_xattr(
        &self,
        caller: &dyn Permissions,
        author: Author,
        ino: Ino,
        name: &[u8],
        value: Option<Bytes>,
        mode: XattrMode,
    ) -> Result<()> {
        let key = Key::new(ino, Part::Xattr(name));
        let (is_grant, mut is_cleared) = (name == CAPABILITIES && value.is_some(), false);
        if is_grant {
            self.context.update_losses();
            Box::pin(self.commits.collect(ino, Purpose::Grant)).await?;
            is_cleared = self.commits.loses_privileges(ino);
        }
        let store = |transaction: &mut Transaction<'_>, now| {
            let mut attributes = inode::load(transaction, ino)?;
            let inode = Stat { ino, attributes: attributes.clone() };
            caller.change_xattr(&inode, name, value.is_none())?;
            let exists = transaction.get_bytes(&key)?.is_some();
            require(mode != XattrMode::Create || !exists, libc::EEXIST)?;
            require(mode != XattrMode::Replace || exists, libc::ENODATA)?;
            if let Some(value) = &value {
                require_room(transaction, &key, value)?;
            }
            transaction.await_outcome();
            attributes.changed = now;
            inode::store_and_announce(transaction, ino, &attributes);
            transaction.put_bytes(key.clone(), value.clone().filter(|_| !is_cleared));
            Ok(())
        };
        let store_alone = |transaction: &mut Transaction<'_>, now| {
            store(transaction, now)?;
            transaction.undo_on_failure();
            match is_grant {
                true => self.commits.require_no_loss(transaction, ino, Purpose::Grant),
                false => Ok(()),
            }
        };
        // The kernel removes capabilities by itself, before a write and so perhaps in the middle of a rewrite.
        let is_kernels = name == CAPABILITIES && value.is_none();
        let Some(file) = self.context.open.file(ino).filter(|_| !is_kernels) else {
            return self.context.change(store_alone).await;
        };
        let _turn = file.turn.lock().await;
        // Capabilities must never be granted to the old bytes.
        let grants = name == CAPABILITIES && self.commits.may_yet_commit(ino);
        if grants || self.commits.goes_with_attributes(&file, author) {
            return Box::pin(self.commits.commit_with(&file, &store)).await;
        }
        self.context.change(store_alone).await
    }
}

/// Fails if giving `key` this `value` would take its inode's extended attributes over a limit.
fn require_room(transaction: &mut Transaction<'_>, key: &Key, value: &Bytes) -> Result<()> {
    require_room_in_index(transaction)?;
    let mut all = scan(transaction, key.ino(), XATTRS_MAX + 1)?;
    all.retain(|(other, _)| other != key);
    all.push((key.clone(), value.clone()));
    let list_bytes: usize = all.iter().map(|(key, _)| name_in(key).len() + 1).sum();
    let value_bytes: usize = all.iter().map(|(_, value)| value.len()).sum();
    let fits = all.len() <= XATTRS_MAX
        && list_bytes <= XATTR_LIST_BYTES_MAX
        && value_bytes <= XATTR_VALUES_BYTES_MAX;
    require(fits, libc::ENOSPC)
}

/// All of an inode's extended attributes.
pub(crate) fn all(transaction: &mut Transaction<'_>, ino: Ino) -> Result<Vec<(Key, Bytes)>> {
    scan(transaction, ino, LISTED_MAX)
}

/// At least the first `limit` of the attributes that programs have set, which marks are not.
fn scan(transaction: &mut Transaction<'_>, ino: Ino, limit: usize) -> Result<Vec<(Key, Bytes)>> {
    let mut found = transaction.scan(&Key::family(ino, Part::Xattr(b"")), limit + MARKS_MAX)?;
    found.retain(|(key, _)| RebuildableMark::from_key(key).is_none());
    Ok(found)
}

fn name_in(key: &Key) -> &[u8] {
    if let Some(Part::Xattr(name)) = key.part() { name } else { b"" }
}
