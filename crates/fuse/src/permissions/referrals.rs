//! Leaving it to the kernel whether a call may move or remove what a name refers to.
//!
//! Such a request does not say which inode the kernel has checked, nor by which owner. So the call is
//! sent back, and the kernel is brought up to date before it can next find that name. From then on its
//! verdict stands, for any caller, for as long as the inode stays the same.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tarn_format::{Ino, Time};
use tokio::sync::watch;

use crate::cached_names::CachedNames;
use crate::dentry::{Dentry, NodeId};
use crate::kernel_cache::KernelCache;
use crate::threads::Thread;

/// The kernel makes a call again at once, so only the latest few matter.
const REFERRALS_MAX: usize = 1024;

/// An inode that a name referred to when a call on that name was sent back to the kernel. Any
/// change of its links, mode or owner sets its change time. So while that stays, the kernel's
/// lookups of the name find this inode as it is.
#[derive(PartialEq, Eq)]
pub(super) struct Referral {
    pub(super) dentry: Dentry,
    pub(super) ino: Ino,
    pub(super) changed: Time,
}

pub(crate) struct Referrals {
    cache: &'static KernelCache,
    cached_names: &'static CachedNames,
    standing: Mutex<VecDeque<Referral>>,
    /// The names whose inodes are being refreshed. Each sender is dropped when that is over.
    pending: Mutex<Vec<(Dentry, watch::Receiver<()>)>>,
}

impl Referrals {
    pub(super) fn new(cache: &'static KernelCache, cached_names: &'static CachedNames) -> Self {
        Self { cache, cached_names, standing: Mutex::default(), pending: Mutex::default() }
    }

    pub(super) fn stands(&self, referral: &Referral) -> bool {
        self.standing.lock().contains(referral)
    }

    /// Call this before the reply to a request whose caller holds the locks of `directories`.
    ///
    /// The refresh may need the inode's own lock, which that caller may hold too. So it goes on after the
    /// reply, and lookups of the name wait for it. No later call may do without a lookup.
    pub(super) async fn make(&'static self, referral: Referral, directories: [NodeId; 2]) {
        let Referral { dentry, ino, .. } = &referral;
        let (refreshing, end) = watch::channel(());
        self.pending.lock().push((dentry.clone(), end));
        let is_uncached = self.cached_names.outlast(dentry).await;
        let nodes = &self.cache.nodes;
        let node = nodes.directory_at(dentry).filter(|node| nodes.ino(*node) == *ino);
        let node = node.unwrap_or(NodeId::from(*ino));
        for directory in directories {
            nodes.copy(node, |copy| copy.note_lock_taken(directory));
        }
        tokio::spawn(async move {
            if is_uncached && self.cache.catch_up(node, None).await.is_ok() {
                let mut standing = self.standing.lock();
                standing.push_back(referral);
                if standing.len() > REFERRALS_MAX {
                    standing.pop_front();
                }
            }
            drop(refreshing);
            self.pending.lock().retain(|(_, end)| end.has_changed().is_ok());
        });
    }

    /// Call this before answering a lookup. The daemon's own do not wait, since a refresh may need them.
    pub(crate) async fn await_refresh(&self, thread: Thread, dentry: &Dentry) {
        let ends = Vec::from_iter(
            self.pending.lock().iter().filter(|(at, _)| at == dentry).map(|(_, end)| end.clone()),
        );
        for mut end in ends {
            if self.cache.own_calls.node_of(thread).is_none() {
                // This is rare, and would make every lookup's future larger.
                let _ = Box::pin(end.changed()).await;
            }
        }
    }
}
