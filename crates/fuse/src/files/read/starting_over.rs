//! Finishing a large `read` whose commit can no longer be had, since a compaction has deleted its bytes or there was no
//! room for its layout.
//!
//! The latest bytes would not match the earlier pieces, and an error would reach the program as a short count, which it
//! may take for the file's end. So the earlier pieces are read again, and put in the caller's buffers.

use std::ops::Range;

use bytes::Bytes;
use tarn_fs::{Errno, Handle, Result};
use tarn_linux::threads::Thread;

use super::calls::ReadCall;
use super::{Read, Reads};

const STEP_BYTES: u64 = 1 << 20;

impl Reads {
    /// Moves `call` to the latest commit, and returns the bytes of `read` in that. `caller` is waiting for them.
    /// `None` if there is no room for that commit's layout either, so that further commits could keep this from ever ending,
    /// or if the file no longer reaches so far.
    pub(super) async fn start_over(
        &self,
        handle: Handle,
        caller: Thread,
        call: &mut ReadCall,
        read: Read,
    ) -> Result<Option<Bytes>> {
        'commits: while !caller.is_being_killed() {
            // The old one's room is freed first.
            call.layout = Default::default();
            call.layout = self.lay_out(handle, call.bytes.clone(), Some(caller)).await?;
            if !call.layout.covers(&call.bytes) {
                return Ok(None);
            }
            let fetch = async |read| {
                // The whole may take longer than one request is given.
                self.filesystem.begin_waiting().make_current();
                self.as_laid_out(&call.layout, read, &self.excerpt(handle, read).await?).await
            };
            // From the end, so that a file which has shrunk is found out before anything is replaced.
            let mut end = read.offset;
            while end > call.bytes.start && !caller.is_being_killed() {
                let length = STEP_BYTES.min(end - call.bytes.start);
                let earlier = Read { offset: end - length, length: length as u32, ..read };
                let Some(bytes) = fetch(earlier).await? else { continue 'commits };
                if bytes.len() < length as usize {
                    return Ok(None);
                }
                let place = earlier.offset - call.bytes.start..end - call.bytes.start;
                self.replace(caller, place, bytes).await.ok_or(Errno(libc::EFAULT))?;
                end = earlier.offset;
            }
            if let Some(bytes) = fetch(read).await? {
                return Ok(Some(bytes));
            }
        }
        Err(Errno(libc::EINTR))
    }

    /// Puts `bytes` at `place`, which is counted from the start of `caller`'s buffers.
    async fn replace(&self, caller: Thread, place: Range<u64>, bytes: Bytes) -> Option<()> {
        let buffers = caller.waiting_call().await?.read_buffers()?;
        let notifier = self.notifier.clone();
        let replace = move || {
            let parts = caller.addresses_of(buffers, place)?;
            // Only the end of the connection lets the call return without our reply.
            (notifier.is_connected() && caller.write_memory(&parts, &bytes)).then_some(())
        };
        self.cache.looks().to_the_end(caller, replace).await
    }
}
