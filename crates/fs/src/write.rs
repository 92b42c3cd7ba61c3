//! Changing a file's bytes, which stages the change until its commit.

mod crowding;

use std::sync::Arc;

use bytes::Bytes;

use crate::commit::Commits;
use crate::context::Context;
use crate::errno::require;
use crate::limits::FILE_BYTES_MAX;
use crate::losses::Loss;
use crate::quota::Quotas;
use crate::spill::Spiller;
use crate::staged::{Edit, Position};
use crate::{Errno, Handle, Result, inode};

/// Stages changes to files' bytes.
pub struct Writes {
    context: Arc<Context>,
    quotas: Arc<Quotas>,
    spiller: Arc<Spiller>,
    commits: Arc<Commits>,
}

impl Writes {
    pub(crate) fn new(
        context: Arc<Context>,
        quotas: Arc<Quotas>,
        spiller: Arc<Spiller>,
        commits: Arc<Commits>,
    ) -> Self {
        Self { context, quotas, spiller, commits }
    }

    /// Stages a write.
    pub async fn write(&self, handle: Handle, position: Position, data: Bytes) -> Result<()> {
        match position {
            _ if data.is_empty() => Ok(()),
            Position::At(offset) => {
                require_fits(offset, data.len() as u64)?;
                self.edit(handle, Edit::Write(offset, &data)).await
            }
            Position::End => {
                let open = self.context.open.writable(handle)?;
                let _turn = open.file.turn.lock().await;
                self.context.require_writer(open.life)?;
                open.losses.lock().check_write()?;
                self.admit_edit(&open.file, 0..0).await?;
                self.quotas.admit_write(&open.file, position, data.len() as u64).await?;
                open.file.staged.lock().append(&data, self.context.host.wall_clock_ns());
                open.note_write();
                self.spiller.bound_memory(&open.file).await
            }
        }
    }

    /// Records that pages of a mapping could not be staged. The program that stored to them is in no
    /// call that could fail, and the kernel tells only whoever next happens to read or close the file.
    pub fn note_refused(&self, handle: Handle, errno: Errno) {
        if let Ok(open) = self.context.open.handle(handle) {
            self.context.open.note_loss(open.file.ino, Loss::Refused(errno));
        }
    }

    /// Makes a stretch read as zeros and take no space. The size stays.
    pub async fn punch_hole(&self, handle: Handle, offset: u64, length: u64) -> Result<()> {
        require_fits(offset, length)?;
        require(length > 0, libc::EINVAL)?;
        self.edit(handle, Edit::Punch(offset..offset + length)).await
    }

    /// Extends the file to at least `size`.
    pub async fn grow(&self, handle: Handle, size: u64) -> Result<()> {
        require_fits(size, 0)?;
        self.edit(handle, Edit::Grow(size)).await
    }

    /// Stages a change of size.
    pub async fn truncate(&self, handle: Handle, size: u64) -> Result<()> {
        require_fits(size, 0)?;
        self.edit(handle, Edit::Truncate(size)).await
    }

    async fn edit(&self, handle: Handle, mut edit: Edit<'_>) -> Result<()> {
        let open = self.context.open.writable(handle)?;
        let file = &open.file;
        let _turn = file.turn.lock().await;
        self.context.require_writer(open.life)?;
        open.losses.lock().check_write()?;
        if let Edit::Write(offset, data) = edit {
            self.quotas.admit_write(file, Position::At(offset), data.len() as u64).await?;
        }
        self.admit_edit(file, edit.replaces()).await?;
        if matches!(edit, Edit::Punch(_) | Edit::Truncate(_)) || file.staged.lock().has_appends() {
            let committed =
                self.context.inspect(|transaction| inode::load(transaction, file.ino)).await?;
            edit = file.staged.lock().fit(edit, &committed);
        }
        file.staged.lock().edit(edit, self.context.host.wall_clock_ns());
        open.note_write();
        self.spiller.bound_memory(file).await
    }
}

fn require_fits(offset: u64, length: u64) -> Result<()> {
    require(offset.saturating_add(length) <= FILE_BYTES_MAX, libc::EFBIG)
}
