//! What Linux keeps of the file, and the rules by which it takes a reply.

use std::cmp::Ordering::{Equal, Greater, Less};
use std::collections::BTreeSet;

use tarn_format::Attributes;

pub(crate) const PAGE_BYTES: u64 = 2;
pub(crate) const PAGES: usize = 2;

#[derive(Default)]
pub(crate) struct Kernel {
    /// Rises whenever the inode is touched. A LOOKUP, a GETATTR or a READ notes it as it begins.
    pub(crate) clock: u64,
    pub(crate) inode: Option<Inode>,
    /// The open handles, by number.
    pub(crate) handles: BTreeSet<u64>,
}

pub(crate) struct Inode {
    pub(crate) attributes: Attributes,
    touched_at: u64,
    /// The size is from no reply's attributes. It has been lowered to the offset of a READ that found nothing, or
    /// raised by a notification, and so may have gone only part of the way from one true size to another.
    pub(crate) is_size_partway: bool,
    /// No conditional reply is taken during a truncation.
    pub(crate) is_size_unstable: bool,
    pub(crate) lookups: u64,
    /// The calls and handles that keep it from being evicted.
    pub(crate) users: usize,
    /// The version of the bytes in each page.
    pub(crate) pages: [Option<u64>; PAGES],
    /// The latest revisions of which the mirror has said that the kernel has them, or later ones.
    pub(crate) promised: Promised,
}

#[derive(Default)]
pub(crate) struct Promised {
    pub(crate) attributes: usize,
    pub(crate) pages: usize,
}

impl Kernel {
    pub(crate) fn inode(&mut self) -> &mut Inode {
        self.inode.as_mut().expect("the caller is using it")
    }

    pub(crate) fn touch(&mut self) {
        if let Some(inode) = &mut self.inode {
            self.clock += 1;
            inode.touched_at = self.clock;
        }
    }

    /// Counts a reply that names the inode, and makes that from `attributes` if it is new.
    pub(crate) fn find(&mut self, attributes: &Attributes) {
        if self.inode.is_none() {
            let (touched_at, is_size_partway, is_size_unstable, lookups, users, pages, promised) =
                Default::default();
            let attributes = attributes.clone();
            self.inode = Some(Inode {
                attributes,
                touched_at,
                is_size_partway,
                is_size_unstable,
                lookups,
                users,
                pages,
                promised,
            });
            self.touch();
        }
        self.inode().lookups += 1;
        self.inode().users += 1;
    }

    /// Whether it takes the reply to a request that began at `asked_at`, or an unconditional one.
    pub(crate) fn heeds(&mut self, asked_at: Option<u64>) -> bool {
        let inode = self.inode();
        !inode.is_size_unstable && asked_at.is_none_or(|asked_at| inode.touched_at <= asked_at)
    }

    /// Returns whether the caller goes on to drop the pages.
    pub(crate) fn take(&mut self, new: &Attributes) -> bool {
        self.touch();
        self.inode().is_size_partway = false;
        let old = std::mem::replace(&mut self.inode().attributes, new.clone());
        old.size != new.size || old.modified != new.modified
    }

    /// A notification raises the size to `end`.
    pub(crate) fn raise(&mut self, end: u64) {
        self.touch();
        if let Some(inode) = self.inode.as_mut().filter(|it| it.attributes.size < end) {
            inode.attributes.size = end;
            inode.is_size_partway = true;
        }
    }

    /// Fails if anything here is older than the mirror has promised.
    pub(crate) fn judge(&self, history: &[Attributes]) -> Result<(), String> {
        let Some(Inode {
            attributes: Attributes { mode, size, .. },
            pages,
            promised,
            is_size_partway,
            ..
        }) = &self.inode
        else {
            return Ok(());
        };
        let fresh = &history[promised.attributes..];
        if !fresh.iter().any(|it| it.mode == *mode) {
            return Err(format!("a stale mode: {mode}"));
        }
        let has = |order| fresh.iter().any(|it| it.size.cmp(size) == order);
        if !(has(Equal) || *is_size_partway && has(Less) && has(Greater)) {
            return Err(format!("a stale size: {size}"));
        }
        match pages.iter().flatten().find(|version| **version < history[promised.pages].version) {
            Some(version) => Err(format!("a stale page: version {version}")),
            None => Ok(()),
        }
    }
}
