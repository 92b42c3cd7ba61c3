//! When a mount becomes an index's editor, when it publishes its stores, and when it makes way.

use std::sync::Arc;

use tarn_format::FileLock;
use tarn_fs::{Cause, Editing, Editor, Errno, FileLocks, Io, LockRequest, Result, Sequel};
use tarn_linux::threads::Thread;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep, sleep_until};

use super::bytes::*;
use super::edition::Edition;
use crate::timing::{
    CHECKPOINT_PATIENCE, EDITOR_DEFERENCE, EDITOR_IDLENESS, EDITOR_LOOKOUT, EDITOR_PATIENCE,
};

impl<'a> Edition<'a> {
    fn locks(self) -> &'a FileLocks {
        &self.cache.filesystem.locks
    }

    async fn look(self) -> Result<Editing> {
        self.locks().editing(self.index.ino).await
    }

    /// Returns once this mount is the editor, for `request` or for the exclusive lock that has just been taken on the database.
    ///
    /// It fails with EAGAIN where another mount is writing, and for a reader that only wants to set its mark, which can do without.
    pub(super) async fn become_editor(
        self,
        request: Option<LockRequest>,
        thread: Thread,
    ) -> Result<MutexGuard<'a, ()>> {
        let is_mark = request.is_some_and(|it| it.first >= FIRST_READ_BYTE);
        let is_checkpoint = request.is_some_and(|it| it.first == CHECKPOINT_BYTE);
        let began = Instant::now();
        loop {
            let editing = self.index.editing.lock().await;
            let mut seen = self.look().await?;
            if let Editor::This { .. } = seen.editor {
                let is_busy = seen.own.iter().any(|it| it.exclusive)
                    || request.is_some() && self.has_database_alone();
                if seen.is_wanted && !is_busy && request.is_some() {
                    Box::pin(self.attend(false)).await?;
                    continue;
                }
                if !is_busy && self.is_in_doubt() {
                    Box::pin(self.zero_header()).await?;
                }
                return Ok(editing);
            }
            if !is_mark || !self.is_left_to_writer(&seen) {
                match Box::pin(self.try_to_edit(self.overdue_waiter(&seen), !is_mark)).await? {
                    Ok(()) => return Ok(editing),
                    Err(before) => seen = before,
                }
            }
            drop(editing);
            let is_behind_writer = is_checkpoint && seen.others.iter().any(|it| it.exclusive);
            let patience = if is_behind_writer { CHECKPOINT_PATIENCE } else { EDITOR_PATIENCE };
            if is_mark || began.elapsed() > patience {
                return Err(Errno(libc::EAGAIN));
            }
            // A writer that waited here for a checkpoint would keep that from ending the log, by its read lock.
            let is_refused = request.is_some_and(|request| {
                let last = request.last.max(CHECKPOINT_BYTE);
                seen.others.iter().any(|it| clash(it, LockRequest { last, ..request }))
            });
            if is_refused {
                // A connection that has found no index yet must get to see one.
                if matches!(seen.editor, Editor::Other { is_ahead: true, .. }) {
                    Box::pin(self.locks().prompt_editor(self.index.ino, &seen)).await;
                }
                return Err(Errno(libc::EAGAIN));
            }
            Box::pin(self.await_editor(&seen, thread)).await?;
        }
    }

    /// Makes this mount the editor of an index that no other mount is using. The caller has its `editing`.
    pub(super) async fn edit_at_once(self) -> Result<()> {
        let mut seen = self.look().await?;
        while !matches!(seen.editor, Editor::This { .. }) {
            match self.try_to_edit(seen.next, false).await? {
                Ok(()) => break,
                // Some other program than SQLite has kept a lock there.
                Err(before @ Editing { next: None, .. }) => {
                    self.locks().prompt_editor(self.index.ino, &before).await;
                    return Err(Errno(libc::EAGAIN));
                }
                Err(before) => seen = before,
            }
        }
        Ok(())
    }

    /// The caller has its `editing`. If this mount cannot be the editor, this gives what is in the way.
    async fn try_to_edit(
        self,
        overtakes: Option<FileLock>,
        queues: bool,
    ) -> Result<Result<(), Editing>> {
        self.forget();
        let (before, is_editor) =
            self.locks().try_to_edit(self.index.ino, overtakes, queues).await?;
        match before.editor {
            _ if !is_editor => return Ok(Err(before)),
            Editor::Lost => self.zero_header().await?,
            _ => self.note_sound(),
        }
        self.note_change();
        Ok(Ok(()))
    }

    /// Whether a reader should do without a mark of its own. It must not use up the turn that a writer has waited for, unless that
    /// has not come.
    fn is_left_to_writer(self, seen: &Editing) -> bool {
        match seen.editor {
            Editor::Nobody if seen.is_wanted || seen.is_queued => {
                let since = *self.index.notes.lock().queued_at.get_or_insert_with(Instant::now);
                since.elapsed() < EDITOR_IDLENESS
            }
            editor => matches!(editor, Editor::Other { .. }),
        }
    }

    /// The waiter who has had time enough to take an index that is free. SQLite sleeps between its attempts, and may have given up.
    fn overdue_waiter(self, seen: &Editing) -> Option<FileLock> {
        let deferring = &mut self.index.notes.lock().deferring;
        let next = seen.next.filter(|_| seen.editor == Editor::Nobody);
        let earlier = deferring.filter(|(waiter, _)| Some(*waiter) == next);
        *deferring = earlier.or(next.map(|waiter| (waiter, Instant::now())));
        deferring.filter(|(_, since)| since.elapsed() >= EDITOR_DEFERENCE).unzip().0
    }

    /// Returns once the committed index, or this mount's own, has all that was stored before a shared lock was granted.
    pub(super) async fn await_edition(self, thread: Thread) -> Result<()> {
        let (began, mut awaited) = (Instant::now(), None);
        loop {
            let seen = self.look().await?;
            match seen.editor {
                Editor::Nobody => return Ok(()),
                // A commit returns even if its daemon has died before the unlock. A new edition shows that it has not.
                Editor::Other { is_ahead: false, .. } if !seen.others.iter().any(is_of_writer) => {
                    return Ok(());
                }
                Editor::Other { writer, edition, .. } => {
                    // Another mount than the first may have followed a lost one, whose work is in no edition yet.
                    if awaited.is_some_and(|(who, which)| who == writer && which != edition) {
                        return Ok(());
                    } else if began.elapsed() > EDITOR_PATIENCE {
                        return Err(Io(Cause::Overdue));
                    }
                    awaited = Some((writer, edition));
                    Box::pin(self.await_editor(&seen, thread)).await?;
                }
                Editor::This { .. } if !self.is_in_doubt() => return Ok(()),
                Editor::This { .. } | Editor::Lost => {
                    if Box::pin(self.dispel_doubt()).await? {
                        return Ok(());
                    }
                }
            }
        }
    }

    /// Returns whether this mount is the editor by now.
    async fn dispel_doubt(self) -> Result<bool> {
        let _editing = self.index.editing.lock().await;
        let seen = self.look().await?;
        match seen.editor {
            Editor::Lost => Ok(self.try_to_edit(None, false).await?.is_ok()),
            Editor::This { .. } if self.is_in_doubt() && !self.is_being_changed(&seen) => {
                self.zero_header().await.map(|()| true)
            }
            editor => Ok(matches!(editor, Editor::This { .. })),
        }
    }

    /// Has this mount follow a lost editor unasked, for as long as a transaction is open here. A connection takes no lock
    /// that another in its process has, so only the header can tell it of that editor's last commit.
    pub(super) fn watch_editor(self) {
        if self.index.notes.lock().lookout.replace(true).is_some() {
            return;
        }
        let (cache, index) = (self.cache.clone(), self.index.clone());
        tokio::spawn(async move {
            let (edition, filesystem) =
                (Edition { cache: &cache, index: &index }, &cache.filesystem);
            loop {
                sleep(EDITOR_LOOKOUT).await;
                index.notes.lock().lookout = Some(false);
                let may_be_reading =
                    cache.files.wal_index(index.ino).is_some_and(|it| Arc::ptr_eq(&it, &index))
                        && filesystem.locks.holds_any(index.ino)
                        && (filesystem.is_in_outage()
                            || filesystem.begin_waiting().run(edition.follow_if_lost()).await
                                != Ok(false));
                if index
                    .notes
                    .lock()
                    .lookout
                    .take_if(|is_asked| !may_be_reading && !*is_asked)
                    .is_some()
                {
                    break;
                }
            }
        });
    }

    /// Returns whether a transaction is open here.
    async fn follow_if_lost(self) -> Result<bool> {
        let seen = self.look().await?;
        let is_open = seen.own.iter().any(is_of_transaction);
        if is_open && seen.editor == Editor::Lost {
            Box::pin(self.dispel_doubt()).await?;
        }
        Ok(is_open)
    }

    async fn await_editor(self, seen: &Editing, thread: Thread) -> Result<()> {
        self.locks().await_editor(self.index.ino, seen, EDITOR_DEFERENCE).await?;
        if thread.is_being_killed() { Err(Errno(libc::EINTR)) } else { Ok(()) }
    }

    /// Whether a program here may be storing to the index. One that has the database to itself takes no lock on that.
    fn is_being_changed(self, seen: &Editing) -> bool {
        seen.own.iter().any(|it| it.exclusive) || self.has_database_alone()
    }

    fn has_database_alone(self) -> bool {
        let is_locked = |ino| self.locks().is_locked_exclusively(ino, FIRST_SHARED_BYTE);
        self.databases().into_iter().any(is_locked)
    }

    /// Prepares for an unlock that `ends_change`, or by which the owner `leaver` closes the index. Returns whether it has published.
    /// The caller has its `editing`.
    pub(super) async fn publish_if_needed(
        self,
        ends_change: bool,
        leaver: Option<u64>,
    ) -> Result<bool> {
        let seen = self.look().await?;
        let Editor::This { is_ahead } = seen.editor else { return Ok(false) };
        let is_last = leaver.is_some_and(|owner| seen.own.iter().all(|it| it.owner == owner));
        let is_needed = match is_last {
            true => (is_ahead || ends_change) && !seen.others.is_empty(),
            false => ends_change && is_awaited(&seen),
        };
        if is_needed && !self.is_in_doubt() {
            return Box::pin(self.publish()).await.map(|()| true);
        }
        // The next editor will rebuild the index from them.
        if is_last {
            Box::pin(self.commit_described()).await?;
        }
        Ok(false)
    }

    /// Runs the `unlock` that follows, and does what it has made possible. If that fails the index stays ahead, and the others ask for it.
    pub(super) async fn unlock(
        self,
        is_published: bool,
        leaver: Option<u64>,
        unlock: impl Future<Output = Option<Result<()>>>,
    ) -> Option<Result<()>> {
        if is_published && leaver.is_some() {
            // With its last lock, a mount that is still ahead counts as lost.
            let _ = self.locks().end_edition(self.index.ino, Sequel::Stay).await;
        }
        let unlocked = unlock.await?;
        if self.locks().holds_any(self.index.ino) {
            leaver.is_none().then(|| self.note_change());
            let _ = self.attend(is_published).await;
        } else {
            self.forget();
        }
        Some(unlocked)
    }

    /// Does what the other mounts are waiting for, if this one is the editor. The caller has its `editing`.
    async fn attend(self, is_published: bool) -> Result<()> {
        let seen = self.look().await?;
        let Editor::This { is_ahead } = seen.editor else { return Ok(()) };
        // An editor that stalls holds the others up, so one with nothing to do makes way.
        let changed_at = self.index.notes.lock().changed_at;
        let is_idle = changed_at.is_none_or(|it| it.elapsed() >= EDITOR_IDLENESS);
        let should_go = seen.is_wanted || is_idle && !seen.others.is_empty();
        let is_writing = seen.own.iter().any(is_of_writer);
        // Once the connection has ended, no unlock will say so.
        let is_ahead = is_ahead
            || is_writing && (self.cache.is_stopping() || !self.cache.notifier.is_connected());
        let is_due = is_published || should_go || (is_ahead || is_writing) && is_awaited(&seen);
        if is_due && !self.has_database_alone() {
            Box::pin(self.end_edition(&seen, is_ahead && !is_published, should_go)).await?;
        }
        Ok(())
    }

    async fn end_edition(self, seen: &Editing, is_ahead: bool, should_go: bool) -> Result<()> {
        let (ino, is_busy) = (self.index.ino, self.is_being_changed(seen));
        let publish = async {
            match self.is_in_doubt() {
                true if is_busy => return Err(Io(Cause::LostWrites)),
                true => self.zero_header().await?,
                false if !is_ahead => return Ok(()),
                false => {}
            }
            self.publish().await
        };
        let sequel = match publish.await {
            Ok(()) if should_go && !is_busy => Sequel::Resign,
            Ok(()) => Sequel::Stay,
            Err(error) => {
                // Readers here may be using stores that only this mount has.
                let is_used = seen.own.iter().any(is_of_transaction)
                    && self.cache.files.mappable_for_writing(ino).is_some();
                if is_busy || is_used || self.cache.filesystem.is_in_outage() {
                    return Err(error);
                }
                tracing::warn!(?error, "SQLite must rebuild the index in inode {ino}");
                self.drop_pages(0..i64::MAX as u64).await?;
                Sequel::Abandon
            }
        };
        self.locks().end_edition(ino, sequel).await?;
        if sequel != Sequel::Stay {
            self.forget();
        }
        Ok(())
    }

    /// Attends to the index, for no program of this mount.
    pub(super) async fn attend_apart(self) {
        let _editing = self.index.editing.lock().await;
        if let Err(error) = self.cache.filesystem.begin_waiting().run(self.attend(false)).await {
            tracing::debug!(?error, "the index in inode {} cannot move yet", self.index.ino);
        }
    }

    /// Has this mount attend to the index once it has been idle for a while.
    fn note_change(self) {
        let mut notes = self.index.notes.lock();
        (notes.changed_at, notes.queued_at) = (Some(Instant::now()), None);
        if std::mem::replace(&mut notes.has_timer, true) {
            return;
        }
        let (cache, index) = (self.cache.clone(), self.index.clone());
        tokio::spawn(async move {
            let due = || {
                let mut notes = index.notes.lock();
                let due = notes.changed_at.map(|it| it + EDITOR_IDLENESS);
                let due = due.filter(|it| *it > Instant::now());
                notes.has_timer = due.is_some();
                due
            };
            while let Some(due) = due() {
                sleep_until(due).await;
            }
            if cache.files.wal_index(index.ino).is_some_and(|it| Arc::ptr_eq(&it, &index)) {
                Edition { cache: &cache, index: &index }.attend_apart().await;
            }
        });
    }
}

/// Whether another mount has a transaction open, or wants to begin one.
fn is_awaited(seen: &Editing) -> bool {
    seen.is_wanted || seen.others.iter().any(is_of_transaction)
}

fn is_of_writer(lock: &FileLock) -> bool {
    lock.exclusive && lock.first == WRITE_BYTE
}

fn is_of_transaction(lock: &FileLock) -> bool {
    lock.first <= *TRANSACTION_BYTES.end()
}

pub(super) fn clash(lock: &FileLock, request: LockRequest) -> bool {
    lock.first <= request.last
        && request.first <= lock.last
        && (lock.exclusive || request.exclusive)
}
