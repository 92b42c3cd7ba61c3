//! Telling whether a file that has no name is still whole.
//!
//! A compaction removes an orphan's keys as it found them, so a later change to its attributes
//! outlives its extents. A mount that the compaction did not wait for must not take what is gone
//! for a hole.

use tarn_coordination::{Generation, Transaction};
use tarn_format::Ino;
use tokio::task::yield_now;

use crate::context::Context;
use crate::error::require;
use crate::limits::FRAGMENTS_PER_PAGE;
use crate::{Errno, Result, extents, inode};

/// A file with several pages of fragments is gone through again if it or the index changes meanwhile.
const ATTEMPTS_MAX: usize = 16;

/// What one transaction found.
struct Page {
    /// The index and the version of the file that it looked at.
    source: (Generation, u64),
    allocated: u64,
    present: u64,
    /// Where the next page starts, unless this is the last.
    next: Option<u64>,
}

/// An index in which the orphan `ino` has all its extents; ESTALE if it has lost any.
pub(crate) async fn require_not_reclaimed(context: &Context, ino: Ino) -> Result<Generation> {
    for attempt in 0..ATTEMPTS_MAX {
        // If this mount's commits keep getting in the way, they wait.
        let file = context.open.file(ino).filter(|_| attempt > 0);
        let _turn = match &file {
            Some(file) => Some(file.turn.lock().await),
            None => None,
        };
        if let Some(generation) = add_up_extents(context, ino).await? {
            return Ok(generation);
        }
    }
    Err(Errno(libc::ESTALE))
}

/// `None` if its pages do not belong together.
async fn add_up_extents(context: &Context, ino: Ino) -> Result<Option<Generation>> {
    let (mut source, mut start, mut present) = (None, 0, 0);
    loop {
        let page = context.inspect(|transaction| Page::read(transaction, ino, start)).await?;
        if *source.get_or_insert(page.source) != page.source {
            return Ok(None);
        }
        present += page.present;
        let Some(next) = page.next else {
            return require(present == page.allocated, libc::ESTALE).map(|()| Some(page.source.0));
        };
        start = next;
        yield_now().await;
    }
}

impl Page {
    fn read(transaction: &mut Transaction<'_>, ino: Ino, start: u64) -> Result<Self> {
        let attributes = inode::load(transaction, ino)?;
        let found = extents::find(transaction, ino, start..u64::MAX, FRAGMENTS_PER_PAGE)?;
        for located in &found {
            require(transaction.has_chunk(ino, located.extent.chunk)?, libc::ESTALE)?;
        }
        Ok(Self {
            source: (transaction.generation(), attributes.version),
            allocated: attributes.allocated,
            present: found.iter().map(|located| u64::from(located.extent.length)).sum(),
            next: found.get(FRAGMENTS_PER_PAGE - 1).map(|last| last.range().end),
        })
    }
}
