//! The lasting names in one directory. Each is live, then perhaps changed, then doubtful, until it has been withdrawn.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tarn_linux::dentry::NodeId;

use crate::expiry::TimedDelivery;

#[derive(Default)]
pub(crate) struct Names {
    /// These are true, durable, and under a lease.
    pub(crate) live: BTreeMap<Arc<[u8]>, Name>,
    /// A call that has the directory's lock has changed these, and the kernel ends their lives as it returns.
    pub(crate) changed: Vec<Name>,
    /// Whether the last such call has changed anything.
    pub(crate) has_changed: bool,
    /// How many requests of such calls are open.
    pub(crate) changers: u32,
    pub(crate) doubtful: Vec<Name>,
    /// The doubtful ones that a task is at.
    pub(crate) withdrawing: Option<Arc<[Name]>>,
    /// Until then no name is added, since another mount has wanted some.
    pub(crate) contended_until: Duration,
    pub(crate) listing: Listing,
}

/// What is known of the listing that the kernel may keep.
#[derive(Default)]
pub(crate) struct Listing {
    /// Whether a handle may use it.
    pub(crate) is_open: bool,
    /// Whether the directory is as it was when the last such handle was opened.
    pub(crate) is_unchanged: bool,
    /// How often it may have changed under such a handle with no call on this mount, and how often that has been seen to.
    pub(crate) doubted: u64,
    pub(crate) dropped: u64,
}

impl Listing {
    pub(crate) fn is_doubtful(&self) -> bool {
        self.doubted > self.dropped
    }

    pub(crate) fn doubt(&mut self) {
        self.is_unchanged = false;
        self.doubted += u64::from(self.is_open);
    }
}

#[derive(Clone)]
pub(crate) struct Name {
    /// Tells it from every other in the estate.
    pub(crate) number: u64,
    pub(crate) name: Arc<[u8]>,
    /// What the kernel has been shown there, if anything.
    pub(crate) node: Option<NodeId>,
    /// The replies that may yet give it a new life, without the directory's lock.
    pub(crate) replies: Vec<Arc<TimedDelivery>>,
}

impl Names {
    pub(crate) fn has_doubts(&self) -> bool {
        !self.doubtful.is_empty() || self.withdrawing.is_some()
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Name> {
        self.live.values().chain(self.unsure())
    }

    /// All that the kernel may have at `name`.
    pub(crate) fn at(&self, name: &[u8]) -> Vec<Name> {
        let unsure = self.unsure().filter(|it| *it.name == *name);
        self.live.get(name).into_iter().chain(unsure).cloned().collect()
    }

    /// Adds `name` to the live ones, and returns the record that it takes the place of.
    pub(crate) fn add(&mut self, mut name: Name) -> Option<Name> {
        let earlier = self.live.remove(&name.name);
        name.replies.extend(earlier.iter().flat_map(|it| it.replies.iter().cloned()));
        name.replies.retain(|it| !it.has_receipt());
        self.live.insert(name.name.clone(), name);
        earlier
    }

    /// Those that may be false, and that the kernel may still use.
    pub(crate) fn doubted(&self) -> impl Iterator<Item = &Name> {
        self.doubtful.iter().chain(self.withdrawing.iter().flat_map(|names| names.iter()))
    }

    fn unsure(&self) -> impl Iterator<Item = &Name> {
        self.changed.iter().chain(self.doubted())
    }
}

impl Name {
    pub(crate) fn is_taken(&self) -> bool {
        self.replies.iter().all(|it| it.has_receipt())
    }
}
