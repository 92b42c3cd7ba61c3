//! Who has made or seen a file's staged writes. If they are lost, that decides whether their mount needs an operator.

use tarn_coordination::Party;
use tarn_estate::{Entry, Section};
use tarn_format::Ino;

use super::{OpenFile, OpenFiles};

#[derive(Default)]
pub(super) enum Audience {
    /// Nothing is staged, or the file is [scratch](OpenFile::is_scratch).
    #[default]
    Nobody,
    /// Only runs' members. An heir that finds no entry takes it to be anybody.
    Members {
        _entry: Entry,
    },
    Anybody,
}

impl OpenFile {
    /// Whether a program in no run has made or seen what is staged.
    pub(crate) fn is_told(&self) -> bool {
        matches!(*self.audience.lock(), Audience::Anybody)
    }

    /// Whether it is only its programs' shared memory, which the next to come sets up afresh. Its losses stop nothing.
    pub(crate) fn is_scratch(&self) -> bool {
        self.scratch.lock().is_some()
    }

    pub(crate) fn note_scratch(&self) {
        let mut scratch = self.scratch.lock();
        if scratch.as_ref().is_none_or(|entry| !entry.is_kept() && self.estate.is_kept()) {
            *scratch = Some(self.estate.hold(Section::Scratch, self.ino.0, || ()));
            *self.audience.lock() = Audience::Nobody;
        }
    }

    /// Notes that a program in no run may be shown whatever is staged.
    pub(crate) fn note_shown_to_outsider(&self) {
        let mut audience = self.audience.lock();
        if let Audience::Members { .. } = *audience {
            *audience = Audience::Anybody;
        }
    }
}

impl OpenFiles {
    /// Call it once the running call has staged anything in `file`, and before that is recorded for an heir.
    pub(crate) fn note_writer(&self, file: &OpenFile) {
        if file.is_scratch() {
            return;
        }
        let mut audience = file.audience.lock();
        if !Party::current().is_member() {
            *audience = Audience::Anybody;
        } else if let Audience::Nobody = *audience {
            let _entry = self.estate.hold(Section::MembersWrites, file.ino.0, || ());
            *audience = Audience::Members { _entry };
            drop(audience);
            // In this order, an outsider that opens the file meanwhile is either seen here or notes itself.
            if self.tables.lock().openers.has_outsider(file.ino) {
                file.note_shown_to_outsider();
            }
        }
    }

    /// The files with staged writes, each with whether a program in no run has made or seen those. They are forgotten,
    /// since a lapse is about to lose them.
    pub(crate) fn take_audiences(&self) -> Vec<(Ino, bool)> {
        let take = |file: &OpenFile| match std::mem::take(&mut *file.audience.lock()) {
            Audience::Nobody => None,
            Audience::Members { .. } => Some((file.ino, false)),
            Audience::Anybody => Some((file.ino, true)),
        };
        self.files().iter().filter_map(|file| take(file)).collect()
    }
}
