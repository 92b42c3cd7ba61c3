//! Whether anything can have been built from a new file before its first commit.
//!
//! A commit dates a file afresh if another mount has seen it, so that whatever was built from the old bytes
//! is older. But git records a new file's times before it closes it, and takes later ones for an edit. Little is
//! built from a `stat`, so a *blank* file, which has never had a commit, keeps the times that its own mount has shown,
//! unless it has been opened for reading or read. Mounts tell each other of that as they do of appends that they have shown.

use tarn_coordination::{Hearing, Transaction};
use tarn_format::{Attributes, Ino, Kind};

/// Stands in for a blank file's lineage, so that showing it does not count as showing its first append.
const BLANK: u32 = u32::MAX;

fn is_blank(committed: &Attributes) -> bool {
    (committed.kind, committed.version, committed.size) == (Kind::File, 0, 0)
}

/// Notes that a program is being shown the file, if it is blank.
pub(crate) fn note_shown(transaction: &mut Transaction<'_>, ino: Ino, committed: &Attributes) {
    if is_blank(committed) {
        transaction.note_shown(ino, BLANK, 1);
    }
}

/// Whether the file is blank, and no program has been shown it since `then`.
pub(crate) fn is_unread(
    transaction: &Transaction<'_>,
    (ino, committed): (Ino, &Attributes),
    then: Hearing,
) -> bool {
    is_blank(committed) && !transaction.may_have_shown(ino, BLANK, 0, then)
}
