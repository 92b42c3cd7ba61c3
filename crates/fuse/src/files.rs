//! The requests that open, read, write and release a file.

mod handles;
mod logs;
mod read;
mod write;

pub(crate) use self::handles::{Handles, Open, Opened};
pub(crate) use self::logs::Logs;
pub(crate) use self::read::{Read, Reads};
pub(crate) use self::write::{Write, Writes, between_calls};
