//! Which mounts hold which files that have no name.
//!
//! `mount/nameless.rs` says what that is for.

use std::collections::BTreeMap;

use tarn_format::{Ino, WriterId};

use super::peer::{Peer, Standing};
use super::peers::Peers;
use crate::message::{HELD_PER_MESSAGE, Message, ToMount};

/// For each mount that holds any, their bytes.
#[derive(Default)]
pub(super) struct Holders(BTreeMap<WriterId, BTreeMap<Ino, u64>>);

impl Holders {
    /// Takes in what `writer` says that it holds, and tells the others.
    pub(super) fn note(&mut self, writer: WriterId, files: Vec<(Ino, u64)>, peers: &mut Peers) {
        let held = self.0.entry(writer).or_default();
        for &(ino, bytes) in &files {
            match bytes {
                0 => held.remove(&ino),
                _ => held.insert(ino, bytes),
            };
        }
        if held.is_empty() {
            self.0.remove(&writer);
        }
        self.tell_others(writer, files.into_iter().map(|(ino, _)| ino).collect(), peers);
    }

    /// A mount that has been welcomed says again what it holds, and must be told the rest.
    pub(super) fn welcome(&mut self, writer: WriterId, peers: &mut Peers) {
        self.forget(writer, peers);
        let mut all = Vec::from_iter(self.0.values().flat_map(BTreeMap::keys).copied());
        all.sort_unstable();
        all.dedup();
        self.news_for(writer, &all).for_each(|news| peers[writer].send(&news));
    }

    /// Forgets the mounts that cannot come back.
    pub(super) fn advance(&mut self, peers: &mut Peers) {
        let is_over = |peer: &Peer| peer.standing == Standing::Ended || peer.has_crashed();
        let over = self.0.keys().filter(|writer| peers.get(**writer).is_none_or(is_over));
        Vec::from_iter(over.copied()).into_iter().for_each(|writer| self.forget(writer, peers));
    }

    fn forget(&mut self, writer: WriterId, peers: &mut Peers) {
        if let Some(held) = self.0.remove(&writer) {
            self.tell_others(writer, held.into_keys().collect(), peers);
        }
    }

    fn tell_others(&self, writer: WriterId, files: Vec<Ino>, peers: &mut Peers) {
        for peer in peers.iter_mut().filter(|peer| peer.record.writer != writer) {
            self.news_for(peer.record.writer, &files).for_each(|news| peer.defer(news.encode()));
        }
    }

    /// What the mounts other than `receiver` hold of `files`.
    fn news_for(&self, receiver: WriterId, files: &[Ino]) -> impl Iterator<Item = ToMount> {
        let most = move |ino: &Ino| {
            let others = self.0.iter().filter(|(writer, _)| **writer != receiver);
            (*ino, others.filter_map(|(_, held)| held.get(ino)).copied().max().unwrap_or(0))
        };
        let pages = files.chunks(HELD_PER_MESSAGE);
        pages.map(move |page| ToMount::HeldElsewhere(page.iter().map(most).collect()))
    }
}
