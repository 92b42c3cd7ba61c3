//! A log of entries in shared memory, which is whole at whatever instruction its writer is killed.
//!
//! The file's first word says where the log ends, and is stored after the entries that it takes in. Two halves follow.
//! A log that has doubled, or is full, is compacted into the other half, and that same word then moves there.

use std::fs::File;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{io, ptr, slice};

use foldhash::HashMap;
use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap};
use rustix::process::{Resource, getrlimit};

use crate::section::Id;

/// A whole number of pages on every architecture.
const HEADER_BYTES: usize = 64 << 10;
/// Only the pages that are in use take memory.
const FILE_BYTES_MAX: u64 = HEADER_BYTES as u64 + (4 << 30);
/// The log takes at most one in so many bytes of a limited address space.
const SHARE_OF_ADDRESSES: u64 = 8;
/// How far a small log grows between compactions.
const SLACK_BYTES: usize = 128 << 10;
/// The length of the value, which is 0 for a removal, the section, and the id.
const PREFIX_BYTES: usize = 4 + 1 + 16;

pub(crate) type Key = (u8, Id);

pub(crate) struct Log {
    pub(crate) file: File,
    memory: *mut u8,
    half_bytes: usize,
    /// Zero once an entry has not fitted, which makes the log useless.
    end: usize,
    compacted_bytes: usize,
}

// SAFETY: the mapping is this value's alone, and belongs to no thread.
unsafe impl Send for Log {}

impl Log {
    pub(crate) fn new() -> io::Result<Self> {
        let file = File::from(memfd_create("estate", MemfdFlags::CLOEXEC)?);
        let addresses = getrlimit(Resource::As).current.map(|limit| limit / SHARE_OF_ADDRESSES);
        let limits = addresses.into_iter().chain(getrlimit(Resource::Fsize).current);
        file.set_len(limits.fold(FILE_BYTES_MAX, u64::min))?;
        let mut log = Self::map(file)?;
        log.end = HEADER_BYTES;
        log.publish();
        Ok(log)
    }

    /// Carries on with the log in `file`, whose last writer has ended.
    pub(crate) fn open(file: File) -> io::Result<Self> {
        let log =
            Some(Self::map(file)?).filter(|log| (HEADER_BYTES..log.bytes()).contains(&log.end));
        log.ok_or_else(|| io::Error::other("the last daemon's state was not kept whole"))
    }

    fn map(file: File) -> io::Result<Self> {
        let room = (file.metadata()?.len() as usize).saturating_sub(HEADER_BYTES);
        let half_bytes = room / 2 / HEADER_BYTES * HEADER_BYTES;
        if half_bytes <= SLACK_BYTES {
            return Err(io::Error::other("`ulimit -f` leaves no room for the daemon's state"));
        }
        let bytes = HEADER_BYTES + 2 * half_bytes;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: it makes a new mapping, of a file that has at least this length.
        let memory = unsafe { mmap(ptr::null_mut(), bytes, access, MapFlags::SHARED, &file, 0)? };
        let mut log = Self { file, memory: memory.cast(), half_bytes, end: 0, compacted_bytes: 0 };
        // SAFETY: it changes no byte.
        unsafe { madvise(memory, bytes, Advice::LinuxDontDump)? };
        log.end = log.published_end().load(Ordering::Acquire) as usize;
        Ok(log)
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.end != 0
    }

    /// Adds an entry, which counts from the next [`Self::publish`]. `write` returns the length of its value, if that fits.
    pub(crate) fn append(&mut self, key: Key, write: impl Fn(&mut [u8]) -> Option<usize>) {
        if !self.is_whole() {
            return;
        }
        let length = write_entry(self.free_part(), key, &write).or_else(|| {
            self.compact();
            write_entry(self.free_part(), key, &write)
        });
        self.end = length.map_or(0, |length| self.end + length);
        if !self.is_whole() {
            tracing::error!("this daemon has too much state to be replaced");
        }
    }

    /// How much it can hold.
    pub(crate) fn room_bytes(&self) -> usize {
        // The last byte stays free, so that the end is always within its half.
        self.half_bytes - 1
    }

    fn free_part(&mut self) -> &mut [u8] {
        let free = self.used_bytes()..self.room_bytes();
        &mut self.halves().0[free]
    }

    pub(crate) fn publish(&mut self) {
        self.published_end().store(self.end as u64, Ordering::Release);
        if self.is_whole() && self.used_bytes() > 2 * self.compacted_bytes + SLACK_BYTES {
            self.compact();
        }
    }

    /// The last value of each key that has one.
    pub(crate) fn entries(&mut self) -> HashMap<Key, &[u8]> {
        let used = self.used_bytes();
        latest_in(&self.halves().0[..used])
    }

    /// The entries that have yet to be published are moved as they are.
    pub(crate) fn compact(&mut self) {
        let used = self.used_bytes();
        let start = self.end - used;
        let published = self.published_end().load(Ordering::Acquire) as usize - start;
        let ((present, other), mut length) = (self.halves(), 0);
        for (key, value) in latest_in(&present[..published]) {
            let copy = |room: &mut [u8]| {
                room[..value.len()].copy_from_slice(value);
                Some(value.len())
            };
            length += write_entry(&mut other[length..], key, copy).expect("it fitted before");
        }
        let tail = &present[published..used];
        other[length..][..tail.len()].copy_from_slice(tail);
        let other_start = 2 * HEADER_BYTES + self.half_bytes - start;
        (self.end, self.compacted_bytes) = (other_start + length + used - published, length);
        self.published_end().store((other_start + length) as u64, Ordering::Release);
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        // If it fails, the memory is merely used again later.
        let _ = fallocate(&self.file, punch, start as u64, self.half_bytes as u64);
    }

    fn bytes(&self) -> usize {
        HEADER_BYTES + 2 * self.half_bytes
    }

    fn used_bytes(&self) -> usize {
        (self.end - HEADER_BYTES) % self.half_bytes
    }

    /// The half that has the log, and the other.
    fn halves(&mut self) -> (&mut [u8], &mut [u8]) {
        // SAFETY: all of it is mapped, and no other process uses it while this one runs.
        let both = unsafe {
            slice::from_raw_parts_mut(self.memory.add(HEADER_BYTES), 2 * self.half_bytes)
        };
        let (first, second) = both.split_at_mut(self.half_bytes);
        if self.end < HEADER_BYTES + self.half_bytes { (first, second) } else { (second, first) }
    }

    fn published_end(&self) -> &AtomicU64 {
        // SAFETY: a mapping is aligned, and nothing else touches the header.
        unsafe { AtomicU64::from_ptr(self.memory.cast()) }
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        // SAFETY: nothing borrows from the mapping any more.
        let _ = unsafe { munmap(self.memory.cast(), self.bytes()) };
    }
}

fn write_entry(
    room: &mut [u8],
    (section, Id(first, second)): Key,
    write: impl FnOnce(&mut [u8]) -> Option<usize>,
) -> Option<usize> {
    let (prefix, rest) = room.split_first_chunk_mut::<PREFIX_BYTES>()?;
    let length = write(rest)?;
    prefix[..4].copy_from_slice(&(length as u32).to_le_bytes());
    prefix[4] = section;
    prefix[5..13].copy_from_slice(&first.to_le_bytes());
    prefix[13..].copy_from_slice(&second.to_le_bytes());
    Some(PREFIX_BYTES + length)
}

fn read_entry<'a>(bytes: &mut &'a [u8]) -> Option<(Key, &'a [u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (section, rest) = rest.split_first()?;
    let (first, rest) = rest.split_first_chunk()?;
    let (second, rest) = rest.split_first_chunk()?;
    let value;
    (value, *bytes) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some(((*section, Id(u64::from_le_bytes(*first), u64::from_le_bytes(*second))), value))
}

fn latest_in(mut bytes: &[u8]) -> HashMap<Key, &[u8]> {
    let mut latest = HashMap::default();
    while let Some((key, value)) = read_entry(&mut bytes) {
        match value {
            [] => latest.remove(&key),
            _ => latest.insert(key, value),
        };
    }
    latest
}
