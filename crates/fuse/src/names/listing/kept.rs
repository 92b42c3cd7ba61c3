//! The listings that the kernel of a cached mount keeps from one open to the next.
//!
//! It can lose such a listing at any time, and then asks for the rest by position. So the daemon keeps the same names,
//! and only one handle at a time uses the kernel's: another's could have other positions.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tarn_fs::Stat;
use tarn_linux::dentry::NodeId;
use tokio::sync::Mutex;

use super::{Listing, Listings, TOTAL_BYTES_HIGH};

/// Beyond this all are forgotten, so that they never take memory from the listings that are open.
const BYTES_MAX: usize = TOTAL_BYTES_HIGH / 2;
const DIRECTORIES_MAX: usize = 100_000;
/// No longer listing is kept, since an heir must be left all its names, and with `--restart` each open copies them.
const NAMES_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Kept {
    closed: HashMap<NodeId, Arc<Mutex<Listing>>>,
    /// The directories whose listings a handle may be using.
    in_use: HashSet<NodeId>,
}

impl Listing {
    /// Whether the kernel may go through its copy of this by itself.
    pub(super) fn may_be_kept(&self) -> bool {
        self.is_complete && self.forgotten == 0 && self.names.len() <= NAMES_MAX
    }
}

impl Listings {
    /// Lets a new handle use the kernel's listing of `directory`, unless another does. Gives the names in that, if they are still true.
    pub(super) fn take_kept(
        &self,
        directory: NodeId,
        stat: &Stat,
    ) -> Option<Option<Arc<Mutex<Listing>>>> {
        let listing = {
            let mut kept = self.kept.lock();
            if !kept.in_use.insert(directory) {
                return None;
            }
            kept.closed.remove(&directory)
        };
        let is_true = self.mirror.open_listing(directory, stat);
        Some(listing.filter(|_| is_true))
    }

    pub(super) fn note_inherited_user(&self, directory: NodeId) {
        self.kept.lock().in_use.insert(directory);
        self.mirror.doubt_listing(directory);
    }

    /// Takes the `listing` of such a handle, which has been released.
    pub(super) fn keep(&self, directory: NodeId, listing: Arc<Mutex<Listing>>) {
        let is_fit = listing.try_lock().is_ok_and(|it| it.may_be_kept());
        let is_true = self.mirror.release_listing(directory) && is_fit;
        let Kept { closed, in_use } = &mut *self.kept.lock();
        closed.extend(is_true.then_some((directory, listing)));
        if closed.len() > DIRECTORIES_MAX || self.listed_bytes.load(Ordering::Relaxed) > BYTES_MAX {
            *closed = HashMap::new();
        }
        in_use.remove(&directory);
    }

    /// Frees the memory of the listings that no handle is using.
    pub(crate) fn forget_kept(&self) {
        self.kept.lock().closed = HashMap::new();
    }
}
