//! Extended attributes.

use std::sync::Arc;

use bytes::Bytes;
use rustix::thread::CapabilitySet;
use tarn_format::Stamp;
use tarn_fs::{CAPABILITIES, Errno, Filesystem, Result, XattrMode};
use tarn_linux::dentry::NodeId;
use tarn_linux::notifier::Notifier;
use tarn_mirror::Nodes;

use crate::caller::Caller;
use crate::kernel_cache::KernelCache;
use crate::marks::{self, MARK, UNMARK};
use crate::permissions::Check;

const GUARDED_PREFIXES: [&[u8]; 3] = [b"user.", b"trusted.", b"security."];

/// Answers the requests about extended attributes.
pub(crate) struct Xattrs {
    cache: Arc<KernelCache>,
    filesystem: Arc<Filesystem>,
    nodes: Arc<Nodes>,
    notifier: Arc<Notifier>,
}

impl Xattrs {
    pub(crate) fn new(cache: &Arc<KernelCache>) -> Self {
        Self {
            cache: cache.clone(),
            filesystem: cache.filesystem.clone(),
            nodes: cache.nodes.clone(),
            notifier: cache.notifier.clone(),
        }
    }

    pub(crate) async fn get_xattr(&self, node: NodeId, name: Vec<u8>) -> Result<Bytes> {
        let ino = self.nodes.ino(node);
        if name == Stamp::XATTR.as_bytes() {
            let stamp = self.filesystem.names.stamp(ino).await?;
            return Ok(Bytes::copy_from_slice(&stamp.0.to_le_bytes()));
        }
        self.filesystem.xattrs.get(ino, supported(&name)?).await
    }

    /// The names, each ending in a zero. Only an administrator is shown the trusted ones.
    pub(crate) async fn list_xattrs(&self, caller: Caller, node: NodeId) -> Result<Bytes> {
        let mut names = self.filesystem.xattrs.list(self.nodes.ino(node)).await?;
        // An import once stored such attributes.
        names.retain(|name| supported(name).is_ok());
        let is_trusted = |name: &Vec<u8>| name.starts_with(b"trusted.");
        if names.iter().any(is_trusted) && !caller.has_everywhere(CapabilitySet::SYS_ADMIN) {
            names.retain(|name| !is_trusted(name));
        }
        Ok(names.into_iter().flat_map(|name| name.into_iter().chain([0])).collect())
    }

    pub(crate) async fn set_xattr(
        &self,
        check: &Check<'_>,
        node: NodeId,
        name: Vec<u8>,
        value: Vec<u8>,
        mode: XattrMode,
    ) -> Result<()> {
        if let MARK | UNMARK = &name[..] {
            let entry = (self.nodes.ino(node), &value[..]);
            let _holding = self.notifier.holding(node);
            let mount = &self.cache.own_calls.mount;
            return marks::answer(&self.filesystem, mount, check.caller, entry, name == MARK).await;
        }
        let (ino, name) = (self.nodes.ino(node), settable(&name)?);
        self.cache.end_write_call(ino).await;
        match name == CAPABILITIES {
            // They commit even a rewrite.
            true => self.cache.write_back(ino).await?,
            false => self.cache.write_back_unless_emptied(ino).await?,
        }
        let _holding = self.notifier.holding(node);
        let author = self.cache.files.author(ino, check.caller.thread);
        self.filesystem.xattrs.set(check, author, ino, name, &value, mode).await
    }

    pub(crate) async fn remove_xattr(
        &self,
        check: &Check<'_>,
        node: NodeId,
        name: Vec<u8>,
    ) -> Result<()> {
        let (ino, name) = (self.nodes.ino(node), supported(&name)?);
        let thread = check.caller.thread;
        // The kernel asks for this just before an open's truncation, whose commit takes them.
        if name == CAPABILITIES
            && self.cache.files.being_opened(ino, thread).is_some()
            && thread.waiting_call().await.is_some_and(|call| call.opens_file())
        {
            return Ok(());
        }
        if name != CAPABILITIES {
            self.cache.end_write_call(ino).await;
            self.cache.write_back_unless_emptied(ino).await?;
        }
        let _holding = self.notifier.holding(node);
        let author = self.cache.files.author(ino, check.caller.thread);
        self.filesystem.xattrs.remove(check, author, ino, name).await
    }
}

/// Only a name that the kernel guards may be set. For any other it checks no more than the inode's
/// write bits, which a symbolic link always has.
fn settable(name: &[u8]) -> Result<&[u8]> {
    if GUARDED_PREFIXES.contains(&name) {
        return Err(Errno(libc::EINVAL));
    }
    let is_guarded = GUARDED_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
    if is_guarded { Ok(name) } else { Err(Errno(libc::EOPNOTSUPP)) }
}

/// Refuses access control lists. Nothing would enforce one, and `cp` skips its `chmod` if it can
/// set one.
fn supported(name: &[u8]) -> Result<&[u8]> {
    if name.starts_with(b"system.") { Err(Errno(libc::EOPNOTSUPP)) } else { Ok(name) }
}
