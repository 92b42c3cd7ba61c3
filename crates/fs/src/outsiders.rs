//! What the programs that are in no run are told of those that are (journal/run-volume.md).

mod passages;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tarn_coordination::{Mark, Party, Spell};
use tarn_format::{Attributes, Ino, Key, Part};

use self::passages::Passages;
use crate::context::Context;
use crate::{Handle, Result};

/// Keeps the closes of runs from outsiders until they are durable.
pub struct Outsiders {
    context: Arc<Context>,
    passages: Passages,
}

impl Outsiders {
    pub(crate) fn new(context: Arc<Context>) -> Self {
        Self { context, passages: Passages::default() }
    }

    /// Waits until everything before `mark` is durable. It may be dropped.
    pub async fn await_mark(&self, mark: Mark) -> Result<()> {
        Ok(self.context.mount.await_mark(mark).await?)
    }

    /// The same for a call that has taken effect, and so must not fail for its deadline.
    pub async fn await_mark_through_outage(&self, mark: Mark) -> Result<()> {
        let mount = &self.context.mount;
        let mut waited = mount.await_mark(mark).await;
        while waited.is_err() && mount.is_out_of_reach() && mount.outlast_outage_for_caller().await
        {
            waited = mount.await_mark(mark).await;
        }
        Ok(waited?)
    }

    /// The mark of the last close in a run, unless it is durable.
    pub fn last_close(&self) -> Option<Mark> {
        self.context.mount.deferred()
    }

    /// For whom the kernel releases `handle`, or writes its pages back. It names nobody, so that is a
    /// member only if no outsider has the file open, and the run has not failed.
    pub fn party_behind(&self, handle: Handle) -> Party {
        self.context.party_behind(handle)
    }

    /// Whether a handle that no member has opened is open on `ino`.
    pub fn have_open(&self, ino: Ino) -> bool {
        self.context.open.openers(|openers| openers.has_outsider(ino))
    }

    /// Up to `limit` of the inodes of which that is so.
    pub fn open_inodes(&self, limit: usize) -> Vec<Ino> {
        self.context.open.openers(|openers| openers.inodes_of_outsiders().take(limit).collect())
    }

    /// Whether an outsider and a member have the directory `ino` open.
    pub fn share_directory(&self, ino: Ino) -> bool {
        self.context.open.openers(|openers| openers.shared_directories.contains(&ino))
    }

    /// Whether that is so of any directory.
    pub fn share_any_directory(&self) -> bool {
        self.context.open.is_any_directory_shared.load(Ordering::SeqCst)
    }

    /// The files that an outsider and a member have open.
    pub fn shared_files(&self) -> Vec<Ino> {
        self.context.open.openers(|openers| openers.shared_files.iter().copied().collect())
    }

    /// Whether an outsider has any directory open.
    pub fn have_any_directory_open(&self) -> bool {
        self.context.open.openers(|openers| openers.outsiders_directories > 0)
    }

    /// Notes that the running call is about to be let through `directory`.
    pub fn note_passage(&self, directory: Ino) {
        if matches!(Party::current(), Party::Outsider(_)) {
            self.passages.note(directory, self.context.host.now());
        }
    }

    /// Whether the caller is a member, `name` is withheld, and an outsider may have just been let through to it.
    pub fn may_meet_withheld(&self, directory: Ino, name: &[u8]) -> bool {
        Party::current().is_member()
            && self.passages.may_be_in(directory, self.context.host.now())
            && self
                .context
                .mount
                .learnt_from(&Key::new(directory, Part::Entry(name)))
                .keys
                .is_some()
    }

    /// Whether an outsider could execute `file` without waiting for the last close in a run. The kernel lets it once no writer is left.
    pub async fn may_execute_early(&self, file: Ino) -> bool {
        let (mount, key) = (&self.context.mount, Key::first_of(file));
        if self.last_close().is_none_or(|last| mount.learnt_from(&key).keys == Some(last)) {
            return false;
        }
        let found = mount.glimpse(|transaction| transaction.get::<Attributes>(&key)).await;
        found.ok().flatten().is_none_or(|attributes| attributes.mode & 0o111 != 0)
    }

    /// Has the running call answer for showing the bytes of `file` to an outsider.
    pub fn show_bytes(&self, file: Ino) {
        self.context.mount.learnt_from(&Key::first_of(file)).note();
    }

    /// The same for showing that no member holds the kernel's lock on `directory` any more.
    pub fn show_lock(&self, directory: Ino) {
        self.context.mount.learnt_from(&Key::new(directory, Part::Locks)).note();
    }
}

impl Context {
    fn party_behind(&self, handle: Handle) -> Party {
        let Ok(open) = self.open.handle(handle) else { return Party::Mount };
        let ino = open.file.ino;
        self.party_in(self.open.openers(|it| it.spell_of(handle).filter(|_| !it.has_outsider(ino))))
    }

    /// For whom `ino` is committed. The mount's own commit is a run's change if only members have the file open, so that
    /// no outsider on any mount sees it before it is durable, and its loss needs no operator.
    pub(crate) fn committer_of(&self, ino: Ino) -> Party {
        match Party::current() {
            Party::Mount => self.party_in(self.open.openers(|it| it.spell_of_all(ino))),
            caller => caller,
        }
    }

    fn party_in(&self, spell: Option<Spell>) -> Party {
        spell.filter(|spell| self.mount.spell() == Ok(*spell)).map_or(Party::Mount, Party::Member)
    }
}
