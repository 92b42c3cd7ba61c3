//! Reading a pipe so that each short write to it can be kept whole in another.
//!
//! The kernel puts a write of up to `PIPE_BUF` bytes into one of a pipe's pages, and never across two. `read` hides
//! where a page ends, but a `splice` into a pipe that has room for just one takes just one.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};

use rustix::buffer::spare_capacity;
use rustix::pipe::{PIPE_BUF, PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice};

use super::{Chunk, PIECE_BYTES};

pub(super) struct Sluice {
    outlet: OwnedFd,
    inlet: OwnedFd,
}

impl Sluice {
    pub(super) fn new() -> io::Result<Self> {
        let (outlet, inlet) = pipe_with(PipeFlags::CLOEXEC)?;
        fcntl_setpipe_size(&inlet, PIPE_BUF)?;
        Ok(Self { outlet, inlet })
    }

    pub(super) fn read(&self, pipe: BorrowedFd<'_>) -> io::Result<Chunk> {
        let mut chunk = Chunk::default();
        while chunk.bytes.len() < PIECE_BYTES {
            match splice(pipe, None, &self.inlet, None, PIECE_BYTES, SpliceFlags::NONBLOCK) {
                Err(error) if chunk.bytes.is_empty() => return Err(error.into()),
                Ok(0) | Err(_) => break,
                Ok(length) => chunk.bytes.reserve(length),
            }
            rustix::io::read(&self.outlet, spare_capacity(&mut chunk.bytes))?;
            chunk.cuts.push(chunk.bytes.len());
        }
        chunk.bytes.shrink_to_fit();
        Ok(chunk)
    }
}
