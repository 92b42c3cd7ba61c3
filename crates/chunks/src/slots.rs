//! One sparse file of fixed slots, organised like a processor's set-associative cache.
//!
//! A span's name picks a set, and the set's tags say what its slots hold. So there is no index to
//! load, the size is bounded by construction, and any number of mounts and volumes can share the
//! file without locks: what a crash or a race has torn fails the checksum in its tag.
//!
//! The file is every set's tags, then every set's first slot, then every second slot, and so on.
//! Consecutive spans go to consecutive sets, and so tend to lie together.
//!
//! A full set takes a slot from whichever mount has the most of its slots. So a mount that reads far
//! more than fits replaces its own spans, and leaves its neighbours their share. An unpacked copy of a
//! chunk is cheaply made again, so it takes only a slot that is idle, and is the first to lose it.

use std::cmp::Reverse;
use std::fs::{DirBuilder, File};
use std::io::{self, IoSliceMut};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use rustix::fs::{Mode, OFlags};
use rustix::io::{ReadWriteFlags, preadv2};
use tarn_format::{ObjectId, VolumeId};
use tarn_host::HostRef;

use crate::span::{SPAN_BYTES, Span, digest};

/// With eight, a twentieth of a file that fills half the cache overflows its sets.
const WAYS_MAX: usize = 32;
const TAG_BYTES: usize = 32;
/// The user of every unpacked copy.
const NOBODY: u32 = 0;
/// The cache stops growing when it would leave others less than this, or a twentieth of the disk.
const RESERVE_BYTES: u64 = 1 << 30;
/// A span that has not been used for this long is no part of anybody's working set.
const WORKING_SET_AGE_MAX: Duration = Duration::from_secs(600);
/// A read leaves a younger tag as it is, since writes to the file take turns and may wait for the disk.
const FRESH_AGE_MAX: Duration = Duration::from_secs(60);

/// Says whose each object is. A fork finds what it inherited under the id of the ancestor that has it.
pub(crate) type Scopes = Arc<dyn Fn(ObjectId) -> VolumeId + Send + Sync>;

pub(crate) struct SlotFile {
    file: File,
    host: HostRef,
    scopes: Scopes,
    /// Tells this mount's slots from those of the others.
    user: u32,
    sets: u64,
    ways: usize,
}

/// Whether a read may wait for the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pace {
    Patient,
    /// It takes only what the kernel has in memory.
    Hurried,
}

/// What one slot holds.
#[derive(Clone, Copy, Default)]
struct Tag {
    key: u64,
    length: u32,
    checksum: u64,
    /// The mount that last read or wrote it.
    user: u32,
    /// When that was, by the clock that all processes of this machine share.
    used_at: Duration,
}

/// One set, as it was when its tags were read.
struct Set {
    number: u64,
    tags: Vec<Tag>,
    now: Duration,
}

impl SlotFile {
    pub(crate) fn open(
        host: HostRef,
        directory: &Path,
        bytes_max: u64,
        scopes: Scopes,
    ) -> io::Result<Self> {
        // One span's worth is left over for aligning the slots.
        let slots = bytes_max.saturating_sub(SPAN_BYTES) / (TAG_BYTES as u64 + SPAN_BYTES);
        let sets = slots.div_ceil(WAYS_MAX as u64);
        if sets == 0 {
            return Err(io::Error::other("the cache size is too small to be of use"));
        }
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        let user = rustix::process::geteuid().as_raw();
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let path = directory.join(format!("spans-{user}"));
        let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
        // Checksums stop accidents, not forgery; and a planted link must not get a file overwritten.
        let found = file.metadata()?;
        if !found.is_file() || found.uid() != user || found.mode() & 0o77 != 0 || found.nlink() > 1
        {
            return Err(io::Error::other("the cache file is not private to this user"));
        }
        if found.len() > bytes_max {
            file.set_len(bytes_max)?;
        }
        Ok(Self {
            file,
            scopes,
            user: host.random() as u32 | 1,
            host,
            sets,
            ways: (slots / sets) as usize,
        })
    }

    /// Reads `span` into the memory of `bytes`.
    pub(crate) fn read(&self, span: Span, mut bytes: Vec<u8>, pace: Pace) -> Option<Bytes> {
        let (set, key) = self.find(span, pace);
        let way = set.way_of(key)?;
        let tag = set.tags[way];
        let is_fresh = set.age(&tag) <= FRESH_AGE_MAX && [self.user, NOBODY].contains(&tag.user);
        if pace == Pace::Hurried && !is_fresh {
            return None;
        }
        bytes.resize(tag.length as usize, 0);
        bytes.shrink_to_fit();
        self.fill(&mut bytes, self.slot_offset(&set, way), pace);
        if checksum(key, &bytes) != tag.checksum {
            return None;
        }
        if !is_fresh {
            let _ = self.write_tag(&set, way, span, tag);
        }
        Some(bytes.into())
    }

    pub(crate) fn write(&self, span: Span, bytes: &[u8]) -> io::Result<()> {
        let (set, key) = self.find(span, Pace::Patient);
        let way = set.way_of(key).unwrap_or_else(|| set.way_to_replace(self.user));
        if span.is_unpacked() && set.tags[way].key != key && set.is_in_use(&set.tags[way]) {
            return Ok(());
        }
        self.file.write_all_at(bytes, self.slot_offset(&set, way))?;
        let (length, checksum) = (bytes.len() as u32, checksum(key, bytes));
        self.write_tag(&set, way, span, Tag { key, length, checksum, ..Tag::default() })
    }

    pub(crate) fn disk_has_room(&self) -> bool {
        rustix::fs::fstatvfs(&self.file).is_ok_and(|disk| {
            disk.f_bavail * disk.f_frsize >= RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / 20)
        })
    }

    /// The set that `span` belongs in, and its key there.
    fn find(&self, span: Span, pace: Pace) -> (Set, u64) {
        let volume = (self.scopes)(span.object);
        let number = digest((volume, span.object)).wrapping_add(span.index) % self.sets;
        let stored = &mut [[[0; 8]; 4]; WAYS_MAX][..self.ways];
        self.fill(stored.as_flattened_mut().as_flattened_mut(), self.tag_offset(number, 0), pace);
        let tags = stored.iter().map(|words| {
            let [key, user_and_length, checksum, used_at] = words.map(u64::from_le_bytes);
            let (user, length) = ((user_and_length >> 32) as u32, user_and_length as u32);
            let tag = Tag { key, length, checksum, user, used_at: Duration::from_nanos(used_at) };
            if u64::from(length) <= SPAN_BYTES { tag } else { Tag::default() }
        });
        (Set { number, tags: tags.collect(), now: self.host.now().0 }, digest((volume, span)))
    }

    /// Reads what it can. The rest stays zeros, which are an empty tag, or fail a checksum.
    fn fill(&self, zeros: &mut [u8], offset: u64, pace: Pace) {
        match pace {
            Pace::Patient => _ = self.file.read_exact_at(zeros, offset),
            Pace::Hurried => {
                _ = preadv2(
                    &self.file,
                    &mut [IoSliceMut::new(zeros)],
                    offset,
                    ReadWriteFlags::NOWAIT,
                )
            }
        }
    }

    /// Writes `tag` as one that this mount has just used.
    fn write_tag(&self, set: &Set, way: usize, span: Span, tag: Tag) -> io::Result<()> {
        let user = if span.is_unpacked() { NOBODY } else { self.user };
        let user_and_length = u64::from(user) << 32 | u64::from(tag.length);
        let words = [tag.key, user_and_length, tag.checksum, set.now.as_nanos() as u64];
        let offset = self.tag_offset(set.number, way);
        self.file.write_all_at(words.map(u64::to_le_bytes).as_flattened(), offset)
    }

    fn tag_offset(&self, set: u64, way: usize) -> u64 {
        (set * self.ways as u64 + way as u64) * TAG_BYTES as u64
    }

    fn slot_offset(&self, set: &Set, way: usize) -> u64 {
        let first = self.tag_offset(self.sets, 0).next_multiple_of(SPAN_BYTES);
        first + (way as u64 * self.sets + set.number) * SPAN_BYTES
    }
}

impl Set {
    fn way_of(&self, key: u64) -> Option<usize> {
        self.tags.iter().position(|tag| tag.key == key)
    }

    /// A time in the future is garbage, or is from before the machine was restarted.
    fn age(&self, tag: &Tag) -> Duration {
        self.now.checked_sub(tag.used_at).filter(|_| tag.key != 0).unwrap_or(Duration::MAX)
    }

    fn is_in_use(&self, tag: &Tag) -> bool {
        self.age(tag) <= WORKING_SET_AGE_MAX
    }

    /// A slot that is in nobody's working set, or else an unpacked copy's, or else the oldest of the mount that has the most.
    fn way_to_replace(&self, newcomer: u32) -> usize {
        let share = |user| match user {
            NOBODY => usize::MAX,
            _ => {
                self.tags.iter().filter(|tag| tag.user == user).count()
                    + usize::from(user == newcomer)
            }
        };
        let claim = |tag: &Tag| {
            (self.is_in_use(tag).then(|| Reverse(share(tag.user))), Reverse(self.age(tag)))
        };
        (0..self.tags.len()).min_by_key(|&way| claim(&self.tags[way])).expect("a set has ways")
    }
}

fn checksum(key: u64, bytes: &[u8]) -> u64 {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    digest.update(&key.to_le_bytes());
    digest.update(bytes);
    digest.finalize()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_is_protected_only_while_it_is_in_use() {
        // Mount 1 has the first slot, and mount 2 has used the others since.
        let tags: [_; WAYS_MAX] = std::array::from_fn(|way| {
            let (user, used_at) = (if way == 0 { 1 } else { 2 }, Duration::from_secs(way as u64));
            Tag { key: 1 + way as u64, user, used_at, ..Tag::default() }
        });
        let replaced_at = |now| Set { number: 0, tags: tags.into(), now }.way_to_replace(2);
        assert_eq!(replaced_at(WORKING_SET_AGE_MAX), 1);
        assert_eq!(replaced_at(WORKING_SET_AGE_MAX + Duration::from_millis(1)), 0);
        assert_eq!(replaced_at(Duration::from_secs(6)), 7, "it was used before a restart");
    }
}
