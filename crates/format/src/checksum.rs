//! Checking bytes that are put on a local disk without a frame.

use std::io;

use crc_fast::{CrcAlgorithm, checksum};

/// Stays in memory while its bytes are on the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Checksum(u64);

impl Checksum {
    /// That of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self(checksum(CrcAlgorithm::Crc64Nvme, bytes))
    }

    /// Fails unless `bytes` are the same.
    pub fn verify(self, bytes: &[u8]) -> io::Result<()> {
        match self == Self::of(bytes) {
            true => Ok(()),
            false => Err(io::Error::new(io::ErrorKind::InvalidData, "the checksum does not match")),
        }
    }
}
