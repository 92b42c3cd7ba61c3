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

use itertools::Itertools;
use rustix::fs::{FileType, SeekFrom, readlinkat, seek};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tarn_format::{Attributes, Entry, Ino, Kind, Time, Usage};

pub(crate) use self::cursor::{Cursor, Origin, Origins};
use self::cursor::{LocalIdentity, identity};
use crate::descriptor::path_of;
use crate::error::At;
use crate::groups::{Groups, group_of};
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
#[derive(Default)]
pub(crate) struct Source {
    /// Each as it was first seen: with one name, and no entries.
    nodes: Groups<Node>,
    /// Each with its directory.
    entries: Groups<(Ino, Vec<u8>, Entry)>,
    /// How many further names some inodes have.
    further_links: BTreeMap<Ino, u32>,
    pub(crate) inodes: u64,
    pub(crate) file_bytes: u64,
    /// What it counts as against a quota.
    pub(crate) usage: Usage,
    /// The way to the files' bytes, unless the tree is an empty one that exists only in memory.
    pub(crate) files: Option<(Arc<Origins>, Cursor)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Node {
    pub(crate) ino: Ino,
    pub(crate) origin: Origin,
    pub(crate) attributes: Attributes,
    /// In order of name.
    pub(crate) xattrs: Vec<(Vec<u8>, Vec<u8>)>,
    pub(crate) content: Content,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Content {
    /// The parts of a file that are not holes.
    File(Vec<Range<u64>>),
    Directory(BTreeMap<Vec<u8>, Entry>),
    Symlink(Vec<u8>),
    Special,
}

impl Source {
    /// A root directory alone.
    pub(crate) fn empty(Owner { uid, gid }: Owner, now: Time) -> Result<Self, VolumeError> {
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
        let (mut source, origin) = (Self::default(), Origin::default());
        source.push(&Node { ino: Ino::ROOT, origin, attributes, xattrs: Vec::new(), content })?;
        Ok(source)
    }

    /// The tree at `root`.
    pub(crate) async fn walk(root: &Path) -> Result<Self, VolumeError> {
        let root = root.to_owned();
        let walk = tokio::task::spawn_blocking(move || Walk::of(&root));
        walk.await.expect("the walk does not panic")
    }

    /// Fails unless every inode is still as the walk found it. The walk saw each at another moment,
    /// so only this shows that they ever made up one tree.
    pub(crate) async fn check_unchanged(self: Arc<Self>) -> Result<(), VolumeError> {
        let Some((origins, mut cursor)) = self.files.clone() else { return Ok(()) };
        let check = tokio::task::spawn_blocking(move || {
            // The times of a FIFO or a device move as it is used.
            for node in self.nodes().filter_ok(|node| !matches!(node.content, Content::Special)) {
                let node = node?;
                let path = || origins.path(&node.origin);
                let now = Fingerprint::of(&cursor.pin_again(&origins, &node.origin)?);
                if now.map_err(|error| VolumeError::Local(path(), error))? != node.fingerprint() {
                    return Err(VolumeError::SourceChanged(path()));
                }
            }
            Ok(())
        });
        check.await.expect("the check does not panic")
    }

    /// Every inode, in order of number.
    pub(crate) fn nodes(&self) -> impl Iterator<Item = Result<Node, VolumeError>> + Send {
        self.nodes.keys().map(|group| self.nodes_of(group)).flatten_ok()
    }

    fn nodes_of(&self, group: u64) -> Result<Vec<Node>, VolumeError> {
        let mut nodes = self.nodes.get(group)?;
        let first = nodes[0].ino;
        for (directory, name, entry) in self.entries.get(group)? {
            let directory = &mut nodes[(directory.0 - first.0) as usize];
            directory.attributes.links += u32::from(entry.kind == Kind::Directory);
            if let Content::Directory(entries) = &mut directory.content {
                entries.insert(name, entry);
            }
        }
        for node in &mut nodes {
            node.attributes.links += self.further_links.get(&node.ino).unwrap_or(&0);
        }
        Ok(nodes)
    }

    fn push(&mut self, node: &Node) -> Result<(), VolumeError> {
        self.inodes += 1;
        self.file_bytes += node.attributes.allocated;
        self.usage += Usage::of(&node.attributes);
        self.nodes.push(group_of(node.ino.0), node)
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
    source: Source,
    origins: Origins,
    /// The inodes with several names.
    shared: BTreeMap<LocalIdentity, Entry>,
    /// The names that are yet to be visited, each with its directory. The last is next.
    pending: Vec<(Ino, OsString)>,
    /// The first inode that has lost an access control list, and how many have.
    without_list: Option<(Origin, u64)>,
}

impl Walk {
    fn of(root: &Path) -> Result<Source, VolumeError> {
        let origins = Origins::new(root.to_owned());
        let mut walk = Self {
            source: Source::default(),
            origins,
            shared: BTreeMap::new(),
            pending: Vec::new(),
            without_list: None,
        };
        // The final `.` makes anything but a directory an error.
        let opened = File::open(root.join(".")).at(root)?;
        let (_, node) = walk.visit(Ino::ROOT, OsStr::new(""), &opened).at(root)?;
        walk.source.push(&node.expect("the root comes first"))?;
        let start = Cursor::at_root(opened);
        let mut cursor = start.clone();
        while let Some((parent, name)) = walk.pending.pop() {
            let inode = cursor.pin(&walk.origins, parent, &name)?;
            let (entry, node) = walk.visit(parent, &name, &inode).map_err(|error| {
                VolumeError::Local(walk.origins.path(walk.origins.of(parent)).join(&name), error)
            })?;
            node.iter().try_for_each(|node| walk.source.push(node))?;
            walk.source.entries.push(group_of(parent.0), &(parent, name.into_vec(), entry))?;
        }
        if let Some((first, files)) = &walk.without_list {
            tracing::warn!(
                files,
                first = %walk.origins.path(first).display(),
                "access control lists are left out, so some users may lose access"
            );
        }
        Ok(Source { files: Some((Arc::new(walk.origins), start)), ..walk.source })
    }

    /// Learns everything through `inode`, so it all describes one inode, whatever is renamed.
    /// Gives no node for one that has been seen under another name.
    fn visit(
        &mut self,
        parent: Ino,
        name: &OsStr,
        inode: &File,
    ) -> io::Result<(Entry, Option<Node>)> {
        let metadata = inode.metadata()?;
        if let Some(&entry) = self.shared.get(&identity(&metadata)) {
            *self.source.further_links.entry(entry.ino).or_default() += 1;
            return Ok((entry, None));
        }
        let ino = Ino(self.source.inodes + 1);
        let origin = self.origins.note(ino, parent, name, &metadata);
        let mut node = Node::read(ino, origin, inode, &metadata)?;
        if node.drop_access_lists() {
            self.without_list.get_or_insert_with(|| (node.origin.clone(), 0)).1 += 1;
        }
        let entry = Entry { ino, kind: node.attributes.kind };
        node.attributes.parent = parent;
        if entry.kind == Kind::Directory {
            node.attributes.links = 2;
            self.pending.extend(children(inode)?.into_iter().rev().map(|name| (ino, name)));
        } else if metadata.nlink() > 1 {
            self.shared.insert(identity(&metadata), entry);
        }
        Ok((entry, Some(node)))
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
    fn read(ino: Ino, origin: Origin, inode: &File, metadata: &Metadata) -> io::Result<Self> {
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
            modified: modified(metadata),
            changed: changed(metadata),
            // Linux has 12 bits of major and 20 of minor, which FUSE packs as the C library does.
            device: metadata.rdev() as u32,
            parent: Ino(0),
            version: 0,
        };
        Ok(Self { ino, origin, attributes, xattrs: read_xattrs(path)?, content })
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

pub(crate) fn modified(metadata: &Metadata) -> Time {
    time(metadata.mtime(), metadata.mtime_nsec())
}

fn time(seconds: i64, nanoseconds: i64) -> Time {
    Time::from(seconds) * 1_000_000_000 + Time::from(nanoseconds)
}

pub(crate) fn kind_of(metadata: &Metadata) -> io::Result<Kind> {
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

pub(crate) fn data_ranges(path: &Path, metadata: &Metadata) -> io::Result<Vec<Range<u64>>> {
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

pub(crate) fn read_xattrs(path: &Path) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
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
