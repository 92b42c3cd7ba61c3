//! A local file with no name, in which twins are kept when memory has no room for them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Once};

use parking_lot::Mutex;
use rustix::param::page_size;
use tarn_format::Receipt;

pub(super) struct Scratch {
    file: File,
    places: Mutex<Places>,
    warning: Once,
}

/// The file's pages, by number.
#[derive(Default)]
struct Places {
    count: usize,
    free: Vec<usize>,
}

/// Up to a page of bytes in the file. Its place is free again when it is dropped.
pub(super) struct Slot {
    scratch: Arc<Scratch>,
    place: usize,
    length: usize,
    receipt: Receipt,
}

impl Scratch {
    pub(super) fn new(file: File) -> Arc<Self> {
        Arc::new(Self { file, places: Mutex::default(), warning: Once::new() })
    }

    /// `None` if the file cannot take `page`, as when its disk is full.
    pub(super) fn put(self: &Arc<Self>, page: &[u8]) -> Option<Slot> {
        let mut places = self.places.lock();
        let place = places.free.pop().unwrap_or(places.count);
        places.count = places.count.max(place + 1);
        drop(places);
        let (length, (receipt, page)) = (page.len(), Receipt::encrypt(page.into()));
        let slot = Slot { scratch: self.clone(), place, length, receipt };
        let written = self.file.write_all_at(&page, slot.offset()).inspect_err(|error| {
            self.warning.call_once(|| {
                tracing::warn!(%error, "the cache's disk takes no more, so large mappings are slow");
            });
        });
        written.ok().map(|()| slot)
    }
}

impl Slot {
    pub(super) fn read(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.length];
        self.scratch.file.read_exact_at(&mut bytes, self.offset())?;
        self.receipt.decrypt(bytes)
    }

    fn offset(&self) -> u64 {
        self.place as u64 * page_size() as u64
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut places = self.scratch.places.lock();
        places.free.push(self.place);
        if places.free.len() == places.count {
            *places = Places::default();
            // This only gives the disk its room back.
            let _ = self.scratch.file.set_len(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    #[test]
    fn a_page_that_the_disk_has_changed_is_not_given_back() {
        let scratch = Scratch::new(memfd_create("scratch", MemfdFlags::CLOEXEC).unwrap().into());
        let slot = scratch.put(b"page").unwrap();
        let mut stored = [0; 4];
        scratch.file.read_exact_at(&mut stored, 0).unwrap();
        assert_ne!(&stored, b"page");
        scratch.file.write_all_at(&[!stored[0]], 0).unwrap();
        assert_eq!(slot.read().unwrap_err().kind(), io::ErrorKind::InvalidData);
    }

    #[test]
    fn places_are_used_again_and_the_file_is_emptied_with_its_last_slot() {
        let file = memfd_create("scratch", MemfdFlags::CLOEXEC).unwrap().into();
        let scratch = Scratch::new(file);
        let (first, second) = (scratch.put(b"first").unwrap(), scratch.put(b"second").unwrap());
        drop(first);
        let third = scratch.put(b"3rd").unwrap();
        assert_eq!((third.place, third.read().unwrap()), (0, b"3rd".to_vec()));
        assert_eq!(second.read().unwrap(), b"second");
        drop((second, third));
        assert_eq!(scratch.file.metadata().unwrap().len(), 0);
    }
}
