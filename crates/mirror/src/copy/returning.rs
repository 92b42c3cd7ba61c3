//! The last WRITE to a file, until its call is known to have returned.
//!
//! The kernel ends a `write` by raising its size to the end of the last piece, whatever it has been told meanwhile. That end
//! lies beyond the file's if another mount has truncated it, either since, or before an append that the kernel placed at the old end.

use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use crate::receipts::Receipt;

pub(crate) struct Returning {
    pub(crate) writer: Thread,
    /// The file, whose lock the call holds.
    pub(crate) node: NodeId,
    pub(crate) end: u64,
    /// Whether the file has been said to end before that.
    pub(crate) overshoots: bool,
    /// Whether a task is waiting to correct the size.
    pub(crate) is_followed: bool,
}

impl Returning {
    pub(super) fn is_ended_by(&self, receipt: Receipt) -> bool {
        match receipt {
            Receipt::Lock(node) => node == self.node,
            Receipt::Request(thread) => thread == self.writer,
            Receipt::Naming | Receipt::Trace(_) => false,
        }
    }
}
