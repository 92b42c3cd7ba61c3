//! Moving a download between two sockets without copying it. journal/run-network.md has the gain.

use std::io;

use rustix::fs::{OFlags, fcntl_getfl};
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice};
use tokio::io::Interest;

use super::End;

const PIPE_BYTES: usize = 1 << 20;

impl End {
    /// Writes all that `from` has ready, if it can do so without copying. The next read of `from` tells of any end or reset.
    pub(crate) async fn splice_from(&self, from: &End) -> io::Result<()> {
        // No flag keeps `splice` from waiting for a blocking socket, as an inherited one may be.
        let may_block = |end| !fcntl_getfl(end).is_ok_and(|flags| flags.contains(OFlags::NONBLOCK));
        // An end that keeps its last byte has already handed that on, and counts all that it hands on.
        if may_block(self) || may_block(from) || from.last_byte.is_some() {
            return Ok(());
        }
        let Ok((outlet, inlet)) = pipe_with(PipeFlags::CLOEXEC) else { return Ok(()) };
        _ = fcntl_setpipe_size(&inlet, PIPE_BYTES);
        while from.count(libc::FIONREAD as _) > 0 && !from.is_at_urgent_byte() && !(self.has_left)()
        {
            let taken = splice(from, None, &inlet, None, PIPE_BYTES, SpliceFlags::NONBLOCK);
            let Ok(mut left @ 1..) = from.note_reset(taken) else { return Ok(()) };
            while left > 0 {
                let give = |_: &_| {
                    self.note_reset(splice(&outlet, None, self, None, left, SpliceFlags::NONBLOCK))
                };
                left -= self.descriptor.async_io(Interest::WRITABLE, give).await?;
            }
        }
        Ok(())
    }
}
