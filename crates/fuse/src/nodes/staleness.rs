//! Which open files may have changed without the kernel being told (see `kernel_cache/revocation.rs`).

use tarn_format::Ino;
use tarn_fs::Stat;

use super::{Nodes, ReplyMark};

#[derive(Clone, Copy, Default)]
pub(super) struct Staleness {
    /// Attributes that were read before this may be out of date.
    since: Option<ReplyMark>,
    /// Whether there were pages to take away.
    has_lost_pages: bool,
    /// The version whose size the kernel has been given since.
    raised_to: Option<u64>,
}

impl Nodes {
    pub(crate) fn note_stale(&self, ino: Ino) {
        self.with(ino, |node| {
            if let Some(open) = &mut node.open {
                open.staleness.since = Some(self.next_mark());
            }
        });
    }

    /// Notes that a stale file's pages are about to be taken away. Returns whether it may have any.
    pub(crate) fn note_revoked(&self, ino: Ino) -> bool {
        self.with(ino, |node| {
            node.open.iter_mut().for_each(|open| open.staleness.has_lost_pages |= open.is_mapped);
            node.has_had_pages
        })
    }

    /// Notes that the kernel has attributes that were read after `mark`, and no older page.
    pub(crate) fn note_caught_up(&self, ino: Ino, mark: ReplyMark) {
        self.with(ino, |node| {
            if let Some(open) = node.open.as_mut().filter(|it| it.staleness.since <= Some(mark)) {
                open.staleness = Staleness::default();
            }
        });
    }

    pub(crate) fn may_have_pages(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.has_had_pages)
    }

    pub(crate) fn is_stale(&self, ino: Ino) -> bool {
        self.staleness(ino).since.is_some()
    }

    /// Whether a program may be asking for a page only because it was taken away.
    pub(crate) fn has_lost_pages(&self, ino: Ino) -> bool {
        self.staleness(ino).has_lost_pages
    }

    pub(crate) fn note_raised(&self, stat: &Stat) {
        self.with(stat.ino, |node| {
            if let Some(open) = node.open.as_mut().filter(|open| open.staleness.since.is_some()) {
                open.staleness.raised_to = Some(stat.attributes.version);
            }
        });
    }

    pub(crate) fn is_raised(&self, stat: &Stat) -> bool {
        self.staleness(stat.ino).raised_to == Some(stat.attributes.version)
    }

    fn staleness(&self, ino: Ino) -> Staleness {
        self.with(ino, |node| node.open.as_ref().map(|open| open.staleness).unwrap_or_default())
    }
}
