//! One sparse file of fixed slots, organised like a processor's set-associative cache.
//!
//! A span's name picks a set, and the set's tags say what its slots hold. So there is no index to
//! load, the size is bounded by construction, and any number of mounts and volumes can share the
//! file and read it without locks: what a crash or a race has torn fails the checksum in its tag.
//!
//! The file is every set's tags, then every set's first slot, then every second slot, and so on.
//! Consecutive spans go to consecutive sets, and so tend to lie together.
//!
//! A full set takes a slot from whichever mount has the most of its slots. So a mount that reads far
//! more than fits replaces its own spans, and leaves its neighbours their share. All that has been guessed and
//! not read counts as one more mount, and so does each ancestor that forks have in common. An unpacked copy of a
//! chunk is cheaply made again, so it takes only a slot that is idle, and is the first to lose it.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use rustix::io::{ReadWriteFlags, preadv2, pwritev};
use tarn_host::HostRef;

use crate::open_private;
use crate::scopes::{NOBODY, Scope};
use crate::span::{SPAN_BYTES, Span, Stretch, beginning, digest, hash};
use crate::turns::{Stalls, Turn};

/// With eight, a twentieth of a file that fills half the cache overflows its sets.
const WAYS_MAX: usize = 32;
const TAG_BYTES: usize = 32;
/// A small cache stops growing when it would leave others less than this, or a twentieth of the disk.
const RESERVE_BYTES: u64 = 1 << 30;
const SMALL_BYTES_MAX: u64 = 2 << 30;
const DEFAULT_BYTES_MAX: u64 = 128 << 30;
const SPANS_PER_WRITE_MAX: usize = 256;
/// A span that has not been used for this long is no part of anybody's working set.
const WORKING_SET_AGE_MAX: Duration = Duration::from_secs(600);
/// A read leaves a younger tag as it is, since writes to the file take turns and may wait for the disk.
const FRESH_AGE_MAX: Duration = Duration::from_secs(60);

pub(crate) struct SlotFile {
    file: Arc<File>,
    host: HostRef,
    sets: u64,
    ways: usize,
    stalls: Stalls,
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
    /// The [`Scope::user`] that last read or wrote it.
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

/// Where a span is to be written.
struct Choice {
    span: Span,
    bytes: Bytes,
    name: [u8; 32],
    set: Set,
    way: usize,
    offset: u64,
}

impl SlotFile {
    pub(crate) fn open(host: HostRef, directory: &Path, bytes_max: u64) -> io::Result<Self> {
        // One span's worth is left over for aligning the slots.
        let slots = bytes_max.saturating_sub(SPAN_BYTES) / (TAG_BYTES as u64 + SPAN_BYTES);
        let sets = slots.div_ceil(WAYS_MAX as u64);
        if sets == 0 {
            return Err(io::Error::other("the cache size is too small to be of use"));
        }
        let file = open_private(directory, "spans")?;
        if file.metadata()?.len() > bytes_max {
            file.set_len(bytes_max)?;
        }
        let ways = (slots / sets) as usize;
        Ok(Self { file: Arc::new(file), host, sets, ways, stalls: Stalls::default() })
    }

    /// Reads `span`, from the first of the `scopes` that has it, into the memory of `bytes`.
    pub(crate) fn read(
        &self,
        scopes: &[Scope],
        span: Span,
        mut bytes: Vec<u8>,
        pace: Pace,
    ) -> Option<Bytes> {
        let (scope, set, name, way) = scopes.iter().find_map(|scope| {
            let (set, name) = self.find(scope, span, pace);
            set.way_of(beginning(&name)).map(|way| (scope, set, name, way))
        })?;
        let tag = set.tags[way];
        let is_fresh = set.age(&tag) <= FRESH_AGE_MAX && [scope.user, NOBODY].contains(&tag.user);
        if pace == Pace::Hurried && !is_fresh {
            return None;
        }
        bytes.resize(tag.length as usize, 0);
        bytes.shrink_to_fit();
        self.fill(&mut bytes, self.slot_offset(&set, way), pace);
        if checksum(&name, &bytes) != tag.checksum {
            return None;
        }
        if !is_fresh {
            let _ = self.write_tag(&set, way, span, Tag { user: scope.user, ..tag });
        }
        Some(bytes.into())
    }

    /// The length of `span`, if a tag says that it is here. That does not count as a use.
    pub(crate) fn length_of(&self, scope: Scope, span: Span) -> Option<u64> {
        let (set, name) = self.find(&scope, span, Pace::Patient);
        set.way_of(beginning(&name)).map(|way| set.tags[way].length.into())
    }

    pub(crate) fn turn(&self, scope: Scope, stretch: Stretch) -> Turn {
        Turn::at(self.file.clone(), scope, stretch)
    }

    /// Writes consecutive `spans`, in one call as far as their slots lie together.
    pub(crate) fn write(&self, scope: Scope, spans: &[(Span, Bytes)]) -> io::Result<()> {
        let may_grow = self.may_grow()?;
        let choose = |(span, bytes): &(Span, Bytes)| {
            let (set, name) = self.find(&scope, *span, Pace::Patient);
            let key = beginning(&name);
            let way = set.way_of(key).or_else(|| set.way_to_replace(scope.user, may_grow))?;
            let is_taken = set.tags[way].key != key && set.is_in_use(&set.tags[way]);
            let offset = self.slot_offset(&set, way);
            let choice = Choice { span: *span, bytes: bytes.clone(), name, set, way, offset };
            (!(span.is_unpacked() && is_taken)).then_some(choice)
        };
        // No two of them may choose in one set.
        for spans in spans.chunks(SPANS_PER_WRITE_MAX.min(self.sets as usize)) {
            let first = self.set_of(&scope, spans[0].0);
            let end = first + spans.len() as u64;
            let sets = if end <= self.sets { first..end } else { 0..self.sets };
            let _turn = Turn::wait_for_sets(self.file.clone(), sets, &self.stalls);
            let choices = Vec::from_iter(spans.iter().filter_map(choose));
            for run in
                choices.chunk_by(|one, next| one.offset + one.bytes.len() as u64 == next.offset)
            {
                let slices = Vec::from_iter(run.iter().map(|it| IoSlice::new(&it.bytes)));
                // What a short write leaves out fails its checksum.
                pwritev(&self.file, &slices, run[0].offset)?;
                for Choice { span, bytes, name, set, way, .. } in run {
                    let (length, checksum) = (bytes.len() as u32, checksum(name, bytes));
                    self.write_tag(
                        set,
                        *way,
                        *span,
                        Tag {
                            key: beginning(name),
                            length,
                            checksum,
                            user: scope.user,
                            ..Tag::default()
                        },
                    )?;
                }
            }
        }
        Ok(())
    }

    /// Whether the disk can spare the room for slots that have never been used.
    fn may_grow(&self) -> io::Result<bool> {
        let disk = rustix::fs::fstatvfs(&self.file)?;
        let [total, free] = [disk.f_blocks, disk.f_bavail].map(|blocks| blocks * disk.f_frsize);
        let bytes_max = self.sets * self.ways as u64 * SPAN_BYTES;
        Ok(free >= reserve(total, self.file.metadata()?.blocks() * 512, bytes_max))
    }

    fn set_of(&self, scope: &Scope, span: Span) -> u64 {
        digest((scope.name, span.object)).wrapping_add(span.index) % self.sets
    }

    /// The set that `span` belongs in, and its name, which begins with its key.
    fn find(&self, scope: &Scope, span: Span, pace: Pace) -> (Set, [u8; 32]) {
        let number = self.set_of(scope, span);
        let stored = &mut [[[0; 8]; 4]; WAYS_MAX][..self.ways];
        self.fill(stored.as_flattened_mut().as_flattened_mut(), self.tag_offset(number, 0), pace);
        let tags = stored.iter().map(|words| {
            let [key, user_and_length, checksum, used_at] = words.map(u64::from_le_bytes);
            let (user, length) = ((user_and_length >> 32) as u32, user_and_length as u32);
            let tag = Tag { key, length, checksum, user, used_at: Duration::from_nanos(used_at) };
            if u64::from(length) <= SPAN_BYTES { tag } else { Tag::default() }
        });
        (Set { number, tags: tags.collect(), now: self.host.now().0 }, hash((scope.name, span)))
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

    /// Writes `tag` as one that has just been used.
    fn write_tag(&self, set: &Set, way: usize, span: Span, tag: Tag) -> io::Result<()> {
        let user = if span.is_unpacked() { NOBODY } else { tag.user };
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
    /// Unless the file `may_grow`, it is one that has been used before.
    fn way_to_replace(&self, newcomer: u32, may_grow: bool) -> Option<usize> {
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
        let ways = (0..self.tags.len()).filter(|&way| may_grow || self.tags[way].key != 0);
        ways.min_by_key(|&way| claim(&self.tags[way]))
    }
}

/// The size of a cache in `directory` for which none was given: up to a quarter of its disk.
pub fn default_disk_bytes(directory: &Path) -> u64 {
    default_bytes_of(
        rustix::fs::statvfs(directory)
            .map_or(0, |disk| disk.f_blocks.saturating_mul(disk.f_frsize)),
    )
}

/// Mounts that share the file must agree on this, and the size of a disk in a pool keeps changing a little.
fn default_bytes_of(total: u64) -> u64 {
    1 << (total / 4).clamp(SMALL_BYTES_MAX, DEFAULT_BYTES_MAX).ilog2()
}

/// What must stay free of a disk of `total` bytes, by a cache that has `taken` so many of its `bytes_max`.
fn reserve(total: u64, taken: u64, bytes_max: u64) -> u64 {
    // Kubernetes begins to clear a node at 15%. But a cache may have been given most of its disk.
    let for_large = (total / 5).min(total.saturating_sub(bytes_max) / 2);
    RESERVE_BYTES.min(total / 20).max(if taken > SMALL_BYTES_MAX { for_large } else { 0 })
}

/// It covers the whole name, since a tenant could search for one whose key is another's.
fn checksum(name: &[u8; 32], bytes: &[u8]) -> u64 {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    digest.update(name);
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
        let replaced_at =
            |now| Set { number: 0, tags: tags.into(), now }.way_to_replace(2, true).unwrap();
        assert_eq!(replaced_at(WORKING_SET_AGE_MAX), 1);
        assert_eq!(replaced_at(WORKING_SET_AGE_MAX + Duration::from_millis(1)), 0);
        assert_eq!(replaced_at(Duration::from_secs(6)), 7, "it was used before a restart");
    }

    #[test]
    fn a_cache_that_may_not_grow_goes_on_replacing_what_it_has() {
        let mut set = Set { number: 0, tags: vec![Tag::default(); 4], now: Duration::from_secs(1) };
        assert_eq!(set.way_to_replace(2, false), None);
        set.tags[1] = Tag { key: 1, user: 2, ..Tag::default() };
        assert_eq!(
            [true, false].map(|may_grow| set.way_to_replace(2, may_grow)),
            [Some(0), Some(1)]
        );
    }

    #[test]
    fn the_default_size_follows_the_disk() {
        let sizes = [0, 10, 100, 101, 128, 9000].map(|total| default_bytes_of(total << 30) >> 30);
        assert_eq!(sizes, [2, 2, 16, 16, 32, 128]);
    }

    #[test]
    fn a_large_cache_leaves_a_fifth_of_the_disk_unless_it_was_given_more() {
        let reserve =
            |taken: u64, bytes_max: u64| reserve(100 << 30, taken << 30, bytes_max << 30) >> 30;
        assert_eq!(
            [reserve(1, 16), reserve(3, 16), reserve(3, 90), reserve(3, 200)],
            [1, 20, 5, 1]
        );
    }
}
