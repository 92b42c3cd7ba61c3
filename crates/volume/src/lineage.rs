//! What two relatives have in common.
//!
//! A fork numbers its epochs and writers on from its parent's, and so do the parent and every other fork. So one inode
//! number, chunk id or run's name can mean different things in two relatives, unless it is from before they parted.

use tarn_format::{Ancestor, ChunkId, Epoch, ForkId, Head, Ino, ObjectId, VolumeId, WriterId};

use crate::VolumeError;

/// A volume's ancestors, oldest first, and then the volume itself.
#[derive(Clone)]
pub(crate) struct Lineage {
    volume: VolumeId,
    members: Vec<Ancestor>,
}

/// The writers whose inodes and chunks are the same in two relatives: those before this one.
#[derive(Clone, Copy)]
pub(crate) struct Common(WriterId);

impl Lineage {
    pub(crate) fn of(url: &str, head: &Head) -> Self {
        let id = head.fork_id();
        let mut members =
            head.kinship.as_ref().map(|it| it.ancestors_to_pass_on(url)).unwrap_or_default();
        // A snapshot that was copied with its volume still names the original.
        if let Some((parent, container)) = members.last_mut().zip(container_of(url, id)) {
            container.clone_into(&mut parent.url);
        }
        let (last_epoch, next_writer) = (Epoch(u64::MAX), Common::EVERYTHING.0);
        members.push(Ancestor { url: url.to_owned(), id, last_epoch, next_writer });
        Self { volume: head.volume, members }
    }

    /// The member that made `object`.
    pub(crate) fn maker_of(&self, object: ObjectId) -> Option<ForkId> {
        let made = |it: &&Ancestor| object.is_before_fork((it.last_epoch, it.next_writer));
        self.members.iter().find(made).map(|it| it.id)
    }

    /// Fails unless they have an ancestor in common, which may be one of them.
    pub(crate) fn common(&self, other: &Self) -> Result<Common, VolumeError> {
        let in_both = |ours: &Ancestor| {
            let theirs = &other.members[other.position_of(ours)?];
            Some(Common(ours.next_writer.min(theirs.next_writer)))
        };
        let nearest = self.members.iter().rev().find_map(in_both);
        nearest.filter(|_| self.volume == other.volume).ok_or(VolumeError::Unrelated)
    }

    /// The volume itself or, if it is a snapshot, the one that it was taken of.
    pub(crate) fn volume(&self) -> &Ancestor {
        self.members.iter().rfind(|it| !is_snapshot(it)).unwrap_or(&self.members[0])
    }

    /// The forks that lead to it from the last ancestor that it has in common with `other`.
    pub(crate) fn apart_from(&self, other: &Self) -> Vec<&Ancestor> {
        let parting = self.members.iter().rposition(|it| other.position_of(it).is_some());
        let later = &self.members[parting.map_or(0, |it| it + 1)..];
        later.iter().filter(|it| !is_snapshot(it)).collect()
    }

    /// The epoch in which `ancestor` was forked on the way to it, if that is one.
    pub(crate) fn parting_from(&self, ancestor: &Ancestor) -> Option<Epoch> {
        Some(self.members[self.position_of(ancestor)?].last_epoch)
    }

    /// A copy of a prefix has its original's id, and has gone its own way since.
    fn position_of(&self, member: &Ancestor) -> Option<usize> {
        self.members.iter().position(|it| (it.id, &it.url) == (member.id, &member.url))
    }
}

fn is_snapshot(member: &Ancestor) -> bool {
    container_of(&member.url, member.id).is_some()
}

/// The URL of the volume of which `url` is a snapshot, if it is one.
pub fn container_of(url: &str, id: ForkId) -> Option<&str> {
    url.strip_suffix(&format!("/snapshot/{:016x}", id.0))
}

impl Common {
    /// What two states of one volume have in common.
    pub(crate) const EVERYTHING: Self = Self(WriterId(u32::MAX));

    pub(crate) fn has_inode(self, ino: Ino) -> bool {
        ino.is_older_than(self.0)
    }

    pub(crate) fn has_chunk(self, chunk: ChunkId) -> bool {
        chunk.writer < self.0
    }
}
