//! Telling other mounts of commits that may be made after their programs have gone on.
//!
//! The last unmapping of a file commits it by a release, for which the kernel does not wait. So while a mount has
//! writes that may be left to one, the others know, and have it finish its releases before they use that file.
//!
//! The mount says so, and then takes the file's lease. Links keep their order, so whoever has that lease next has
//! heard (`steward/late_commits.rs`). Nothing is stored, and a mount that is suspended is not waited for.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_format::{Ino, WriterId};

use super::shared::Mount;
use crate::Unavailable;
use crate::message::{Sender, ToSteward, WeakSender};

/// Other mounts expect a late commit of a file until this is dropped, which needs no other lock of the mount's.
pub struct LateCommit(Arc<LateCommits>, Ino);

#[derive(Default)]
pub(super) struct LateCommits(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// How many [`LateCommit`]s there are of each file.
    here: BTreeMap<Ino, usize>,
    elsewhere: BTreeSet<(Ino, WriterId)>,
    steward: Option<WeakSender>,
}

impl Mount {
    /// Says that `ino` may be committed late. Other mounts are sure to have heard only once this one has
    /// [reserved](Self::reserve) the file.
    pub fn announce_late_commit(&self, ino: Ino) -> LateCommit {
        let mut table = self.shared.late_commits.0.lock();
        *table.here.entry(ino).or_default() += 1;
        table.tell(ino);
        LateCommit(self.shared.late_commits.clone(), ino)
    }

    /// Whether this mount may commit any file late.
    pub fn may_commit_late(&self) -> bool {
        !self.shared.late_commits.0.lock().here.is_empty()
    }

    /// Whether another mount has said that it may commit `ino` late.
    pub fn expects_late_commit(&self, ino: Ino) -> bool {
        !self.shared.late_commits.writers_of(ino).is_empty()
    }

    /// Waits until other mounts have committed `ino`, if their kernels have released it.
    pub async fn await_late_commits(&self, ino: Ino) -> Result<(), Unavailable> {
        let late_commits = &self.shared.late_commits;
        for writer in late_commits.writers_of(ino) {
            let finished = async {
                while late_commits.writers_of(ino).contains(&writer)
                    && !self.await_releases(writer, ino).await
                {
                    self.suspect(writer);
                }
            };
            Box::pin(async { self.shared.await_patiently(pin!(finished)).await }).await?;
        }
        Ok(())
    }
}

impl LateCommits {
    pub(super) fn note_elsewhere(&self, writer: WriterId, ino: Ino, is_expected: bool) {
        let elsewhere = &mut self.0.lock().elsewhere;
        match is_expected {
            true => elsewhere.insert((ino, writer)),
            false => elsewhere.remove(&(ino, writer)),
        };
    }

    /// At a welcome, this mount and the steward each tell the other all that they know.
    pub(super) fn note_welcome(&self, steward: &Sender) {
        let mut table = self.0.lock();
        table.steward = Some(steward.downgrade());
        table.elsewhere.clear();
        table.here.keys().for_each(|ino| table.tell(*ino));
    }

    /// A mount that polls has nobody to ask, and would never hear that a commit has been made.
    pub(super) fn forget_elsewhere(&self) {
        self.0.lock().elsewhere.clear();
    }

    fn writers_of(&self, ino: Ino) -> Vec<WriterId> {
        let table = self.0.lock();
        let onward = table.elsewhere.range((ino, WriterId::default())..);
        onward.take_while(|(file, _)| *file == ino).map(|(_, writer)| *writer).collect()
    }
}

impl Table {
    fn tell(&self, ino: Ino) {
        if let Some(steward) = self.steward.as_ref().and_then(WeakSender::upgrade) {
            steward.send(&ToSteward::LateCommit { ino, is_expected: self.here.contains_key(&ino) });
        }
    }
}

impl Drop for LateCommit {
    fn drop(&mut self) {
        let (mut table, ino) = (self.0.0.lock(), self.1);
        match table.here.remove(&ino) {
            Some(count @ 2..) => _ = table.here.insert(ino, count - 1),
            _ => table.tell(ino),
        }
    }
}
