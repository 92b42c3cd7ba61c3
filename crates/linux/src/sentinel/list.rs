//! The files that are being read, in memory that outlasts the daemon.
//!
//! Each handle has a slot with its file's node id, and a free slot has zero. So the daemon never waits
//! for the sentinel, nor wakes it. A slot changes only before its handle can be used, or afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::FileExt;

use rustix::fs::{MemfdFlags, memfd_create};

use crate::dentry::NodeId;

const SLOT_BYTES: usize = size_of::<u64>();

pub(super) struct List {
    memory: File,
    taken: BTreeMap<u64, usize>,
    free: Vec<usize>,
}

impl List {
    pub(super) fn new() -> io::Result<Self> {
        let memory = memfd_create("files being read", MemfdFlags::CLOEXEC)?.into();
        Ok(Self { memory, taken: BTreeMap::new(), free: Vec::new() })
    }

    pub(super) fn add(&mut self, handle: u64, node: NodeId) {
        let slot = self.free.pop().unwrap_or(self.taken.len());
        self.taken.insert(handle, slot);
        self.write(slot, node.0);
    }

    pub(super) fn remove(&mut self, handle: u64) {
        if let Some(slot) = self.taken.remove(&handle) {
            self.write(slot, 0);
            self.free.push(slot);
        }
    }

    fn write(&self, slot: usize, id: u64) {
        // A limit on the size of files can prevent it, which is no reason to fail an open.
        let _ = self.memory.write_all_at(&id.to_ne_bytes(), (slot * SLOT_BYTES) as u64);
    }
}

impl AsRawFd for List {
    fn as_raw_fd(&self) -> RawFd {
        self.memory.as_raw_fd()
    }
}

/// The nodes in the `memory` of a list.
pub(super) fn read(memory: &File) -> io::Result<BTreeSet<NodeId>> {
    let mut slots = vec![0; memory.metadata()?.len() as usize];
    memory.read_exact_at(&mut slots, 0)?;
    let ids = slots.as_chunks::<SLOT_BYTES>().0.iter().copied().map(u64::from_ne_bytes);
    Ok(ids.filter(|id| *id != 0).map(NodeId).collect())
}
