//! A local tree's metadata, numbered for import.
//!
//! A directory is followed by its files and then by each of its subtrees. So any subtree is one
//! range of keys, to lease or to fetch, and a directory's files are neighbours in the packs.

mod cursor;

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{FileType, SeekFrom, readlinkat, seek};
use rustix::io::Errno;
use tarn_format::{Attributes, Entry, Ino, Kind, Time};

pub(crate) use self::cursor::{Cursor, Origins};
use self::cursor::{LocalIdentity, identity};
use crate::descriptor::path_of;
use crate::error::At;
use crate::{VolumeError, access_list};

/// Who owns the root directory of an empty volume.
#[derive(Clone, Copy, Debug)]
pub struct Owner {
    /// The user.
    pub uid: u32,
    /// The group.
    pub gid: u32,
}

/// Every inode of a tree. The first is the root, inode 1.
pub(crate) struct Source {
    pub(crate) nodes: Vec<Node>,
    /// The way to the files' bytes, unless the tree is an empty one that exists only in memory.
    pub(crate) files: Option<(Arc<Origins>, Cursor)>,
}

pub(crate) struct Node {
    pub(crate) attributes: Attributes,
    /// In order of name.
    pub(crate) xattrs: Vec<(Vec<u8>, Vec<u8>)>,
    pub(crate) content: Content,
}

pub(crate) enum Content {
    /// The parts of a file that are not holes.
    File(Vec<Range<u64>>),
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
        Self { nodes: vec![Node { attributes, xattrs: Vec::new(), content }], files: None }
    }

    /// The tree at `root`.
    pub(crate) async fn walk(root: &Path) -> Result<Self, VolumeError> {
        let root = root.to_owned();
        let walk = tokio::task::spawn_blocking(move || Walk::of(&root));
        walk.await.expect("the walk does not panic")
    }

    /// Fails unless every inode is still as the walk found it. The walk saw each at another moment,
    /// so only this shows that they ever made up one tree.
    pub(crate) async fn check_unchanged(&self) -> Result<(), VolumeError> {
        let Some((origins, mut cursor)) = self.files.clone() else { return Ok(()) };
        // The times of a FIFO or a device move as it is used.
        let kept = self.numbered().filter(|(_, node)| !matches!(node.content, Content::Special));
        let found: Vec<_> = kept.map(|(ino, node)| (ino, node.fingerprint())).collect();
        let check = tokio::task::spawn_blocking(move || {
            found.into_iter().try_for_each(|(ino, then)| {
                let now = Fingerprint::of(&cursor.pin_again(&origins, ino)?);
                let now = now.map_err(|error| VolumeError::Local(origins.path(ino), error))?;
                if now == then {
                    Ok(())
                } else {
                    Err(VolumeError::SourceChanged(origins.path(ino)))
                }
            })
        });
        check.await.expect("the check does not panic")
    }

    /// Each inode with its number.
    pub(crate) fn numbered(&self) -> impl Iterator<Item = (Ino, &Node)> {
        self.nodes.iter().enumerate().map(|(position, node)| (Ino(position as u64 + 1), node))
    }
}

/// What shows that an inode has changed. Its change time may not, within one tick of the clock.
#[derive(PartialEq)]
struct Fingerprint {
    changed: Time,
    /// A file's bytes, or a directory's names. It is zero for anything else.
    length: u64,
}

impl Fingerprint {
    fn of(inode: &File) -> io::Result<Self> {
        let metadata = inode.metadata()?;
        let length = match kind_of(&metadata)? {
            Kind::File => metadata.len(),
            Kind::Directory => children(inode)?.len() as u64,
            _ => 0,
        };
        Ok(Self { changed: changed(&metadata), length })
    }
}

struct Walk {
    nodes: Vec<Node>,
    origins: Origins,
    /// The inodes with several names.
    shared: BTreeMap<LocalIdentity, Ino>,
    /// The names that are yet to be visited, each with its directory. The last is next.
    pending: Vec<(Ino, OsString)>,
    /// The inodes that have lost an access control list.
    without_list: Vec<Ino>,
}

impl Walk {
    fn of(root: &Path) -> Result<Source, VolumeError> {
        let origins = Origins::new(root.to_owned());
        let mut walk = Self {
            nodes: Vec::new(),
            origins,
            shared: BTreeMap::new(),
            pending: Vec::new(),
            without_list: Vec::new(),
        };
        // The final `.` makes anything but a directory an error.
        let opened = File::open(root.join(".")).at(root)?;
        walk.visit(Ino::ROOT, OsStr::new(""), &opened).at(root)?;
        let start = Cursor::at_root(opened);
        let mut cursor = start.clone();
        while let Some((parent, name)) = walk.pending.pop() {
            let inode = cursor.pin(&walk.origins, parent, &name)?;
            let entry = walk.visit(parent, &name, &inode);
            let entry = entry.map_err(|error| {
                VolumeError::Local(walk.origins.path(parent).join(&name), error)
            })?;
            let parent = walk.node(parent);
            parent.attributes.links += u32::from(entry.kind == Kind::Directory);
            if let Content::Directory(entries) = &mut parent.content {
                entries.insert(name.into_vec(), entry);
            }
        }
        if let Some(&first) = walk.without_list.first() {
            tracing::warn!(
                files = walk.without_list.len(),
                first = %walk.origins.path(first).display(),
                "access control lists are left out, so some users may lose access"
            );
        }
        Ok(Source { nodes: walk.nodes, files: Some((Arc::new(walk.origins), start)) })
    }

    /// Learns everything through `inode`, so it all describes one inode, whatever is renamed.
    fn visit(&mut self, parent: Ino, name: &OsStr, inode: &File) -> io::Result<Entry> {
        let metadata = inode.metadata()?;
        if let Some(&ino) = self.shared.get(&identity(&metadata)) {
            let attributes = &mut self.node(ino).attributes;
            attributes.links += 1;
            return Ok(Entry { ino, kind: attributes.kind });
        }
        let (ino, mut node) = (Ino(self.nodes.len() as u64 + 1), Node::read(inode, &metadata)?);
        self.without_list.extend(node.drop_access_lists().then_some(ino));
        let kind = node.attributes.kind;
        node.attributes.parent = parent;
        if kind == Kind::Directory {
            node.attributes.links = 2;
            self.pending.extend(children(inode)?.into_iter().rev().map(|name| (ino, name)));
        } else if metadata.nlink() > 1 {
            self.shared.insert(identity(&metadata), ino);
        }
        self.nodes.push(node);
        self.origins.push(parent, name, &metadata);
        Ok(Entry { ino, kind })
    }

    fn node(&mut self, ino: Ino) -> &mut Node {
        &mut self.nodes[ino.0 as usize - 1]
    }
}

/// The names in a directory, with those of its subdirectories last.
fn children(directory: &File) -> io::Result<Vec<OsString>> {
    let mut children = Vec::new();
    for child in fs::read_dir(path_of(directory.as_fd()))? {
        let child = child?;
        children.push((child.file_type()?.is_dir(), child.file_name()));
    }
    children.sort();
    Ok(children.into_iter().map(|(_, name)| name).collect())
}

impl Node {
    /// An inode with one link, and no entries yet if it is a directory.
    fn read(inode: &File, metadata: &Metadata) -> io::Result<Self> {
        let path = &path_of(inode.as_fd());
        let kind = kind_of(metadata)?;
        let (content, size, allocated) = match kind {
            Kind::File => {
                let data = data_ranges(path, metadata)?;
                let allocated = data.iter().map(|range| range.end - range.start).sum();
                (Content::File(data), metadata.len(), allocated)
            }
            Kind::Symlink => {
                let target = readlinkat(inode, "", Vec::new())?.into_bytes();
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

    fn fingerprint(&self) -> Fingerprint {
        let length = match &self.content {
            Content::File(_) => self.attributes.size,
            Content::Directory(entries) => entries.len() as u64,
            Content::Symlink(_) | Content::Special => 0,
        };
        Fingerprint { changed: self.attributes.changed, length }
    }

    /// Returns whether it had any.
    fn drop_access_lists(&mut self) -> bool {
        let mut had_any = false;
        for (name, list) in self.xattrs.extract_if(.., |it| access_list::is_unsupported(&it.0)) {
            had_any = true;
            if name == access_list::ATTRIBUTE {
                self.attributes.mode = access_list::mode_without(&list, self.attributes.mode);
            }
        }
        had_any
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
    let names = match xattr::list_deref(path) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => return Ok(Vec::new()),
        names => names?,
    };
    let mut xattrs = Vec::new();
    for name in names {
        xattrs.extend(xattr::get_deref(path, &name)?.map(|value| (name.into_vec(), value)));
    }
    xattrs.sort();
    Ok(xattrs)
}
