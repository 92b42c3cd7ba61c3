//! Which mount may change a file that programs use as shared memory, as SQLite does the index of its log.
//!
//! That mount is the file's *editor*. It is named by an entry among the file's locks, which differs from a lock in two ways:
//!
//! - It says whether the editor is *ahead*, and so has changes that the committed file lacks. The end of any exclusive
//!   lock on the editor's mount sets that, in the same transaction.
//! - It outlasts its writer, and so tells the next editor that the file cannot be trusted.

use std::time::Duration;

use tarn_coordination::{Began, Transaction};
use tarn_format::{FileLock, Ino, Key, LockFamily, Part};
use tokio::time::timeout;

use super::editing::{Editing, Editor};
use super::table::Locks;
use super::{FileLocks, LockRequest, SUSPICION};
use crate::Result;

const EDITOR: LockRequest = LockRequest {
    owner: u64::MAX,
    pid: 0,
    family: LockFamily::Range,
    exclusive: true,
    first: FileLock::EDITOR_BYTE,
    last: FileLock::EDITOR_BYTE,
};

/// How an editor goes on, once it has tried to bring the committed file up to date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sequel {
    /// It has, and remains the editor.
    Stay,
    /// It has, and makes way.
    Resign,
    /// It could not, and leaves the file as a lost editor would.
    Abandon,
}

impl FileLocks {
    /// The editor of `ino`, and its locks.
    pub async fn editing(&self, ino: Ino) -> Result<Editing> {
        self.context
            .inspect(|transaction| Ok(Locks::load(transaction, ino, EDITOR)?.editing()))
            .await
    }

    /// Makes this mount the editor, if there is none and no waiter is ahead of it but the one that it `overtakes`. Otherwise it
    /// joins the queue, if it `queues`. Returns how things stood before, and whether it has become the editor.
    ///
    /// After a lost editor it does not wait its turn, and is ahead from the start.
    pub async fn try_to_edit(
        &self,
        ino: Ino,
        overtakes: Option<FileLock>,
        queues: bool,
    ) -> Result<(Editing, bool)> {
        let request = LockRequest { pid: self.stamp(), ..EDITOR };
        let attempt = |transaction: &mut Transaction<'_>| {
            let mut locks = Locks::load(transaction, ino, request)?;
            let has_overtaken = overtakes.is_some_and(|it| locks.dequeue_exactly(&it));
            let before = locks.editing();
            let is_lost = before.editor == Editor::Lost;
            let is_free = is_lost || before.editor == Editor::Nobody && before.next.is_none();
            if is_free {
                locks.dequeue_requested();
                locks.set_editor(is_lost);
            }
            if has_overtaken | (is_free || queues && locks.enqueue()) {
                locks.store(transaction, ino);
            }
            Ok((before, is_free))
        };
        self.context.mount.transact(attempt).await
    }

    /// Notes that this mount is ahead, if it is the editor.
    pub async fn note_ahead(&self, ino: Ino) -> Result<()> {
        self.change_editor(ino, |locks| locks.set_editor(true)).await
    }

    /// Ends an edition, if this mount is the editor.
    pub async fn end_edition(&self, ino: Ino, sequel: Sequel) -> Result<()> {
        self.change_editor(ino, |locks| match sequel {
            Sequel::Stay => locks.set_editor(false),
            Sequel::Resign => locks.remove_editor(false),
            Sequel::Abandon => locks.remove_editor(true),
        })
        .await
    }

    async fn change_editor(&self, ino: Ino, change: impl Fn(&mut Locks)) -> Result<()> {
        let change = |transaction: &mut Transaction<'_>| {
            let mut locks = Locks::load(transaction, ino, EDITOR)?;
            if let Editor::This { .. } = locks.editing().editor {
                change(&mut locks);
                locks.store(transaction, ino);
            }
            Ok(())
        };
        self.context.mount.transact(change).await
    }

    /// Prompts any other mount that is the editor, through [its releases](Self::finish_releases_with). Then waits until the editor or
    /// the locks differ from those `seen`, or for at most `patience`.
    pub async fn await_editor(&self, ino: Ino, seen: &Editing, patience: Duration) -> Result<()> {
        if let Editor::Other { writer, .. } = seen.editor {
            self.context.mount.suspect(writer);
        }
        let watch = |transaction: &mut Transaction<'_>| -> Result<_> {
            let now = Locks::load(transaction, ino, EDITOR)?.editing();
            let is_same = (now.editor, &now.others) == (seen.editor, &seen.others);
            Ok(is_same.then(|| transaction.watch(Key::new(ino, Part::Locks))))
        };
        let Some(change) = self.context.mount.transact(watch).await? else { return Ok(()) };
        let prompt = async {
            self.prompt_editor(ino, seen).await;
            std::future::pending().await
        };
        let _ = timeout(patience, async {
            tokio::select! { biased; () = change => {}, () = prompt => {} }
        })
        .await;
        Ok(())
    }

    /// The same, with no wait but for its answer.
    pub async fn prompt_editor(&self, ino: Ino, seen: &Editing) {
        if let Editor::Other { writer, .. } = seen.editor {
            self.context.mount.await_releases(writer, ino).await;
        }
    }

    /// Waits until nothing stands in the way of `request`, and takes no lock. It may be ended by [`unless_interrupted`](crate::unless_interrupted).
    pub async fn await_free(&self, ino: Ino, request: LockRequest) -> Result<()> {
        let look = |transaction: &mut Transaction<'_>| -> Result<_> {
            let conflict = Locks::load(transaction, ino, request)?.conflict();
            Ok(conflict.map(|it| (it.writer, transaction.watch(Key::new(ino, Part::Locks)))))
        };
        while let Some((holder, change)) = self.context.mount.transact(look).await? {
            self.context.mount.suspect(holder);
            let _ = timeout(SUSPICION, change).await;
            Began::At(self.context.host.now()).make_current();
        }
        Ok(())
    }

    /// Tells one turn as the editor, or one wait in the queue, from the next.
    fn stamp(&self) -> u32 {
        self.context.host.now().0.as_nanos() as u32
    }
}
