//! Leaving it to the kernel whether a call may move or remove what a name refers to.
//!
//! Such a request does not say which inode the kernel has checked, nor by which owner. So the call is
//! sent back, and the kernel is brought up to date before it can next find that name. From then on its
//! verdict stands, for any caller, for as long as it is shown no other inode, mode or owner there.
//!
//! The name may be replaced before the call is back. So all that the kernel finds there from then on is
//! recorded too: its verdict holds for any inode that has the same owner and group as all of that.

use std::collections::{HashMap, VecDeque};

use parking_lot::Mutex;
use tarn_format::Ino;
use tokio::sync::watch;

use crate::cached_names::CachedNames;
use crate::dentry::{Dentry, NodeId};
use crate::kernel_cache::KernelCache;
use crate::nodes::{Protection, ReplyMark};
use crate::threads::Thread;

/// The kernel makes a call again at once, so only the latest few matter.
const REFERRALS_MAX: usize = 1024;
const ROUNDS_MAX: usize = 2;
/// The most nodes that are recorded for one name, of those that the kernel still has.
const FOUND_MAX: usize = 16;

/// What a name referred to when a call on that name was sent back to the kernel.
#[derive(PartialEq, Eq)]
pub(super) struct Referral {
    pub(super) dentry: Dentry,
    pub(super) ino: Ino,
    pub(super) protection: Protection,
}

/// The referrals whose names the kernel has been shown nothing else at.
#[derive(Default)]
struct Standing {
    /// Each name's inode, and a moment before the kernel was made to take its attributes.
    names: HashMap<Dentry, (Ino, ReplyMark)>,
    oldest_first: VecDeque<Dentry>,
}

/// The nodes that lookups have found at each name, since a call on it was sent back.
#[derive(Default)]
struct Findings {
    names: HashMap<Dentry, Vec<NodeId>>,
    oldest_first: VecDeque<Dentry>,
}

pub(crate) struct Referrals {
    cache: &'static KernelCache,
    cached_names: &'static CachedNames,
    standing: Mutex<Standing>,
    findings: Mutex<Findings>,
    /// The names whose inodes are being refreshed. Each sender is dropped when that is over.
    pending: Mutex<Vec<(Dentry, watch::Receiver<()>)>>,
}

impl Referrals {
    pub(super) fn new(cache: &'static KernelCache, cached_names: &'static CachedNames) -> Self {
        let (standing, findings, pending) = Default::default();
        Self { cache, cached_names, standing, findings, pending }
    }

    pub(super) fn stands(&self, Referral { dentry, ino, protection }: &Referral) -> bool {
        let standing = self.standing.lock().names.get(dentry).copied();
        standing.is_some_and(|(referred, mark)| {
            referred == *ino
                && self.cache.nodes.has_shown_only(self.node_at(dentry, *ino), *protection, mark)
        })
    }

    /// Whether the call that holds the directory's lock can only have found, at `dentry`, an inode with the
    /// owner and group in `actual`.
    pub(super) fn has_shown_only_owner(&self, dentry: &Dentry, actual: Protection) -> bool {
        let nodes = &self.cache.nodes;
        let mut found = self.findings.lock().names.get(dentry).cloned().unwrap_or_default();
        // That call keeps the kernel from forgetting what it has found.
        found.retain(|node| nodes.has(*node));
        !found.is_empty()
            && found.iter().all(|node| nodes.copy(*node, |copy| copy.has_had_only_owner(actual)))
    }

    /// Call this before a reply after which the kernel has the node `found` at `dentry`, or may have anything.
    pub(crate) fn note_shown(&self, dentry: &Dentry, found: Option<NodeId>) {
        self.findings.lock().note(dentry, found, |node| self.cache.nodes.has(node));
        let found = found.map(|node| self.cache.nodes.ino(node));
        let names = &mut self.standing.lock().names;
        if names.get(dentry).is_some_and(|(ino, _)| Some(*ino) != found) {
            names.remove(dentry);
        }
    }

    /// Call this before the reply to a request whose caller holds the locks of `directories`.
    ///
    /// The refresh may need the inode's own lock, which that caller may hold too. So it goes on after the
    /// reply, and lookups of the name wait for it. No later call may do without a lookup.
    pub(super) async fn make(&'static self, referral: Referral, directories: [NodeId; 2]) {
        let Referral { dentry, ino, .. } = &referral;
        let (refreshing, end) = watch::channel(());
        self.pending.lock().push((dentry.clone(), end));
        self.findings.lock().begin(dentry);
        let is_uncached = self.cached_names.outlast(dentry).await;
        if !is_uncached {
            self.findings.lock().names.remove(dentry);
        }
        let (nodes, node) = (&self.cache.nodes, self.node_at(dentry, *ino));
        for directory in directories {
            nodes.copy(node, |copy| copy.note_lock_taken(directory));
        }
        tokio::spawn(async move {
            // If this shows the kernel a change, the next round proves that it has had no other.
            for _ in 0..ROUNDS_MAX {
                let mark = nodes.mark();
                if !is_uncached || self.cache.catch_up(node, None).await.is_err() {
                    break;
                }
                if nodes.has_shown_only(node, referral.protection, mark) || !nodes.has(node) {
                    self.standing.lock().insert(referral, mark);
                    break;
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

    fn node_at(&self, dentry: &Dentry, ino: Ino) -> NodeId {
        let nodes = &self.cache.nodes;
        nodes.directory_at(dentry).filter(|node| nodes.ino(*node) == ino).unwrap_or(ino.into())
    }
}

impl Findings {
    fn begin(&mut self, dentry: &Dentry) {
        self.oldest_first.retain(|other| other != dentry);
        self.oldest_first.push_back(dentry.clone());
        self.names.insert(dentry.clone(), Vec::new());
        if self.oldest_first.len() > REFERRALS_MAX {
            self.oldest_first.pop_front().map(|oldest| self.names.remove(&oldest));
        }
    }

    /// The record ends with a lookup that finds nothing, since the kernel may then make the name itself.
    fn note(&mut self, dentry: &Dentry, found: Option<NodeId>, is_kept: impl Fn(NodeId) -> bool) {
        let Some(nodes) = self.names.get_mut(dentry) else { return };
        nodes.retain(|node| Some(*node) != found && is_kept(*node));
        match found.filter(|_| nodes.len() < FOUND_MAX) {
            Some(node) => nodes.push(node),
            None => drop(self.names.remove(dentry)),
        }
    }
}

impl Standing {
    fn insert(&mut self, Referral { dentry, ino, .. }: Referral, mark: ReplyMark) {
        self.oldest_first.retain(|other| *other != dentry);
        self.oldest_first.push_back(dentry.clone());
        self.names.insert(dentry, (ino, mark));
        if self.oldest_first.len() > REFERRALS_MAX {
            self.oldest_first.pop_front().map(|oldest| self.names.remove(&oldest));
        }
    }
}
