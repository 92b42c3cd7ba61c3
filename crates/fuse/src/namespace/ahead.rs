//! Taking the leases for a change of a name while its path is being walked (`journal/before-the-locks.md`).
//!
//! The kernel locks the directory, and for a rename the whole mount, before it looks the name up. So threads that change names
//! would wait for the network one after another. But it first checks the directory's permissions, with no lock. Only speed rests on this.

use std::time::Instant;

use parking_lot::Mutex;
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::{SystemCall, Thread};

use super::Namespace;
use crate::timing::{CROWD_GAP, CROWD_MEMORY};

/// Whether several threads are changing names. One alone keeps nobody waiting, and is not worth a look at its paths.
#[derive(Default)]
pub(super) struct Crowd(Mutex<Changes>);

#[derive(Default)]
struct Changes {
    last: Option<(Thread, Instant)>,
    crowded_at: Option<Instant>,
}

impl Crowd {
    pub(super) fn note_change(&self, thread: Thread) {
        let (now, mut changes) = (Instant::now(), self.0.lock());
        let last = changes.last.replace((thread, now));
        if last.is_some_and(|(other, at)| other != thread && now - at < CROWD_GAP) {
            changes.crowded_at = Some(now);
        }
    }

    fn is_there(&self) -> bool {
        self.0.lock().crowded_at.is_some_and(|at| at.elapsed() < CROWD_MEMORY)
    }
}

impl Namespace {
    /// Whether it is worth looking ahead in `directory` although this mount has leased all its names. Every reader is granted
    /// whatever is idle, so those leases and the files' may be only shared.
    pub(crate) fn looks_ahead_in(&self, directory: NodeId) -> bool {
        self.crowd.is_there()
            && self.turns.has_changed(directory)
            && self.filesystem.names.may_lack_leases()
    }

    /// `thread` is in `call`, and is checking `directory` on its way.
    pub(crate) async fn prepare_change(&self, thread: Thread, call: SystemCall, directory: NodeId) {
        let paths = call.changed_paths();
        // An `open` checks its directory once more before its lookup, with the lock.
        if paths.is_empty() || !self.crowd.is_there() || self.turns.is_taker(thread, directory) {
            return;
        }
        let read = move || {
            paths.into_iter().map(|(at, is_taken)| Some((thread.names_at(at)?, is_taken))).collect()
        };
        let paths: Vec<_> = self.cache.looks().at(thread, read).await.unwrap_or_default();
        let own_name = self.nodes.dentry_of(directory).map(|dentry| dentry.name);
        let (ino, mut is_source, mut is_target) = (self.nodes.ino(directory), false, false);
        for (mut names, is_taken) in paths {
            if let Some(name) = names.pop()
                && names.pop().is_none_or(|parent| Some(parent) == own_name)
            {
                let may_succeed =
                    self.filesystem.names.prepare(ino, &name, is_taken).await == Some(is_taken);
                match (call.renames(), is_taken) {
                    (false, _) if may_succeed => self.turns.note_taker(thread, directory),
                    (false, _) => {}
                    (true, true) => is_source = may_succeed,
                    (true, false) => is_target = true,
                }
            }
        }
        if is_source {
            self.turns.note_source(thread, directory);
        } else if is_target {
            self.turns.await_turn(thread, directory).await;
        }
    }
}
