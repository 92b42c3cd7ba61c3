//! The ways to add a record to a log.

use std::fs::{File, OpenOptions};
use std::io::{self, IoSlice, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl};
use rustix::io::{ReadWriteFlags, pwritev2};

use super::steps::{During, open, while_closing_dups};
use crate::history::{Appending, Commit};

/// Beyond the end of any log.
const FAR: u64 = 1 << 40;

/// Returns the descriptor, with the record not yet committed unless it was synchronous.
pub(super) fn append(
    path: &Path,
    mut options: OpenOptions,
    record: &[u8],
    style: Appending,
    commit: Commit,
) -> io::Result<File> {
    let flags = if commit == Commit::Synchronous { libc::O_DSYNC } else { 0 };
    let opens_to_append = !matches!(style, Appending::Switched | Appending::Flagged);
    options.write(true).create(true).append(opens_to_append).custom_flags(flags);
    let file = open(path, &options)?;
    let write = || (&file).write_all(record).during("write");
    match style {
        Appending::Plain | Appending::ReadingBack => write(),
        Appending::Switched => {
            fcntl_setfl(&file, OFlags::APPEND).during("fcntl").and_then(|()| write())
        }
        Appending::ClosingDups => while_closing_dups(&file, write),
        Appending::Tidying => write().and_then(|()| change_nothing(&file)),
        Appending::Flagged => write_with_flag(&file, record).during("pwritev2"),
    }?;
    Ok(file)
}

fn write_with_flag(file: &File, mut record: &[u8]) -> io::Result<()> {
    while !record.is_empty() {
        let written = pwritev2(file, &[IoSlice::new(record)], 0, ReadWriteFlags::APPEND)?;
        record = &record[written..];
    }
    Ok(())
}

/// Calls that depend on where the file ends, but leave every byte of it alone.
fn change_nothing(file: &File) -> io::Result<()> {
    let size = file.metadata().during("fstat")?.len();
    let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    fallocate(file, FallocateFlags::empty(), 0, size.max(1)).during("fallocate")?;
    fallocate(file, FallocateFlags::KEEP_SIZE, size, 4_096).during("fallocate")?;
    fallocate(file, punch, FAR, 4_096).during("fallocate")
}
