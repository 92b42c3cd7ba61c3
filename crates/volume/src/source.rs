//! A local tree's metadata, numbered for import.
//!
//! A directory is followed by its files and then by each of its subtrees. So any subtree is one
//! range of keys, to lease or to fetch, and a directory's files are neighbours in the packs.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, SeekFrom, seek};
use rustix::io::Errno;
use tarn_format::{Attributes, Entry, Ino, Kind, Time};

use crate::error::At;
use crate::{Owner, VolumeError};

/// Every inode of a tree. The first is the root, inode 1.
pub(crate) struct Source {
    pub(crate) nodes: Vec<Node>,
}

pub(crate) struct Node {
    pub(crate) attributes: Attributes,
    /// In order of name.
    pub(crate) xattrs: Vec<(Vec<u8>, Vec<u8>)>,
    pub(crate) content: Content,
}

pub(crate) enum Content {
    /// Where to read a file, and the parts of it that are not holes.
    File(PathBuf, Vec<Range<u64>>),
    Directory(BTreeMap<Vec<u8>, Entry>),
    Symlink(Vec<u8>),
    Special,
}

impl Source {
    /// A root directory alone.
    pub(crate) fn empty(Owner { uid, gid }: Owner, now: Time) -> Self {
        let attributes = Attributes {
            kind: Kind::Directory,
            mode: 0o755,
            uid,
            gid,
            links: 2,
            size: 0,
            allocated: 0,
            accessed: now,
            modified: now,
            changed: now,
            device: 0,
            parent: Ino::ROOT,
            version: 0,
        };
        let content = Content::Directory(BTreeMap::new());
        Self { nodes: vec![Node { attributes, xattrs: Vec::new(), content }] }
    }

    /// The tree at `root`.
    pub(crate) async fn walk(root: &Path) -> Result<Self, VolumeError> {
        let root = fs::canonicalize(root).at(root)?;
        let walk = tokio::task::spawn_blocking(move || {
            let mut walk = Walk::default();
            walk.directory(&root, &fs::metadata(&root).at(&root)?, Ino::ROOT)?;
            Ok(Self { nodes: walk.nodes })
        });
        walk.await.expect("the walk does not panic")
    }

    /// Each inode with its number.
    pub(crate) fn numbered(&self) -> impl Iterator<Item = (Ino, &Node)> {
        self.nodes.iter().enumerate().map(|(position, node)| (Ino(position as u64 + 1), node))
    }
}

#[derive(Default)]
struct Walk {
    nodes: Vec<Node>,
    /// The inodes with several names, by their local device and number.
    shared: BTreeMap<(u64, u64), Ino>,
}

impl Walk {
    fn directory(
        &mut self,
        path: &Path,
        metadata: &Metadata,
        parent: Ino,
    ) -> Result<Entry, VolumeError> {
        let entry = self.push(Node::read(path, metadata).at(path)?);
        let mut children: Vec<(OsString, Metadata)> = Vec::new();
        for child in fs::read_dir(path).at(path)? {
            let child = child.at(path)?;
            children.push((child.file_name(), child.metadata().at(&child.path())?));
        }
        children.sort_by(|(a, of_a), (b, of_b)| (of_a.is_dir(), a).cmp(&(of_b.is_dir(), b)));

        let (mut entries, mut links) = (BTreeMap::new(), 2);
        for (name, metadata) in children {
            let child = if metadata.is_dir() {
                links += 1;
                self.directory(&path.join(&name), &metadata, entry.ino)?
            } else {
                self.leaf(&path.join(&name), &metadata)?
            };
            entries.insert(name.into_vec(), child);
        }
        let node = self.node(entry.ino);
        (node.attributes.links, node.attributes.parent) = (links, parent);
        node.content = Content::Directory(entries);
        Ok(entry)
    }

    fn leaf(&mut self, path: &Path, metadata: &Metadata) -> Result<Entry, VolumeError> {
        let identity = (metadata.dev(), metadata.ino());
        if let Some(&ino) = self.shared.get(&identity) {
            let attributes = &mut self.node(ino).attributes;
            attributes.links += 1;
            return Ok(Entry { ino, kind: attributes.kind });
        }
        let entry = self.push(Node::read(path, metadata).at(path)?);
        if metadata.nlink() > 1 {
            self.shared.insert(identity, entry.ino);
        }
        Ok(entry)
    }

    fn push(&mut self, node: Node) -> Entry {
        let kind = node.attributes.kind;
        self.nodes.push(node);
        Entry { ino: Ino(self.nodes.len() as u64), kind }
    }

    fn node(&mut self, ino: Ino) -> &mut Node {
        &mut self.nodes[ino.0 as usize - 1]
    }
}

impl Node {
    /// An inode with one link, and no entries yet if it is a directory.
    fn read(path: &Path, metadata: &Metadata) -> io::Result<Self> {
        let kind = kind_of(metadata)?;
        let (content, size, allocated) = match kind {
            Kind::File => {
                let data = data_ranges(path, metadata)?;
                let allocated = data.iter().map(|range| range.end - range.start).sum();
                (Content::File(path.to_owned(), data), metadata.len(), allocated)
            }
            Kind::Symlink => {
                let target = fs::read_link(path)?.into_os_string().into_vec();
                let size = target.len() as u64;
                (Content::Symlink(target), size, 0)
            }
            Kind::Directory => (Content::Directory(BTreeMap::new()), 0, 0),
            _ => (Content::Special, 0, 0),
        };
        let attributes = Attributes {
            kind,
            mode: (metadata.mode() & 0o7777) as u16,
            uid: metadata.uid(),
            gid: metadata.gid(),
            links: 1,
            size,
            allocated,
            accessed: time(metadata.atime(), metadata.atime_nsec()),
            modified: time(metadata.mtime(), metadata.mtime_nsec()),
            changed: changed(metadata),
            // Linux has 12 bits of major and 20 of minor, which FUSE packs as the C library does.
            device: metadata.rdev() as u32,
            parent: Ino(0),
            version: 0,
        };
        Ok(Self { attributes, xattrs: read_xattrs(path)?, content })
    }
}

pub(crate) fn changed(metadata: &Metadata) -> Time {
    time(metadata.ctime(), metadata.ctime_nsec())
}

fn time(seconds: i64, nanoseconds: i64) -> Time {
    Time::from(seconds) * 1_000_000_000 + Time::from(nanoseconds)
}

fn kind_of(metadata: &Metadata) -> io::Result<Kind> {
    Ok(match FileType::from_raw_mode(metadata.mode()) {
        FileType::RegularFile => Kind::File,
        FileType::Directory => Kind::Directory,
        FileType::Symlink => Kind::Symlink,
        FileType::Fifo => Kind::Fifo,
        FileType::Socket => Kind::Socket,
        FileType::CharacterDevice => Kind::CharacterDevice,
        FileType::BlockDevice => Kind::BlockDevice,
        FileType::Unknown => return Err(io::Error::other("its type is unknown")),
    })
}

fn data_ranges(path: &Path, metadata: &Metadata) -> io::Result<Vec<Range<u64>>> {
    let (mut ranges, mut offset, size) = (Vec::new(), 0, metadata.len());
    if metadata.blocks() * 512 >= size {
        ranges.extend((size > 0).then_some(0..size));
        return Ok(ranges);
    }
    let file = File::open(path)?;
    loop {
        match seek(&file, SeekFrom::Data(offset)) {
            Ok(start) if start < size => {
                offset = seek(&file, SeekFrom::Hole(start))?.min(size);
                ranges.push(start..offset);
            }
            Ok(_) | Err(Errno::NXIO) => return Ok(ranges),
            Err(error) => return Err(error.into()),
        }
    }
}

fn read_xattrs(path: &Path) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let names = match xattr::list(path) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => return Ok(Vec::new()),
        names => names?,
    };
    let mut xattrs = Vec::new();
    for name in names {
        xattrs.extend(xattr::get(path, &name)?.map(|value| (name.into_vec(), value)));
    }
    xattrs.sort();
    Ok(xattrs)
}
