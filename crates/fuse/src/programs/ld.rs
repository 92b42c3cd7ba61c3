//! GNU ld makes its output executable only after closing it. If a crash lost that, `make` would
//! find a program that is up to date and cannot run.

use tarn_format::Ino;
use tarn_linux::threads::Thread;
use tarn_mirror::Nodes;

/// Whether giving `ino` this `mode` counts as part of `thread`'s close of it, and so must wait for the store.
pub(crate) fn completes_close(nodes: &Nodes, thread: Thread, ino: Ino, mode: Option<u16>) -> bool {
    mode.is_some_and(|mode| mode & 0o111 != 0) && nodes.take_closed_by(ino, thread)
}
