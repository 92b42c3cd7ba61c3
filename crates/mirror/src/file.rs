//! What the kernel holds of a file besides its attributes: pages, and the handles through which they are used.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use tarn_format::Attributes;
use tarn_fs::Handle;
use tarn_linux::threads::Thread;

use crate::order::ReplyMark;

#[derive(Default)]
pub(crate) struct Pages {
    pub(crate) has_had_any: bool,
    /// None of them is older than this version.
    pub(crate) version: Option<u64>,
    /// Below this offset, none holds the zeros with which the kernel pads the end of a file.
    pub(crate) end: u64,
    /// How often they were given bytes that may have lain beyond the kernel's size.
    pub(crate) overreaches: u64,
    /// How many of those times are known to be followed by a drop.
    pub(crate) overreaches_dropped: u64,
}

/// What the handles on a file share.
#[derive(Default)]
pub(crate) struct Open {
    /// When the first of them was opened.
    pub(crate) since: ReplyMark,
    pub(crate) handles: Vec<Access>,
    /// Whether pages were made while one of the handles could be mapped. Older pages do not count,
    /// since the kernel drops them when a direct handle is mapped.
    pub(crate) is_mapped: bool,
    /// The handles that could be mapped for writing, and of which a descriptor has been closed. A mapping outlives that.
    pub(crate) closed: BTreeSet<Handle>,
    pub(crate) writes: Writes,
    pub(crate) staleness: Staleness,
    /// The pages that READs hold while they wait for the kernel to take a smaller size. Each then reads again.
    pub(crate) awaiting_size: Vec<Range<u64>>,
    /// Where each page that may be cached with padding had the end of the file, and when it began to be read.
    pub(crate) padding: BTreeMap<u64, ReplyMark>,
    /// The last WRITE may replace padding that begins in this range.
    pub(crate) overwriting: Range<u64>,
    pub(crate) growth: Option<Growth>,
    /// How many of the handles write through the kernel's pages.
    pub(crate) paged_writers: usize,
    /// Shared by the requests that keep those from the file's lock.
    pub(crate) lock_held: Option<Arc<()>>,
}

/// How a file has been written since it was last not open.
#[derive(Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Writes {
    #[n(0)] pub(crate) has_appends: bool,
    /// Some went through the kernel's pages.
    #[n(4)] pub(crate) has_paged_appends: bool,
    #[n(1)] pub(crate) has_stores: bool,
    /// Whether it has been written, or opened for writing, by a call that could not be inspected.
    #[n(2)] pub(crate) has_unseen_writer: bool,
    /// Whether such a call was without `O_APPEND`, so that only the kernel's size tells where its writes belong.
    #[n(3)] pub(crate) may_be_in_doubt: bool,
}

/// Whether an open file may have changed without the kernel being told.
#[derive(Default)]
pub(crate) struct Staleness {
    /// Attributes that were read before this may be out of date.
    pub(crate) since: Option<ReplyMark>,
    /// Whether there were pages to take away.
    pub(crate) has_lost_pages: bool,
    /// The version whose size the kernel has been given since.
    pub(crate) raised_to: Option<u64>,
}

/// Sizes that a WRITE has given a file, and that the kernel may not have yet.
///
/// The kernel raises its size when the writer next runs. A `stat` by another thread shows our reply, even one that
/// the kernel has discarded. That thread would get `SIGBUS` from a page that it has been told is in the file.
pub(crate) struct Growth {
    pub(crate) writer: Thread,
    /// From a size that the kernel has, to the end of the last WRITE.
    pub(crate) sizes: Range<u64>,
}

/// What a handle can do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Access {
    /// It can be read or mapped.
    pub reads: bool,
    /// It can be written.
    pub writes: bool,
    /// Its reads and writes go around the kernel's pages.
    pub is_direct: bool,
}

impl Access {
    /// Whether the handle is a running program's own, which `execve` has opened.
    pub fn executes(self) -> bool {
        self.reads && !self.is_direct
    }

    /// Whether the handle writes through the kernel's pages.
    pub fn writes_pages(self) -> bool {
        self.writes && !self.is_direct
    }

    /// Whether the handle could be mapped for writing.
    pub fn can_store(self) -> bool {
        self.reads && self.writes
    }
}

impl Pages {
    /// Records that none is from before `attributes` were read.
    pub(crate) fn renew(&mut self, attributes: &Attributes) {
        (self.version, self.end) = (Some(attributes.version), attributes.size);
    }
}

impl Open {
    pub(crate) fn has(&self, is_wanted: impl Fn(Access) -> bool) -> bool {
        self.handles.iter().copied().any(is_wanted)
    }

    pub(crate) fn has_paged_writer(&self) -> bool {
        self.paged_writers > 0
    }

    pub(crate) fn reads(&self) -> bool {
        self.has(|it| it.reads)
    }
}
