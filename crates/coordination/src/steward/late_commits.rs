//! Which mounts may commit which files late.
//!
//! `mount/late_commits.rs` says what that is for.

use std::collections::{BTreeMap, BTreeSet};

use tarn_format::{Ino, WriterId};

use super::peer::Peer;
use super::peers::Peers;
use crate::message::{Message, ToMount};

/// The files of each mount that has announced any.
#[derive(Default)]
pub(super) struct LateCommits(BTreeMap<WriterId, BTreeSet<Ino>>);

impl LateCommits {
    /// Takes in what `writer` says, and tells the others ahead of their next grant.
    pub(super) fn note(
        &mut self,
        writer: WriterId,
        ino: Ino,
        is_expected: bool,
        peers: &mut Peers,
    ) {
        let files = self.0.entry(writer).or_default();
        if if is_expected { files.insert(ino) } else { files.remove(&ino) } {
            tell_others(writer, ino, is_expected, peers);
        }
    }

    /// A mount that has been welcomed announces its own again, and must be told the rest.
    pub(super) fn welcome(&mut self, newcomer: WriterId, peers: &mut Peers) {
        self.forget(newcomer, peers);
        for (&writer, files) in &self.0 {
            for &ino in files {
                peers[newcomer].send(&ToMount::LateCommit { writer, ino, is_expected: true });
            }
        }
    }

    /// Forgets the mounts that have lost their leases.
    pub(super) fn advance(&mut self, peers: &mut Peers) {
        let over = self.0.keys().filter(|it| peers.get(**it).is_none_or(Peer::holds_nothing));
        Vec::from_iter(over.copied()).into_iter().for_each(|writer| self.forget(writer, peers));
    }

    fn forget(&mut self, writer: WriterId, peers: &mut Peers) {
        for ino in self.0.remove(&writer).unwrap_or_default() {
            tell_others(writer, ino, false, peers);
        }
    }
}

fn tell_others(writer: WriterId, ino: Ino, is_expected: bool, peers: &mut Peers) {
    let news = ToMount::LateCommit { writer, ino, is_expected }.encode();
    let others = peers.iter_mut().filter(|peer| peer.record.writer != writer);
    others.for_each(|peer| peer.defer(news.clone()));
}
