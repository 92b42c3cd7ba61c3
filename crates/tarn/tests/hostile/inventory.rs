//! Everything in a tree, however deep it is and however large its files claim to be.

use std::collections::HashMap;
use std::ffi::{CStr, CString};
use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{
    AtFlags, Dir, FileType, Mode, OFlags, SeekFrom, fgetxattr, flistxattr, openat, readlinkat,
    seek, statat,
};
use rustix::io::Errno;

use crate::attacker::enter;

const BLOCK_BYTES: u64 = 4096;
const READ_BYTES_MAX: u64 = 1 << 20;
/// The kernel's limit on a value, and on a list of names.
const XATTR_BYTES_MAX: usize = 64 << 10;

/// The hash of a path, since the paths of a deep chain would together be too long to keep.
type PathHash = u64;
const ROOT: PathHash = 0;

pub(crate) struct Inventory(HashMap<PathHash, Entry>);

#[derive(Debug, PartialEq)]
struct Entry {
    parent: PathHash,
    name: CString,
    /// A hash of a file's size and bytes, or of a link's target.
    content: u64,
    mode_and_owner: [u32; 3],
    xattrs: u64,
    /// A copy need not have these, since a local filesystem has limits of its own on them.
    links_and_time: (u64, i64, u64),
}

impl Inventory {
    /// Reads all of a tree, with one directory open at a time.
    pub(crate) fn take(root: &Path) -> Self {
        let mut entries = HashMap::new();
        let mut directory = File::open(root).unwrap();
        let mut unvisited = vec![(ROOT, list(&directory))];
        while let Some((parent, names)) = unvisited.last_mut() {
            let Some(name) = names.pop() else {
                unvisited.pop();
                directory = enter(&directory, "..").unwrap();
                continue;
            };
            let path = hash(&(*parent, &name));
            let (entry, inner) = Entry::read(&directory, *parent, name);
            assert!(entries.insert(path, entry).is_none(), "a name is listed twice");
            if let Some(inner) = inner {
                unvisited.push((path, list(&inner)));
                directory = inner;
            }
        }
        Self(entries)
    }

    pub(crate) fn assert_same_as(&self, other: &Self) {
        for (path, entry) in &other.0 {
            assert_eq!(self.0.get(path), Some(entry));
        }
        assert_eq!(self.0.len(), other.0.len());
    }

    /// The names of what this copy lacks, in whole or in its attributes. A missing directory stands
    /// for all that is below it. What the copy has must have the right bytes.
    pub(crate) fn incomplete_as_copy_of(&self, original: &Self) -> Vec<String> {
        for (path, copy) in &self.0 {
            let content = original.0.get(path).map(|entry| entry.content);
            assert_eq!(content, Some(copy.content), "{copy:?} looks whole, but is not");
        }
        let is_incomplete = |(path, entry): &(&PathHash, &Entry)| match self.0.get(path) {
            Some(copy) => {
                (copy.mode_and_owner, copy.xattrs) != (entry.mode_and_owner, entry.xattrs)
            }
            None => entry.parent == ROOT || self.0.contains_key(&entry.parent),
        };
        let incomplete = original.0.iter().filter(is_incomplete);
        incomplete.map(|(_, entry)| entry.name.to_string_lossy().into_owned()).collect()
    }
}

impl Entry {
    /// If it is a directory, that is returned too.
    fn read(directory: &File, parent: PathHash, name: CString) -> (Self, Option<File>) {
        let stat = statat(directory, &name, AtFlags::SYMLINK_NOFOLLOW).unwrap();
        let kind = FileType::from_raw_mode(stat.st_mode);
        let file = matches!(kind, FileType::RegularFile | FileType::Directory)
            .then(|| File::from(openat(directory, &name, OFlags::RDONLY, Mode::empty()).unwrap()));
        let content = match (kind, &file) {
            (FileType::RegularFile, Some(file)) => hash_bytes(file, stat.st_size as u64),
            (FileType::Symlink, _) => hash(&readlinkat(directory, &name, []).unwrap()),
            _ => 0,
        };
        let entry = Self {
            parent,
            name,
            content,
            mode_and_owner: [stat.st_mode, stat.st_uid, stat.st_gid],
            xattrs: file.as_ref().map_or(0, hash_xattrs),
            links_and_time: (stat.st_nlink as _, stat.st_mtime as _, stat.st_mtime_nsec as _),
        };
        (entry, file.filter(|_| kind == FileType::Directory))
    }
}

fn list(directory: &File) -> Vec<CString> {
    let entries = Dir::new(directory.try_clone().unwrap()).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().to_owned());
    names.filter(|name| ![c".", c".."].contains(&name.as_c_str())).collect()
}

/// It skips blocks of zeros, so that it does not matter how exactly holes are kept.
fn hash_bytes(file: &File, size: u64) -> u64 {
    let mut hasher = DefaultHasher::new();
    size.hash(&mut hasher);
    let mut end = 0;
    while end < size {
        let data = match seek(file, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => break,
            data => data.unwrap(),
        };
        let start = data - data % BLOCK_BYTES;
        let hole = seek(file, SeekFrom::Hole(data)).unwrap();
        end = hole.next_multiple_of(BLOCK_BYTES).min(size);
        for offset in (start..end).step_by(READ_BYTES_MAX as usize) {
            let mut bytes = vec![0; READ_BYTES_MAX.min(end - offset) as usize];
            file.read_exact_at(&mut bytes, offset).unwrap();
            for (number, block) in (offset / BLOCK_BYTES..).zip(bytes.chunks(BLOCK_BYTES as usize))
            {
                if *block != [0; BLOCK_BYTES as usize][..block.len()] {
                    (number, block).hash(&mut hasher);
                }
            }
        }
    }
    hasher.finish()
}

/// It does not depend on their order.
fn hash_xattrs(file: &File) -> u64 {
    let mut names = vec![0; XATTR_BYTES_MAX];
    let length = match flistxattr(file, &mut names[..]) {
        // No filesystem can list more names than the kernel has room for.
        Err(Errno::TOOBIG) => return u64::MAX,
        length => length.unwrap(),
    };
    let names = names[..length].split_inclusive(|byte| *byte == 0);
    let hash_one = |name| {
        let (name, mut value) =
            (CStr::from_bytes_with_nul(name).unwrap(), vec![0; XATTR_BYTES_MAX]);
        let length = fgetxattr(file, name, &mut value[..]).unwrap();
        hash(&(name, &value[..length]))
    };
    names.filter(|name| name.starts_with(b"user.")).map(hash_one).fold(0, u64::wrapping_add)
}

fn hash(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
