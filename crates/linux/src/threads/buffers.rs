//! Where in a thread's memory the bytes of its `read` or `write` are, and which files are mapped there.
//!
//! Everything here can block for as long as another thread of that process is in `mmap` or `munmap`,
//! which may be waiting for this daemon. Call it only within [`Looks::at`](super::Looks::at).

use std::ffi::CStr;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use zerocopy::IntoBytes;

use super::{LOOK_INTERVAL, SystemCall, Thread, field};
use crate::descriptors::look;

/// How often to look at a thread that has sent its request, and not yet gone to sleep.
const LOOKS_MAX: usize = 2_000;

/// The bit of an entry in `pagemap` that says that its page is in memory.
const PAGE_IS_PRESENT: u64 = 1 << 63;
/// It is not anonymous memory. The huge page of zeros has this bit too.
const PAGE_IS_OF_FILE: u64 = 1 << 61;
/// It is mapped in only one place.
const PAGE_IS_EXCLUSIVE: u64 = 1 << 56;

/// How a call describes its buffers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Buffers {
    /// A single buffer.
    One {
        /// Where it starts.
        address: u64,
        /// In bytes.
        length: u64,
    },
    /// An array of `struct iovec`.
    Vector {
        /// Where the array starts.
        address: u64,
        /// How many entries it has.
        count: u64,
    },
    /// The same in a 32-bit program.
    NarrowVector {
        /// Where the array starts.
        address: u64,
        /// How many entries it has.
        count: u64,
    },
}

impl Buffers {
    /// How many there are, up to the most that the kernel accepts.
    pub fn count(self) -> usize {
        match self {
            Self::One { .. } => 1,
            Self::Vector { count, .. } | Self::NarrowVector { count, .. } => {
                count.min(libc::UIO_MAXIOV as u64) as usize
            }
        }
    }
}

impl SystemCall {
    /// Its buffers, if it is a `read` or its like.
    pub fn read_buffers(&self) -> Option<Buffers> {
        let [_, address, count, ..] = self.arguments;
        match self.number {
            _ if !self.is_made => None,
            libc::SYS_read | libc::SYS_pread64 => Some(Buffers::One { address, length: count }),
            libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2 => {
                Some(Buffers::Vector { address, count })
            }
            _ => None,
        }
    }
}

/// A line of a process's `maps`.
#[derive(Default)]
pub struct Mapping {
    /// Whether stores reach its file.
    pub is_shared: bool,
    /// That of its file, written as in the mount table.
    pub device: String,
    /// Where it is in memory.
    pub addresses: Range<u64>,
    /// Whether the program may store to it.
    pub is_writable: bool,
    /// The file's inode number, or 0 if there is no file.
    pub ino: u64,
    /// Where it starts in the file.
    pub offset: u64,
}

/// A call that reads from a file.
pub struct Reading {
    /// Where it starts in the file.
    pub offset: u64,
    /// The addresses that it fills.
    pub buffers: Vec<Range<u64>>,
}

impl Reading {
    /// Where its piece for the bytes in `read` meets the writable ones of `mappings`: which of the piece's bytes, and at what address.
    pub fn parts_in<'a>(
        &self,
        mappings: &'a [Mapping],
        read: Range<u64>,
    ) -> Vec<(Range<usize>, u64, &'a Mapping)> {
        let (mut parts, mut position) = (Vec::new(), self.offset);
        for buffer in &self.buffers {
            let position_of = |address: u64| {
                position.saturating_add(address.clamp(buffer.start, buffer.end) - buffer.start)
            };
            for mapping in mappings.iter().filter(|it| it.is_writable) {
                let from = position_of(mapping.addresses.start).max(read.start);
                let to = position_of(mapping.addresses.end).min(read.end);
                if from < to {
                    let bytes = (from - read.start) as usize..(to - read.start) as usize;
                    parts.push((bytes, buffer.start + (from - position), mapping));
                }
            }
            position = position_of(buffer.end);
        }
        parts
    }
}

impl Mapping {
    fn parse(line: String) -> Option<Self> {
        let hex = |number: &str| u64::from_str_radix(number, 16).ok();
        let mut fields = line.split_whitespace();
        let ((start, end), access) = (fields.next()?.split_once('-')?, fields.next()?);
        let (offset, (major, minor)) = (hex(fields.next()?)?, fields.next()?.split_once(':')?);
        Some(Self {
            is_shared: access.ends_with('s'),
            device: format!("{}:{}", hex(major)?, hex(minor)?),
            addresses: hex(start)?..hex(end)?,
            is_writable: access.contains('w'),
            ino: fields.next()?.parse().ok()?,
            offset,
        })
    }
}

impl Thread {
    /// Its shared mappings of files.
    pub fn shared_mappings(self) -> Option<Vec<Mapping>> {
        Some(self.mappings()?.filter_map(Mapping::parse).filter(|it| it.is_shared).collect())
    }

    /// The call that it is waiting in, if that is a `read` of `ino` or its like.
    pub fn reading(self, ino: u64) -> Option<Reading> {
        let mut lines = (0..LOOKS_MAX).map_while(|_| self.read("syscall"));
        let line = lines.find(|line| {
            let is_running = line.starts_with("running");
            is_running.then(|| std::thread::sleep(LOOK_INTERVAL));
            !is_running
        })?;
        let call = SystemCall::parse(&line)?;
        let buffers = self.addresses(call.read_buffers()?)?;
        let SystemCall { number, arguments: [descriptor, _, _, offset, ..], .. } = call;
        // A filesystem that is stacked on this one reads in its caller's name, but into buffers of its own.
        let info = self.descriptor_info(descriptor as u32)?;
        field(&info, "ino:")?.parse::<u64>().ok().filter(|read| *read == ino)?;
        // A descriptor's position moves only when the call ends.
        let offset = match [libc::SYS_read, libc::SYS_readv].contains(&number) || offset == u64::MAX
        {
            true => field(&info, "pos:")?.parse().ok()?,
            false => offset,
        };
        Some(Reading { offset, buffers })
    }

    /// Reads `count` 64-bit words of its process's memory.
    pub fn read_words(self, address: u64, count: usize) -> Option<Vec<u64>> {
        self.words_in("mem", address, count)
    }

    /// The names in the path at `address` in its process's memory.
    pub fn names_at(self, address: u64) -> Option<Vec<Vec<u8>>> {
        let memory = self.path_of("mem")?;
        let (length, path) = look(|| {
            let mut path = vec![0; libc::PATH_MAX as usize];
            // This is short if the memory ends soon after the path.
            File::open(&memory)?.read_at(&mut path, address).map(|length| (length, path))
        })?;
        let path = CStr::from_bytes_until_nul(&path[..length]).ok()?.to_bytes();
        let names = path.split(|byte| *byte == b'/').filter(|name| !name.is_empty());
        Some(names.map(<[u8]>::to_vec).collect())
    }

    fn words_in(self, name: &str, offset: u64, count: usize) -> Option<Vec<u64>> {
        let path = self.path_of(name)?;
        look(|| {
            let mut words = vec![0_u64; count];
            File::open(&path)?.read_exact_at(words.as_mut_bytes(), offset).map(|()| words)
        })
    }

    /// The addresses of each of `buffers`.
    pub fn addresses(self, buffers: Buffers) -> Option<Vec<Range<u64>>> {
        Some(match buffers {
            Buffers::One { address, length } => Vec::from_iter([stretch(address, length)]),
            Buffers::Vector { address, .. } => {
                let words = self.read_words(address, 2 * buffers.count())?;
                let pairs = words.as_chunks().0.iter();
                pairs.map(|&[address, length]| stretch(address, length)).collect()
            }
            Buffers::NarrowVector { address, .. } => {
                let words = self.read_words(address, buffers.count())?.into_iter();
                let pairs = words.map(|word| -> [u32; 2] { zerocopy::transmute!(word) });
                pairs.map(|[address, length]| stretch(address.into(), length.into())).collect()
            }
        })
    }

    /// The addresses of `bytes`, which are counted from the start of `buffers`.
    pub fn addresses_of(self, buffers: Buffers, bytes: Range<u64>) -> Option<Vec<Range<u64>>> {
        let (mut skipped, mut wanted) = (bytes.start, bytes.end - bytes.start);
        let mut parts = Vec::new();
        for buffer in self.addresses(buffers)? {
            let start = buffer.start.saturating_add(skipped).min(buffer.end);
            let length = wanted.min(buffer.end - start);
            (skipped, wanted) = (skipped - (start - buffer.start), wanted - length);
            if length > 0 {
                parts.push(start..start + length);
            }
        }
        (wanted == 0).then_some(parts)
    }

    /// Whether all of `parts` are seen to be in memory, so that reading them waits for no file.
    pub fn has_in_memory(self, parts: &[Range<u64>]) -> bool {
        self.are_all_pages(parts, |entry| entry & PAGE_IS_PRESENT != 0)
    }

    /// Whether any of `parts` may be on the kernel's one page of zeros, which stands in for memory that
    /// has been read and never written.
    pub fn may_be_untouched(self, parts: &[Range<u64>]) -> bool {
        !self.are_all_pages(parts, |entry| {
            entry & PAGE_IS_PRESENT == 0
                || entry & (PAGE_IS_EXCLUSIVE | PAGE_IS_OF_FILE) == PAGE_IS_EXCLUSIVE
        })
    }

    /// Whether every entry that `pagemap` has for `parts` is seen to pass `test`.
    fn are_all_pages(self, parts: &[Range<u64>], test: fn(u64) -> bool) -> bool {
        let size = rustix::param::page_size() as u64;
        parts.iter().all(|part| {
            let pages = part.start / size..part.end.div_ceil(size);
            let (offset, count) = (pages.start * size_of::<u64>() as u64, pages.count());
            self.words_in("pagemap", offset, count).is_some_and(|it| it.into_iter().all(test))
        })
    }

    /// The bytes in `parts`, if the program itself could read them all. A read of `mem` in `/proc` would
    /// succeed even on pages that it may not.
    pub fn read_memory(self, parts: &[Range<u64>]) -> Option<Vec<u8>> {
        let theirs = vectors(parts);
        let mut copy = vec![0_u8; theirs.iter().map(|it| it.iov_len).sum()];
        let ours = libc::iovec { iov_base: copy.as_mut_ptr().cast(), iov_len: copy.len() };
        // SAFETY: it writes only to `copy`, and takes the other addresses for the other process's.
        let copied = unsafe {
            libc::process_vm_readv(self.0 as _, &ours, 1, theirs.as_ptr(), theirs.len() as _, 0)
        };
        (usize::try_from(copied) == Ok(copy.len())).then_some(copy)
    }

    /// Fills `parts` with `bytes`, and says whether it could.
    pub fn write_memory(self, parts: &[Range<u64>], bytes: &[u8]) -> bool {
        usize::try_from(self.copy_to(parts, bytes.as_ptr(), bytes.len())) == Ok(bytes.len())
    }

    /// Replaces the shared page of zeros in `parts` as a store would, but stores nothing. Memory that is read-only,
    /// or a file's, stays as it is.
    pub fn give_own_pages(self, parts: &[Range<u64>]) -> Option<()> {
        for mapping in self.mappings()?.filter_map(Mapping::parse).filter(|it| it.ino == 0) {
            let size = rustix::param::page_size();
            let places = parts.iter().flat_map(|it| it.clone().step_by(size).chain([it.end - 1]));
            for place in places.filter(|it| mapping.addresses.contains(it)) {
                // The kernel pins the page for writing, and only then finds that it cannot read our byte.
                self.copy_to(&[stretch(place, 1)], std::ptr::null(), 1);
            }
        }
        Some(())
    }

    fn copy_to(self, parts: &[Range<u64>], source: *const u8, iov_len: usize) -> isize {
        let (ours, theirs) = (libc::iovec { iov_base: source as _, iov_len }, vectors(parts));
        // SAFETY: it only reads our memory, and checks that address.
        unsafe {
            libc::process_vm_writev(self.0 as _, &ours, 1, theirs.as_ptr(), theirs.len() as _, 0)
        }
    }
}

fn vectors(parts: &[Range<u64>]) -> Vec<libc::iovec> {
    let vector = |it: &Range<u64>| libc::iovec {
        iov_base: it.start as _,
        iov_len: (it.end - it.start) as usize,
    };
    parts.iter().map(vector).collect()
}

fn stretch(address: u64, length: u64) -> Range<u64> {
    address..address.saturating_add(length)
}
