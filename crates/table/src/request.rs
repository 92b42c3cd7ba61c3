//! What a reader asks of the daemon.
//!
//! A request is the name of an extended attribute of the mount's root. Unlike an `ioctl`, that needs no descriptor,
//! and in `system.` the kernel checks no permission, so it is one trip.

use core::ffi::CStr;

/// A new layout of the table takes a new number here, so a library only ever maps one that it can read.
const PREFIX: &[u8] = b"system.tarn.table1.";
const DIGITS: usize = 16;

/// The start of every table's path.
pub const FOLDER: &str = "/dev/shm/tarn-table-";

/// Known only to a table's readers.
pub type Secret = [u64; 2];

/// A request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request<'a> {
    /// Asks for the path of the caller's table.
    Attach,
    /// Asks that a table show a directory, and each name of a path from there, which may be empty. A daemon of 0.2.0 takes
    /// a path for one name, which nobody will look for.
    Publish(Secret, u64, &'a [u8]),
}

impl<'a> Request<'a> {
    /// The longest path for which there is room.
    pub const PATH_BYTES_MAX: usize = 255 - PREFIX.len() - 3 * DIGITS;

    /// The name of the attribute, if it is not too long for one.
    pub fn encode(self, buffer: &mut [u8; 256]) -> Option<&CStr> {
        let mut room = buffer.iter_mut();
        let mut push = |byte| room.next().map(|place| *place = byte);
        PREFIX.iter().copied().try_for_each(&mut push)?;
        if let Self::Publish([first, second], directory, path) = self {
            for number in [first, second, directory] {
                let digit = |at| b"0123456789abcdef"[(number >> (4 * at)) as usize % 16];
                (0..DIGITS).rev().map(digit).try_for_each(&mut push)?;
            }
            path.iter().copied().try_for_each(&mut push)?;
        }
        push(0)?;
        CStr::from_bytes_until_nul(buffer).ok()
    }

    /// The request that `attribute` stands for, if any.
    pub fn decode(attribute: &'a [u8]) -> Option<Self> {
        let mut rest = attribute.strip_prefix(PREFIX)?;
        if rest.is_empty() {
            return Some(Self::Attach);
        }
        let mut number =
            || u64::from_str_radix(str::from_utf8(rest.split_off(..DIGITS)?).ok()?, 16).ok();
        Some(Self::Publish([number()?, number()?], number()?, rest))
    }
}
