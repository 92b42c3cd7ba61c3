//! Sizes that a WRITE has given a file, and that the kernel may not have yet.
//!
//! The kernel raises its size when the writer next runs. A `stat` by another thread shows our reply, even one that
//! the kernel has discarded. That thread would get `SIGBUS` from a page that it has been told is in the file.

use std::ops::Range;

use tarn_format::Ino;

use super::Nodes;
use crate::threads::Thread;

#[derive(Clone)]
pub(super) struct Growth {
    writer: Thread,
    /// From a size that the kernel has, to the end of the last WRITE.
    sizes: Range<u64>,
}

impl Nodes {
    /// Notes that `writer`'s WRITE, which ends at `end`, is about to be staged.
    pub(crate) fn begin_write(&self, ino: Ino, writer: Thread, end: u64) {
        self.with(ino, |node| {
            let least = node.copy.least_size();
            if let Some(open) = node.open.as_mut().filter(|_| end > least) {
                let start = open.growth.as_ref().map_or(least, |it| it.sizes.start.min(least));
                open.growth = Some(Growth { writer, sizes: start..end });
            }
            node.copy.begin_write(end);
        });
    }

    /// Notes a request from `thread` that is no WRITE, so that its last `write` has returned.
    pub(crate) fn note_write_returned(&self, ino: Ino, thread: Thread) {
        self.end_growth_if(ino, |growth| growth.writer == thread);
    }

    /// The sizes up to `size` that the kernel may lack, if anybody could map the file.
    pub(crate) fn untaken_growth(&self, ino: Ino, size: u64) -> Option<Range<u64>> {
        self.with(ino, |node| {
            let sizes = &node.open.as_ref().filter(|open| open.reads())?.growth.as_ref()?.sizes;
            Some(sizes.start..sizes.end.min(size)).filter(|sizes| !sizes.is_empty())
        })
    }

    pub(crate) fn note_growth_taken(&self, ino: Ino, size: u64) {
        self.end_growth_if(ino, |growth| growth.sizes.end <= size);
    }

    fn end_growth_if(&self, ino: Ino, is_over: impl Fn(&Growth) -> bool) {
        self.with(ino, |node| node.open.as_mut()?.growth.take_if(|growth| is_over(growth)));
    }
}
