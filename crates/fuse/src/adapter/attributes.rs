//! Reading and setting attributes.

use tarn_format::Ino;
use tarn_fs::{AttributeChanges, Errno, Handle, Result, SetTime, Stat};

use super::Adapter;
use crate::nodes::Unsent;
use crate::threads::Thread;

/// An answer whose attributes the kernel takes however late. Drop it only once it has been sent.
pub(crate) struct Decreed<T>(pub(crate) T, pub(crate) Unsent);

impl Adapter {
    /// The kernel asks for a `stat`, before each check of permissions, and to seek to the end.
    pub(crate) async fn stat(
        &'static self,
        thread: Thread,
        ino: Ino,
        handle: Option<Handle>,
    ) -> Result<Stat> {
        if self.own_calls.inode_of(thread).is_some() {
            let stat = self.filesystem.stat(ino).await?;
            self.nodes.tell(&stat);
            self.drop_outgrown_pages(&stat).await;
            return Ok(stat);
        }
        // Unless it reads through the pages, only `lseek` names a handle, and it locks the file.
        let access = handle.and_then(|handle| self.file(handle).ok()).map(|file| file.access);
        if access.is_some_and(|access| access.is_direct || !access.reads) {
            self.nodes.copy(ino, |copy| copy.note_lock_taken(ino));
        }
        self.nodes.copy(ino, |copy| copy.note_request(thread));
        self.sightings.note_stat(thread, ino).await;
        self.moves.give_way_in(ino).await;
        self.catch_up(ino, Some(thread)).await
    }

    pub(crate) async fn set_attributes(
        &self,
        (thread, user): (Thread, u32),
        ino: Ino,
        handle: Option<Handle>,
        changes: AttributeChanges,
    ) -> Result<Decreed<Stat>> {
        let is_own = self.own_calls.inode_of(thread).is_some();
        if is_own && self.own_calls.lend_lock(thread).await {
            return Err(Errno(libc::ECANCELED));
        }
        self.refuse_former_owner(user, ino, &changes).await?;
        let holding = self.notifier.holding(ino);
        let decree = self.nodes.copy(ino, |copy| copy.begin_decree(thread, ino));
        let stat = match is_own {
            true => self.filesystem.stat(ino).await?,
            false => self.filesystem.set_attributes(ino, handle, changes).await?,
        };
        self.nodes.tell_by(&decree, &stat);
        // During a truncation the kernel writes no page back, so one that is dirty could not go.
        if changes.size.is_none() {
            drop(holding);
            self.drop_outgrown_pages(&stat).await;
        }
        Ok(Decreed(stat, decree))
    }

    /// Through a descriptor, the kernel allows what only an owner may do without asking who that is.
    async fn refuse_former_owner(
        &self,
        user: u32,
        ino: Ino,
        changes: &AttributeChanges,
    ) -> Result<()> {
        let AttributeChanges { mode, uid, gid, accessed, modified, .. } = *changes;
        let needs_owner = mode.is_some()
            || uid.or(gid).is_some()
            || [accessed, modified].iter().any(|time| matches!(time, Some(SetTime::To(_))));
        let was_owner = user != 0 && self.nodes.copy(ino, |copy| copy.is_owned_by(user));
        if needs_owner && was_owner && self.filesystem.stat(ino).await?.attributes.uid != user {
            return Err(Errno(libc::EPERM));
        }
        Ok(())
    }

    /// Clears the set-id bits, if there are any.
    pub(super) async fn drop_privileges(&self, ino: Ino) -> Result<()> {
        if self.nodes.copy(ino, |copy| copy.is_set_id()) {
            let changes = AttributeChanges { drop_privileges: true, ..AttributeChanges::default() };
            self.nodes.tell(&self.filesystem.set_attributes(ino, None, changes).await?);
        }
        Ok(())
    }

    /// Notes the reply to a request that has made a name in `directory`, whose lock it holds. It must
    /// have attributes that are read after this.
    pub(super) fn begin_naming(&self, thread: Thread, directory: Ino, named: &Stat) -> Unsent {
        self.nodes.introduce(named, self.nodes.mark());
        self.nodes.copy(named.ino, |copy| copy.begin_decree(thread, directory))
    }
}
