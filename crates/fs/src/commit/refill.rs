//! Copying the committed file's bytes into filler that is no longer a copy of them.

use std::ops::Range;

use tarn_coordination::Transaction;

use super::Commits;
use crate::filler::Beneath;
use crate::merge::Merge;
use crate::open::OpenFile;
use crate::pieces::Piece;
use crate::{Errno, Result, inode};

impl Commits {
    /// Replaces each piece that has superseded filler by what a read of it shows. The caller has the file's turn.
    pub(super) async fn refill(&self, file: &OpenFile) -> Result<()> {
        let mut handles = self.context.open.handles_of(file.ino).into_iter();
        let open = handles.find(|open| open.is_writable()).ok_or(Errno(libc::EIO))?;
        let mut reached = 0;
        while let Some((range, beneath)) =
            self.context.inspect(|transaction| next_stale(transaction, file, reached)).await?
        {
            self.spiller.admit(file).await?;
            let bytes = self.reads.read_range(&open, range.clone(), None).await?.bytes;
            reached = range.end;
            // After a lapse, a read shows nothing that is staged.
            self.context.require_writer(open.life())?;
            if bytes.len() as u64 == range.end - range.start {
                let mut staged = file.staged.lock();
                staged.positioned.insert(range.start, Piece::Memory(bytes.into()));
                staged.filler.note_refill(beneath);
            }
            self.spiller.bound_memory(file)?;
        }
        Ok(())
    }
}

/// The first such piece from `start` on, and what is beneath it.
fn next_stale(
    transaction: &mut Transaction<'_>,
    file: &OpenFile,
    start: u64,
) -> Result<Option<(Range<u64>, Beneath)>> {
    let (ino, staged) = (file.ino, &mut *file.staged.lock());
    let committed = inode::load(transaction, ino)?;
    let merge = Merge::of(transaction, ino, &committed, staged)?;
    let first =
        staged.superseded_filler(transaction, (ino, &committed), &merge, start..u64::MAX, 1)?;
    let piece = first.into_iter().find_map(|gap| staged.positioned.overlapping(gap).next());
    let Some(range) = piece.map(|(start, piece)| start..start + piece.length()) else {
        return Ok(None);
    };
    Ok(Some((range.clone(), Beneath::find(transaction, ino, staged, range)?)))
}
