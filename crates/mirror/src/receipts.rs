//! Proof that the kernel has taken a reply.
//!
//! It does so when the reply's caller next runs, which may be any time later, and it tells us nothing. A *receipt*
//! is something that cannot have happened before then. Most come with a later request ([`Receipt`]). Otherwise
//! we look at the caller ([`Delivery::is_seen_taken`]) or at the kernel's copy (`mirror/stamps.rs`).

use std::sync::{Arc, Weak};

use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use crate::driver::Observer;

/// Held from before a reply is computed until it has been sent.
#[derive(Default)]
pub struct Unsent(Arc<()>);

/// An answer whose attributes the kernel takes however late. Drop it only once it has been sent.
pub struct Unconditional<T>(pub T, pub Unsent);

/// Stands for the reply that holds an [`Unsent`], even once that has been sent.
#[derive(Clone)]
pub struct Sending(Weak<()>);

/// A reply on its way to its caller.
#[derive(Clone)]
pub(crate) struct Delivery {
    pub(crate) thread: Thread,
    pub(crate) sending: Sending,
}

/// What shows that the kernel has taken some of the replies about an inode.
#[derive(Clone, Copy)]
pub enum Receipt<'a> {
    /// This thread has made another request, so it has taken its last reply.
    Request(Thread),
    /// This inode's lock has a new holder, so its earlier holders have taken theirs.
    Lock(NodeId),
    /// A program has named the inode, so the reply that made it has been taken.
    Naming,
    /// This reply has left a trace, such as a request with the handle that it brought.
    Trace(&'a Sending),
}

impl Unsent {
    /// Refers to the reply that holds this.
    pub fn watch(&self) -> Sending {
        Sending(Arc::downgrade(&self.0))
    }
}

impl PartialEq for Sending {
    fn eq(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }
}

impl Delivery {
    pub(crate) fn begin(thread: Thread) -> (Self, Unsent) {
        let unsent = Unsent::default();
        (Self { thread, sending: unsent.watch() }, unsent)
    }

    pub(crate) fn is_sent(&self) -> bool {
        self.sending.0.strong_count() == 0
    }

    /// Whether the caller is seen to have taken it. If that thread `never_blocks` on its way there, for memory or
    /// for an inode, then any sleep will do. One that still waits for its reply is asleep too.
    pub(crate) fn is_seen_taken(&self, observer: &dyn Observer, never_blocks: bool) -> bool {
        self.is_sent()
            && (never_blocks && observer.is_blocked(self.thread) || observer.has_run(self.thread))
    }
}
