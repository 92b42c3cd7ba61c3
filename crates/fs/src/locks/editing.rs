//! What a mount sees of a file's [editor](super::editors).

use tarn_format::{FileLock, WriterId};

/// A file's editor, as this mount sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are described in `editors`")]
pub enum Editor {
    /// The committed file has all that the last one did.
    Nobody,
    /// The last one has gone, and the committed file may lack some of its changes.
    Lost,
    /// It is this mount.
    This { is_ahead: bool },
    /// It is another. Its `edition` changes each time that it has brought the committed file up to date.
    Other { writer: WriterId, edition: u32, is_ahead: bool },
}

/// A file's editor and its locks, at one moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Editing {
    /// Who may change it.
    pub editor: Editor,
    /// This mount's locks.
    pub own: Vec<FileLock>,
    /// The other mounts' locks.
    pub others: Vec<FileLock>,
    /// The first in the queue of the mounts that want to be the editor, unless that is this one.
    pub next: Option<FileLock>,
    /// Whether another mount is anywhere in that queue.
    pub is_wanted: bool,
    /// Whether this one is.
    pub is_queued: bool,
}
