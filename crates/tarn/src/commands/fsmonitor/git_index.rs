//! Reads from git's index the paths that git will not look at unless its hook names them.
//!
//! The format is in `gitformat-index(5)`. Whatever is not understood gives `None`.

use std::collections::HashSet;

use tarn_fuse::Stamp;

/// The lengths of SHA-1 and SHA-256. The index does not say which it uses, but parses with only one.
const HASH_BYTES: [usize; 2] = [20, 32];
const STAT_DATA_BYTES: usize = 36;
const HAS_EXTENDED_FLAGS: u16 = 0x4000;
const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;

/// What git takes on trust.
#[derive(Default)]
pub(super) struct Trusted {
    /// The tracked files that it last found unchanged.
    pub(super) files: Vec<TrustedPath>,
    /// The directories whose untracked files it has cached. The root's path is empty.
    pub(super) directories: Vec<TrustedPath>,
    /// The untracked directories of which it has cached only the name, as it does for a nested repository.
    pub(super) unlisted: Vec<Vec<u8>>,
}

pub(super) struct TrustedPath {
    pub(super) path: Vec<u8>,
    pub(super) recorded: StatData,
}

/// What `lstat` said when git last looked, with each field cut to 32 bits.
#[derive(PartialEq)]
pub(super) struct StatData {
    changed: [u32; 2],
    modified: [u32; 2],
    ino: u32,
    size: u32,
    /// A cached directory has none.
    mode: Option<u32>,
}

impl StatData {
    /// Unlike git, this compares nanoseconds, so a change within the same second shows.
    pub(super) fn matches(&self, stamp: &Stamp) -> bool {
        let split = |time: i128| {
            let seconds = time.div_euclid(NANOSECONDS_PER_SECOND);
            [seconds as u32, time.rem_euclid(NANOSECONDS_PER_SECOND) as u32]
        };
        let (changed, modified) = (split(stamp.changed), split(stamp.modified));
        // A submodule's is that of no file, so git always looks inside.
        let mode = self.mode.map(|_| match stamp.mode & libc::S_IFMT {
            libc::S_IFREG if stamp.mode & libc::S_IXUSR != 0 => libc::S_IFREG | 0o755,
            libc::S_IFREG => libc::S_IFREG | 0o644,
            kind => kind,
        });
        *self == Self { changed, modified, ino: stamp.ino as u32, size: stamp.size as u32, mode }
    }
}

impl Trusted {
    /// `None` also if `index` holds another token than `token`, since then git has read another index.
    pub(super) fn parse(index: &[u8], token: &[u8]) -> Option<Self> {
        HASH_BYTES.into_iter().find_map(|hash_bytes| {
            let without_checksum = index.get(..index.len().checked_sub(hash_bytes)?)?;
            Self::parse_with(Reader(without_checksum), hash_bytes, token)
        })
    }

    fn parse_with(mut index: Reader<'_>, hash_bytes: usize, token: &[u8]) -> Option<Self> {
        let entries = entries(&mut index, hash_bytes)?;
        let (mut is_dirty, mut cached) = (None, Self::default());
        while !index.0.is_empty() {
            let (signature, length) = (index.take(4)?, index.u32()?);
            let extension = Reader(index.take(length as usize)?);
            match signature {
                b"FSMN" => is_dirty = Some(dirty_entries(extension, token, entries.len())?),
                b"UNTR" => cached = cached_directories(extension, hash_bytes)?,
                [b'A'..=b'Z', ..] => {}
                // The others change what the entries mean, as that of a split index does.
                _ => return None,
            }
        }
        let trusted = entries.into_iter().zip(is_dirty?).filter(|(_, is_dirty)| !is_dirty);
        Some(Self { files: trusted.map(|(entry, _)| entry).collect(), ..cached })
    }
}

fn entries(index: &mut Reader<'_>, hash_bytes: usize) -> Option<Vec<TrustedPath>> {
    let (b"DIRC", version @ 2..=4) = (index.take(4)?, index.u32()?) else { return None };
    let mut entries: Vec<TrustedPath> = Vec::new();
    for _ in 0..index.u32()? {
        let bytes_before = index.0.len();
        let recorded = index.stat_data(true)?;
        index.take(hash_bytes)?;
        if u16::from_be_bytes(index.array()?) & HAS_EXTENDED_FLAGS != 0 {
            index.take(2)?;
        }
        let mut path = Vec::new();
        if version == 4 {
            // The path is that of the entry before, with a new ending.
            let previous = entries.last().map_or(&[][..], |entry| &entry.path);
            path.extend(&previous[..previous.len().checked_sub(index.varint()?)?]);
        }
        path.extend(index.string()?);
        if version < 4 {
            let length = bytes_before - index.0.len();
            index.take(length.next_multiple_of(8) - length)?;
        }
        entries.push(TrustedPath { path, recorded });
    }
    Some(entries)
}

/// For each entry, whether git will look at it whatever the hook says.
fn dirty_entries(mut extension: Reader<'_>, token: &[u8], count: usize) -> Option<Vec<bool>> {
    if extension.u32()? != 2 || extension.string()? != token {
        return None;
    }
    let _bitmap_bytes = extension.u32()?;
    extension.bitmap(count)
}

fn cached_directories(mut extension: Reader<'_>, hash_bytes: usize) -> Option<Trusted> {
    // Git itself checks where the cache was made, its flags, and the files of patterns to ignore.
    let location_bytes = extension.varint()?;
    extension.take(location_bytes)?;
    extension.take(2 * STAT_DATA_BYTES + 4 + 2 * hash_bytes)?;
    extension.string()?;

    let mut paths: Vec<Vec<u8>> = Vec::new();
    let mut unlisted = Vec::new();
    // The tree is listed depth first. These are the places in `paths` of the present directory's
    // ancestors, each with the number of its children that are still to come.
    let mut ancestors: Vec<(usize, usize)> = Vec::new();
    for _ in 0..extension.varint()? {
        let (untracked, children) = (extension.varint()?, extension.varint()?);
        let name = extension.string()?;
        let untracked: Vec<_> =
            (0..untracked).map(|_| extension.string()).collect::<Option<_>>()?;
        while ancestors.pop_if(|(_, to_come)| *to_come == 0).is_some() {}
        let parent = ancestors.last_mut().map_or(&[][..], |(parent, to_come)| {
            *to_come -= 1;
            &paths[*parent]
        });
        let path = join(parent, name);
        unlisted.extend(
            untracked.iter().filter_map(|name| Some(join(&path, name.strip_suffix(b"/")?))),
        );
        ancestors.push((paths.len(), children));
        paths.push(path);
    }
    if paths.is_empty() {
        return Some(Trusted::default());
    }
    let is_valid = extension.bitmap(paths.len())?;
    let _is_check_only = extension.bitmap(paths.len())?;
    let _has_gitignore = extension.bitmap(paths.len())?;
    let valid = paths.into_iter().zip(is_valid).filter(|(_, is_valid)| *is_valid);
    let directories: Vec<_> = valid
        .map(|(path, _)| Some(TrustedPath { path, recorded: extension.stat_data(false)? }))
        .collect::<Option<_>>()?;
    let listed: HashSet<_> = directories.iter().map(|directory| &directory.path).collect();
    unlisted.retain(|path| !listed.contains(path));
    Some(Trusted { files: Vec::new(), directories, unlisted })
}

/// The root's path is empty.
pub(super) fn join(directory: &[u8], name: &[u8]) -> Vec<u8> {
    if directory.is_empty() { name.to_vec() } else { [directory, b"/", name].concat() }
}

/// The bytes that are still to be read.
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn take(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.take(N)?.try_into().ok()
    }

    fn u32(&mut self) -> Option<u32> {
        self.array().map(u32::from_be_bytes)
    }

    /// Bytes up to a zero, which is dropped.
    fn string(&mut self) -> Option<&'a [u8]> {
        let string = std::ffi::CStr::from_bytes_until_nul(self.0).ok()?.to_bytes();
        self.take(string.len() + 1).map(|_| string)
    }

    /// Seven bits to a byte, highest first. Each byte that has a successor also adds one.
    fn varint(&mut self) -> Option<usize> {
        let mut value: usize = 0;
        loop {
            let [byte] = self.array()?;
            value |= usize::from(byte & 0x7f);
            if byte & 0x80 == 0 {
                return Some(value);
            }
            value = value.checked_add(1)?.checked_mul(0x80)?;
        }
    }

    /// An entry has a mode among these fields, and a cached directory has not. The owner
    /// needs no comparing, since it does not change without the change time.
    fn stat_data(&mut self, has_mode: bool) -> Option<StatData> {
        let (changed, modified) = ([self.u32()?, self.u32()?], [self.u32()?, self.u32()?]);
        let (_device, ino) = (self.u32()?, self.u32()?);
        let mode = if has_mode { Some(self.u32()?) } else { None };
        let _owner = self.take(8)?;
        Some(StatData { changed, modified, ino, size: self.u32()?, mode })
    }

    /// An EWAH bitmap of `length` bits. Each marker word describes a run of words whose bits are all
    /// alike, and says how many literal words follow it. Zeros at the end are left out.
    fn bitmap(&mut self, length: usize) -> Option<Vec<bool>> {
        let (_bits, word_count) = (self.u32()?, self.u32()?);
        let mut words = Reader(self.take(word_count as usize * 8)?);
        let _last_marker = self.u32()?;
        let mut bits = Vec::new();
        while let Some(marker) = words.array().map(u64::from_be_bytes) {
            let run = (marker >> 1) as u32 as usize * 64;
            bits.resize(length.min(bits.len() + run), marker & 1 == 1);
            for _ in 0..marker >> 33 {
                let literal = u64::from_be_bytes(words.array()?);
                bits.extend((0..64).map(|bit| literal >> bit & 1 == 1));
            }
        }
        bits.resize(length, false);
        Some(bits)
    }
}
