//! The pages of a file that the kernel has written back, and that a direct read may yet fill.
//!
//! Such a read pins its buffer's pages. The kernel drops them all the same, and the bytes that then arrive, *late bytes*,
//! reach no file. But a pin dirties its page, so that page is written back before it is dropped. We hold on to it from
//! then on, and so can look for them (journal/bugs/direct-read-into-mapping-lost.md).

use std::collections::BTreeMap;
use std::ops::Range;

use rustix::param::page_size;
use tarn_linux::own_calls::HeldPage;

/// A page that is dropped and stored to again and again is held only so many times.
const COPIES_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct HeldPages {
    /// By where they begin, with the oldest first.
    pages: BTreeMap<u64, Vec<Held>>,
    write_backs: u64,
    /// Whether any page that was written back is not here.
    is_incomplete: bool,
}

struct Held {
    page: HeldPage,
    /// What it held when it was last staged, as far as the kernel has not cut it off since.
    seen: Vec<u8>,
    /// One bit for each byte that has been changed in another way since. That change counts as the later one.
    overwritten: Vec<u64>,
    write_back: u64,
    is_dropped: bool,
    /// Whether a later page in its place has been stored to.
    has_stored_successor: bool,
}

/// A page's socket, and where in the file it begins.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub(crate) socket: u64,
    start: u64,
}

/// A dropped page that has late bytes.
pub(crate) struct Late {
    pub(crate) bytes: Vec<u8>,
    pub(crate) is_late: Vec<bool>,
    pub(crate) old: Vec<u8>,
    /// A program may have stored the old bytes again since, which leaves no trace.
    pub(crate) may_be_outdated: bool,
}

impl HeldPages {
    /// Notes that the kernel has written `bytes` back from `offset`. `held` has the first of their pages.
    pub(crate) fn note_written_back(&mut self, offset: u64, bytes: &[u8], held: Vec<HeldPage>) {
        let mut held = held.into_iter();
        self.write_backs += 1;
        for (start, bytes) in (offset..).step_by(page_size()).zip(bytes.chunks(page_size())) {
            let mut copies = self.pages.remove(&start).unwrap_or_default();
            // Any other is this very page.
            copies.retain(|copy| copy.is_dropped);
            for copy in &mut copies {
                copy.has_stored_successor = true;
                let differs = |at: &usize| copy.seen.get(*at).is_some_and(|it| *it != bytes[*at]);
                copy.overwrite(Vec::from_iter((0..bytes.len()).filter(differs)));
            }
            let page = held.next();
            self.is_incomplete |= page.is_none() || copies.len() == COPIES_MAX;
            copies.extend(page.map(|page| Held {
                page,
                seen: bytes.to_vec(),
                overwritten: Vec::new(),
                write_back: self.write_backs,
                is_dropped: false,
                has_stored_successor: false,
            }));
            copies.drain(..copies.len().saturating_sub(COPIES_MAX));
            self.pages.extend((!copies.is_empty()).then_some((start, copies)));
        }
    }

    /// How many write-backs there have been.
    pub(crate) fn write_backs(&self) -> u64 {
        self.write_backs
    }

    pub(crate) fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// Notes that the kernel has dropped the pages in `bytes` since there had been so many `write_backs`.
    pub(crate) fn note_dropped(&mut self, bytes: Range<u64>, write_backs: u64) {
        self.copies(bytes).for_each(|(_, copy)| copy.is_dropped |= copy.write_back <= write_backs);
    }

    /// Notes a change of `bytes` that has not come through the pages.
    pub(crate) fn note_overwritten(&mut self, bytes: Range<u64>) {
        for (start, copy) in self.copies(bytes.clone()) {
            let within = |at: u64| at.saturating_sub(start).min(page_size() as u64) as usize;
            copy.overwrite(within(bytes.start)..within(bytes.end));
        }
    }

    /// Notes that the kernel may have zeroed or discarded all from `size` on.
    pub(crate) fn cut(&mut self, size: u64) {
        for (start, copy) in self.copies(size..u64::MAX) {
            copy.seen.truncate(size.saturating_sub(start) as usize);
        }
        self.pages.split_off(&size);
    }

    /// The places of the pages in `bytes`.
    pub(crate) fn places(&self, bytes: Range<u64>) -> impl Iterator<Item = Place> {
        self.pages.range(from_page_start(bytes)).flat_map(|(start, all)| {
            all.iter().map(|copy| Place { socket: copy.page.socket_number(), start: *start })
        })
    }

    /// Where those pages begin that have late bytes, or else stores that the kernel has yet to write back. All the
    /// `places` are in one socket.
    pub(crate) fn changed(&self, places: &[Place]) -> Vec<u64> {
        let copies = Vec::from_iter(places.iter().flat_map(|Place { socket, start }| {
            let all = self.pages.get(start).into_iter().flatten();
            all.filter(|copy| copy.page.socket_number() == *socket).map(|copy| (*start, copy))
        }));
        let pages = Vec::from_iter(copies.iter().map(|(_, copy)| (&copy.page, &copy.seen[..])));
        let verdicts = copies.into_iter().zip(HeldPage::differ(&pages).unwrap_or_default());
        let changed = verdicts.filter(|((_, copy), differs)| *differs && copy.changes().is_some());
        changed.map(|((start, _), _)| start).collect()
    }

    /// The late bytes in the dropped pages at `start`. They are not given again.
    pub(crate) fn take_late(&mut self, start: u64) -> Vec<Late> {
        let (mut copies, mut late) =
            (self.pages.get_mut(&start).map_or(&mut [][..], |it| it), Vec::new());
        while let [older @ .., copy] = copies {
            if let Some((bytes, is_late)) = copy.is_dropped.then(|| copy.changes()).flatten() {
                older
                    .iter_mut()
                    .for_each(|it| it.overwrite((0..bytes.len()).filter(|at| is_late[*at])));
                let old = std::mem::replace(&mut copy.seen, bytes.clone());
                late.push(Late { bytes, is_late, old, may_be_outdated: copy.has_stored_successor });
            }
            copies = older;
        }
        late
    }

    /// Lets go of the pages in the sockets up to `last`.
    pub(crate) fn let_go(&mut self, last: u64) {
        self.pages.retain(|_, all| {
            self.is_incomplete |=
                all.extract_if(.., |it| it.page.socket_number() <= last).count() > 0;
            !all.is_empty()
        });
    }

    fn copies(&mut self, bytes: Range<u64>) -> impl Iterator<Item = (u64, &mut Held)> {
        let pages = self.pages.range_mut(from_page_start(bytes));
        pages.flat_map(|(start, all)| all.iter_mut().map(|copy| (*start, copy)))
    }
}

impl Held {
    fn overwrite(&mut self, places: impl IntoIterator<Item = usize>) {
        self.overwritten.resize(page_size() / 64, 0);
        places.into_iter().for_each(|at| self.overwritten[at / 64] |= 1 << (at % 64));
    }

    /// What it holds now and which of those bytes are new, if any is.
    fn changes(&self) -> Option<(Vec<u8>, Vec<bool>)> {
        let mut bytes = self.page.read().filter(|bytes| !bytes.starts_with(&self.seen))?;
        bytes.truncate(self.seen.len());
        let counts =
            |at: usize| self.overwritten.get(at / 64).is_none_or(|it| it >> (at % 64) & 1 == 0);
        let is_new =
            Vec::from_iter((0..bytes.len()).map(|at| bytes[at] != self.seen[at] && counts(at)));
        is_new.contains(&true).then_some((bytes, is_new))
    }
}

fn from_page_start(bytes: Range<u64>) -> Range<u64> {
    bytes.start - bytes.start % page_size() as u64..bytes.end
}
