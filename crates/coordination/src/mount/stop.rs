//! A mount that outlives lost writes *stops* (journal/stopping-after-lost-writes.md).
//!
//! Its programs have been told of those writes, and would build on them. So its callers refuse every change, lock and
//! fsync, and every read of those files. It keeps its leases and its locks, and stores what it has committed. It goes on
//! [as after a lapse that has lost a change](super::revival).

use tarn_format::{Ino, Key};

use super::in_use::{FindStaged, Registry};
use super::shared::Mount;
use super::state::State;
use super::writer::Life;

impl Mount {
    /// Has each lapse ask which writes it is about to lose. `find` is called under the lock that transactions hold.
    pub fn find_staged_with(&self, find: FindStaged) {
        let _ = self.shared.in_use.find_staged.set(find);
    }

    /// Stops this mount, and fails its runs, since `ino` has lost writes. They are `told` unless only runs' members have made or seen them.
    pub fn stop_for(&self, ino: Ino, is_told: bool) {
        self.stop_for_all(&[(ino, is_told)]);
    }

    /// The same for any number of files. The record for an heir lists them all, and this writes it only once.
    pub fn stop_for_all(&self, files: &[(Ino, bool)]) {
        if files.is_empty() {
            return;
        }
        self.shared.with_state(|state| {
            files.iter().for_each(|(ino, is_told)| state.stop_for(*ino, *is_told));
            state.record_standing();
        });
    }

    /// Notes that a program is about to take the lost writes of this stop, if there is one, to be saved.
    pub fn note_misled(&self) {
        self.shared.with_state(|state| {
            if state.stop.as_mut().is_some_and(|stop| stop.has_misled.replace(true).is_none()) {
                state.record_standing();
            }
        });
    }

    /// If one has, whether it may be a program in no run.
    pub fn has_misled(&self) -> Option<bool> {
        let state = self.shared.state.read();
        state.stop.as_ref().filter(|stop| stop.has_misled.is_some()).map(|stop| stop.is_told)
    }

    /// Whether it has stopped.
    pub fn is_stopped(&self) -> bool {
        self.shared.state.read().stop.is_some()
    }

    /// Whether the lost writes of `ino` are among the reasons.
    pub fn is_stopped_for(&self, ino: Ino) -> bool {
        self.shared.state.read().stop.as_ref().is_some_and(|stop| stop.files.contains(&ino))
    }

    /// The same, or a lapse that still lasts has taken a commit of them.
    pub fn is_hiding(&self, ino: Ino) -> bool {
        let has_lost_commit = |state: &State| {
            state.lapse.is_some() && state.lost_commits.iter().any(|(lost, _)| *lost == ino)
        };
        self.is_stopped_for(ino) || has_lost_commit(&self.shared.state.read())
    }

    /// Whether a lapse since the start of `life` has already asked what is staged.
    pub fn has_lapsed_since(&self, life: Life) -> bool {
        let state = self.shared.state.read();
        state.lapse.is_some() || state.life != life
    }
}

impl State {
    pub(super) fn stop_for(&mut self, ino: Ino, is_told: bool) {
        let is_new = self.stop.is_none();
        let stop = self.stop.get_or_insert_default();
        stop.files.insert(ino);
        if is_told && !std::mem::replace(&mut stop.is_told, true) {
            tracing::error!(
                "writes are lost, so this mount has stopped, and needs `tarn rejoin` once its programs have been ended"
            );
        } else if is_new {
            tracing::warn!("only runs' writes are lost, so this mount has stopped until they end");
        }
        self.is_revival_asked = false;
        self.end_spell();
    }

    /// Ends a stop that has come without a lapse, which needs no steward.
    pub(super) fn go_on_if_allowed(&mut self, in_use: &Registry) {
        let Some(stop) = self.stop.as_ref().filter(|_| self.lapse.is_none()) else { return };
        // An heir learns of its runs only as it takes them over.
        if !in_use.is_inheriting() && (self.is_revival_asked || !stop.is_told && !in_use.has_runs())
        {
            tracing::warn!("this mount writes again, but not to open files that have lost changes");
            self.is_revival_asked = false;
            self.lost_changes.clear();
            self.end_stop();
            self.stops_ended += 1;
            self.record_standing();
        }
    }

    /// Its files stay on record, for `tarn rejoin` to list.
    pub(super) fn end_stop(&mut self) {
        let files = self.stop.take().into_iter().flat_map(|stop| stop.files);
        self.lost_changes.extend(files.map(Key::first_of));
    }

    /// Why it has stopped, and what it is waiting for.
    pub(super) fn describe_stop(&self) -> Option<String> {
        let outlook = match self.stop.as_ref()?.is_told {
            true => "end its programs, and then run `tarn rejoin`",
            false => "it rejoins once its runs have ended",
        };
        Some(format!("it has lost writes that its programs may be relying on; {outlook}"))
    }
}
