//! Where in a thread's memory the bytes of its `read` or `write` are, and which files are mapped there.
//!
//! Everything here can block for as long as another thread of that process is in `mmap` or `munmap`,
//! which may be waiting for this daemon. Call it only within [`Thread::look_apart`].

use std::ops::Range;

use tarn_format::Ino;

use super::{LOOK_INTERVAL, SystemCall, Thread, field};

/// How often to look at a thread that has sent its request, and not yet gone to sleep.
const LOOKS_MAX: usize = 2_000;

/// A shared mapping of a file.
pub(crate) struct Mapping {
    pub(crate) addresses: Range<u64>,
    pub(crate) is_writable: bool,
    pub(crate) ino: Ino,
    pub(crate) offset: u64,
}

/// A call that reads from a file.
pub(crate) struct Reading {
    pub(crate) offset: u64,
    pub(crate) buffers: Vec<Range<u64>>,
}

impl Thread {
    /// Its shared mappings of files on `device`, which is written as in the mount table.
    pub(crate) fn shared_mappings(self, device: &str) -> Option<Vec<Mapping>> {
        let hex = |number: &str| u64::from_str_radix(number, 16).ok();
        let mappings = self.mappings()?.filter_map(|line| {
            let mut fields = line.split_whitespace();
            let (start, end) = fields.next()?.split_once('-')?;
            let access = fields.next().filter(|access| access.ends_with('s'))?;
            let (offset, (major, minor)) = (hex(fields.next()?)?, fields.next()?.split_once(':')?);
            (format!("{}:{}", hex(major)?, hex(minor)?) == device).then_some(Mapping {
                addresses: hex(start)?..hex(end)?,
                is_writable: access.contains('w'),
                ino: Ino(fields.next()?.parse().ok()?),
                offset,
            })
        });
        Some(mappings.collect())
    }

    /// The call that it is waiting in, if that is a `read` of `ino` or its like.
    pub(crate) fn reading(self, ino: Ino) -> Option<Reading> {
        let mut lines = (0..LOOKS_MAX).map_while(|_| self.read("syscall"));
        let line = lines.find(|line| {
            let is_running = line.starts_with("running");
            is_running.then(|| std::thread::sleep(LOOK_INTERVAL));
            !is_running
        })?;
        let SystemCall {
            number,
            arguments: [descriptor, address, count, offset, ..],
            is_made: true,
        } = SystemCall::parse(&line)?
        else {
            return None;
        };
        let buffers = match number {
            libc::SYS_read | libc::SYS_pread64 => Vec::from_iter([stretch(address, count)]),
            libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2 => {
                self.vectors(address, count)?
            }
            _ => return None,
        };
        // A filesystem that is stacked on this one reads in its caller's name, but into buffers of its own.
        let info = self.descriptor_info(descriptor as u32)?;
        field(&info, "ino:")?.parse().ok().filter(|read| Ino(*read) == ino)?;
        // A descriptor's position moves only when the call ends.
        let offset = match [libc::SYS_read, libc::SYS_readv].contains(&number) || offset == u64::MAX
        {
            true => field(&info, "pos:")?.parse().ok()?,
            false => offset,
        };
        Some(Reading { offset, buffers })
    }

    /// Whether `bytes` of what `call` writes are seen to be at good addresses.
    pub(crate) fn can_supply(self, call: SystemCall, bytes: Range<u64>) -> bool {
        let [_, address, count, ..] = call.arguments;
        let buffers = match call.number {
            libc::SYS_write | libc::SYS_pwrite64 => Vec::from_iter([stretch(address, count)]),
            _ => self.vectors(address, count).unwrap_or_default(),
        };
        let (mut skipped, mut wanted) = (bytes.start, bytes.end - bytes.start);
        let mut copy = vec![0_u8; wanted as usize];
        let ours = libc::iovec { iov_base: copy.as_mut_ptr().cast(), iov_len: copy.len() };
        let mut theirs = Vec::new();
        for buffer in buffers {
            let start = buffer.start.saturating_add(skipped).min(buffer.end);
            let length = wanted.min(buffer.end - start);
            (skipped, wanted) = (skipped - (start - buffer.start), wanted - length);
            if length > 0 {
                theirs.push(libc::iovec { iov_base: start as _, iov_len: length as usize });
            }
        }
        // A read of `mem` in `/proc` would succeed on pages that the program itself may not read.
        // SAFETY: it writes only to `copy`, and takes the other addresses for the other process's.
        let copied = unsafe {
            libc::process_vm_readv(self.0 as _, &ours, 1, theirs.as_ptr(), theirs.len() as _, 0)
        };
        usize::try_from(copied) == Ok(copy.len())
    }

    /// The buffers that `count` of `struct iovec` describe.
    fn vectors(self, address: u64, count: u64) -> Option<Vec<Range<u64>>> {
        let words = self.read_words(address, 2 * count.min(libc::UIO_MAXIOV as u64) as usize)?;
        Some(
            words.as_chunks().0.iter().map(|&[address, length]| stretch(address, length)).collect(),
        )
    }
}

fn stretch(address: u64, length: u64) -> Range<u64> {
    address..address.saturating_add(length)
}
