//! What a mount that is back from a stall needs to know, to make its lost changes again without harm.

use parking_lot::Mutex;
use tarn_coordination::{Timing, Transaction, Use};
use tarn_format::{Attributes, Ino, Key, Time, WriterId};

use crate::Result;
use crate::context::Context;
use crate::errno::require;
use crate::limits::ANCESTORS_MAX;

const RECENT_FILES: u64 = 1024;

/// Notes that something is being written in `directory`, so that no late rename carries it off.
pub(crate) fn note_write_in(transaction: &mut Transaction<'_>, directory: Ino) -> Result<()> {
    note_below(transaction, directory, Use::Write)
}

/// Waits until an open of `file` for writing, noted after these `suspensions`, will stop any late removal. If word of
/// it was lost and the file has gone meanwhile, ESTALE has the kernel walk the path again.
pub(crate) async fn confirm_open(
    context: &Context,
    file: Ino,
    suspensions: (WriterId, u64),
) -> Result<()> {
    context.mount.confirm_use(file).await?;
    let confirmed = context.inspect(|transaction| {
        let is_there = transaction.suspensions() == suspensions
            || context.stat_in(transaction, file)?.attributes.links > 0;
        require(is_there, libc::ESTALE)
    });
    confirmed.await
}

/// Notes a new lock on `file`, which was found in `directory`, so that no late change takes it from its path.
pub(crate) fn note_lock(
    transaction: &mut Transaction<'_>,
    file: Ino,
    directory: Option<Ino>,
) -> Result<()> {
    transaction.note_use(file, Use::Lock(file));
    note_below(transaction, directory.unwrap_or(Ino::ROOT), Use::Lock(file))
}

fn note_below(transaction: &mut Transaction<'_>, mut directory: Ino, how: Use) -> Result<()> {
    for _ in 0..ANCESTORS_MAX {
        if directory == Ino::ROOT || !transaction.is_anybody_absent() {
            break;
        }
        transaction.note_use(directory, how);
        // The caller's path has just led through these, so they need no lease of their own.
        let attributes: Option<Attributes> = transaction.glimpse(&Key::first_of(directory))?;
        directory = attributes.map_or(Ino::ROOT, |it| it.parent);
    }
    Ok(())
}

/// The times that this mount's latest commits took from the clock. A file does not record whether a
/// program chose its time, and such a time must never be moved.
pub(crate) struct ClockTimes(Mutex<Vec<(Ino, Time)>>);

impl Default for ClockTimes {
    fn default() -> Self {
        Self(Mutex::new(vec![(Ino(0), 0); RECENT_FILES as usize]))
    }
}

impl ClockTimes {
    pub(crate) fn note(&self, file: Ino, modified: Time) {
        self.0.lock()[(file.0 % RECENT_FILES) as usize] = (file, modified);
    }

    /// Whether a rename of `file` at `now` is the last step of saving it, so that its time stands for
    /// when its bytes appeared under the new name.
    pub(crate) fn is_being_saved(
        &self,
        (file, attributes): (Ino, &Attributes),
        replaces: bool,
        now: Time,
    ) -> bool {
        let Attributes { modified, changed, .. } = *attributes;
        let is_from_clock = modified == changed
            || self.0.lock()[(file.0 % RECENT_FILES) as usize] == (file, modified);
        is_from_clock && (replaces || now - modified < Timing::LEASE.as_nanos() as Time)
    }
}
