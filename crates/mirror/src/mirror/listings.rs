//! Lets the kernel of a cached mount keep a directory's listing from one open to the next.
//!
//! Only one handle at a time may use it. Whether that may keep the last one's is decided as it is opened. From then on the
//! kernel looks again whenever the handle reads from the start: it knows of its own changes, and takes a new time for
//! another mount's. But that time may be the same, or be discarded. So **the directory's GETATTR drops such a listing.**

use tarn_fs::Stat;
use tarn_linux::dentry::NodeId;

use super::Mirror;
use crate::driver::{Action, Driver};

impl<D: Driver> Mirror<D> {
    /// Notes a new handle that may use the listing of `directory`, which has the attributes in `stat`. Returns whether the
    /// directory is as it was when the last such handle was opened, and is durable.
    pub fn open_listing(&self, directory: NodeId, stat: &Stat) -> bool {
        let Some(lives) = &self.nodes.lives else { return false };
        let is_unchanged = {
            let mut records = lives.records.lock();
            let record = records.by_node.entry((stat.ino, directory)).or_default();
            let listing = &mut record.names.get_or_insert_default().listing;
            listing.is_open = true;
            std::mem::replace(&mut listing.is_unchanged, true)
        };
        is_unchanged && self.driver.lease_left_on(stat).is_some()
    }

    /// Has the kernel drop the listing that a handle is using, before that next reads from the start.
    pub fn doubt_listing(&self, directory: NodeId) {
        self.end_with(|ender| {
            let mut records = ender.lives.records.lock();
            let record = records.by_node.entry((self.nodes.ino(directory), directory)).or_default();
            let listing = &mut record.names.get_or_insert_default().listing;
            listing.is_open = true;
            listing.doubt();
            ender.end(directory, record);
        });
    }

    /// Notes the end of that handle. Returns whether the directory has stayed as it was.
    pub fn release_listing(&self, directory: NodeId) -> bool {
        self.nodes.lives.as_ref().is_some_and(|lives| {
            lives.names((self.nodes.ino(directory), directory), |names| {
                (names.listing.is_open, names.listing.dropped) = (false, names.listing.doubted);
                names.listing.is_unchanged
            })
        })
    }

    /// Returns once the kernel has no listing of `directory` that was doubtful at this call.
    pub(super) async fn drop_doubtful_listing(&self, directory: NodeId) {
        let Some(lives) = &self.nodes.lives else { return };
        let key = (self.nodes.ino(directory), directory);
        let due = lives.names(key, |it| it.listing.is_doubtful().then_some(it.listing.doubted));
        if let Some(doubted) = due {
            let all = 0..i64::MAX as u64;
            self.driver.carry_out(Action::DropPagesAtOnce(directory, all)).await;
            lives.names(key, |it| it.listing.dropped = it.listing.dropped.max(doubted));
        }
    }
}
