//! The names under which the kernel has a file, and its count of them.

use std::any::Any;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tarn_format::Time;
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::Thread;

use crate::order::ReplyMark;

/// A file that is cached under more is only kept for longer.
const NAMES_MAX: usize = 8;

/// Another build may hash names differently.
static HASH_SAMPLE: LazyLock<u64> =
    LazyLock::new(|| filter_bits(&Dentry { directory: NodeId::ROOT, name: b"sample".into() }));

#[derive(Default)]
pub(crate) struct Links {
    /// The latest names under which the kernel may have cached the file, if it needs to be told them.
    pub(crate) cached_as: Box<[Dentry]>,
    /// A Bloom filter of all the names that the kernel may have for the file.
    shown_as: u64,
    pub(crate) shown_to_unseen: Option<Box<Shown>>,
    /// Its change time when the removal that is under way began.
    pub(crate) changed_before_removal: Option<Time>,
    pub(crate) returning: Option<Box<Returning>>,
    /// What it counts for against the quota, once it has no name.
    pub(crate) charge: Option<Arc<dyn Any + Send + Sync>>,
}

/// The names under which unseen callers may be holding a file.
#[derive(Clone)]
pub struct Shown {
    /// Those names.
    pub names: Vec<Dentry>,
    /// When they were last shown or replaced. A rename may have begun with that lookup.
    pub(crate) used_at: ReplyMark,
}

/// A removal that has been answered. The kernel may not have taken the link off yet.
pub(crate) struct Returning {
    pub(crate) thread: Thread,
    /// The change time that it has given the file, if the kernel will then have the true count.
    pub(crate) changed: Option<Time>,
    pub(crate) answered_at: Duration,
}

/// What becomes of a reply that may reach the kernel before a removal returns.
#[derive(PartialEq, Eq)]
pub(crate) enum Overtaking {
    /// It shows nothing but that removal, so the kernel's own count will be right.
    Discard,
    /// The kernel may be left with a link too many until its next look, which at worst delays `DELETE_SELF`.
    AddLink,
}

impl Links {
    pub(crate) fn note_shown_as(&mut self, dentry: &Dentry) {
        self.shown_as |= filter_bits(dentry);
    }

    pub(crate) fn may_be_shown_as(&self, dentry: &Dentry) -> bool {
        filter_bits(dentry) & !self.shown_as == 0
    }

    /// The filter, as an heir gets it.
    pub(crate) fn filter(&self) -> [u64; 2] {
        [self.shown_as, *HASH_SAMPLE]
    }

    /// Without one that this build can read, the kernel may have any name.
    pub(crate) fn inherit_filter(&mut self, filter: Option<[u64; 2]>) {
        let filter = filter.filter(|[_, sample]| *sample == *HASH_SAMPLE);
        self.shown_as = filter.map_or(u64::MAX, |[bits, _]| bits);
    }

    pub(crate) fn cache_as(&mut self, dentry: &Dentry) {
        if !self.cached_as.contains(dentry) {
            self.cached_as =
                [dentry].into_iter().chain(&self.cached_as).take(NAMES_MAX).cloned().collect();
        }
    }
}

fn filter_bits(dentry: &Dentry) -> u64 {
    let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(dentry);
    hash.to_le_bytes()[..6].iter().fold(0, |bits, byte| bits | 1 << (byte % 64))
}
