//! `copy_file_range`, which the kernel would otherwise carry out from its pages.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use rustix::param::page_size;
use rustix::thread::CapabilitySet;
use tarn_format::Ino;
use tarn_fs::{Errno, Handle, Result};

use super::{Write, Writes};
use crate::caller::Caller;
use crate::files::read::Read;

const PIECE_BYTES: u32 = 1 << 20;

impl Writes {
    /// Returns how much was copied. Each end is a handle and an offset.
    pub(crate) async fn copy(
        &self,
        caller: Caller,
        (source, from): (Handle, u64),
        (target, to): (Handle, u64),
        length: u32,
    ) -> Result<u32> {
        let file = self.files.get(target)?;
        // After our reply the kernel does not sync the target, and it drops the target's pages even
        // if a mapping has just stored to them. EOPNOTSUPP makes it copy by itself instead.
        if file.is_synchronous || self.nodes.may_be_mapped(file.ino) {
            return Err(Errno(libc::EOPNOTSUPP));
        }
        // It drops whole pages, and a mapping's first store to the rest of one may come during the copy.
        if self.is_ragged((self.files.get(source)?.ino, from), (file.ino, to), length).await? {
            file.bypass.has_ragged_copies.store(true, Ordering::SeqCst);
            if self.files.mappable_for_writing(file.ino).is_some() {
                return Err(Errno(libc::EOPNOTSUPP));
            }
        }
        file.holders.lock().note_change(caller.thread);
        let drops_privileges = !caller.has_everywhere(CapabilitySet::FSETID);
        // Earlier calls are over, so no commit need wait for the kernel's lock while we wait for the source.
        drop(file.write_calls.while_locked().await);
        let (mut copied, mut is_outdated) = (0, false);
        // All the pieces come from one commit, as those of a `read` do.
        let layout = match length > PIECE_BYTES {
            true => Some(self.reads.lay_out(source, from..from + u64::from(length), None).await?),
            false => None,
        };
        // The kernel takes none of the target's attributes until we reply. So if somebody is waiting
        // for it to, the copy ends with a short count.
        let _holding = self.notifier.holding(file.ino);
        let is_in_the_way = || self.nodes.copy(file.ino, |copy| copy.is_awaited());
        // Nor does it let a killed caller go.
        while copied < length
            && !is_outdated
            && (copied == 0 || !is_in_the_way() && !caller.thread.is_being_killed())
        {
            let piece = async {
                let (done, wanted) = (u64::from(copied), PIECE_BYTES.min(length - copied));
                let read = Read { offset: from + done, length: wanted, caller: None };
                let excerpt = self.reads.excerpt(source, read).await?;
                let data = match &layout {
                    Some(layout) => self.reads.as_laid_out(layout, read, &excerpt).await?,
                    None => Some(excerpt.bytes.clone()),
                };
                // If that commit's bytes have gone, the next call begins afresh.
                let data = data.unwrap_or_else(|| {
                    is_outdated = true;
                    if copied == 0 { excerpt.bytes } else { Bytes::new() }
                });
                if data.is_empty() {
                    return Ok(0);
                }
                self.write(
                    target,
                    Write {
                        caller,
                        offset: to + done,
                        data: data.into(),
                        is_from_mapping: false,
                        is_copied: true,
                        drops_privileges,
                        open_flags: 0,
                    },
                )
                .await
            };
            match piece.await {
                Err(error) if copied == 0 => return Err(error),
                Err(_) | Ok(0) => break,
                Ok(written) => copied += written,
            }
        }
        Ok(copied)
    }

    /// Whether a copy would share its first or last page with other bytes of the target.
    async fn is_ragged(
        &self,
        (source, from): (Ino, u64),
        (target, to): (Ino, u64),
        length: u32,
    ) -> Result<bool> {
        let size_of =
            async |ino| self.filesystem.inodes.stat(ino).await.map(|it| it.attributes.size);
        let is_within_page = |offset: u64| !offset.is_multiple_of(page_size() as u64);
        let end = to + size_of(source).await?.saturating_sub(from).min(length.into());
        Ok(end > to && (is_within_page(to) || is_within_page(end) && end < size_of(target).await?))
    }
}
