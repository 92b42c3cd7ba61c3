//! Keeping the [register of unsaved writes](crate::unsaved), and telling each mount what it must know of it.

use std::collections::BTreeMap;

use tarn_format::{Attributes, DurableBatch, Epoch, Ino, Part, Value, WriterId};

use super::peer::Standing;
use super::peers::Peers;
use crate::message::ToMount;
use crate::unsaved::{Arrears, Notice, Question, Register, Serial, Versions};

#[derive(Default)]
pub(super) struct Registrar {
    register: Register,
    /// The staged writes that their writer's durable batches show to be committed, though it has not said so.
    committed: BTreeMap<(Ino, WriterId), Versions>,
    latest: Serial,
}

impl Registrar {
    pub(super) fn new(term: Epoch) -> Self {
        Self { latest: Serial { term, number: 0 }, ..Self::default() }
    }

    /// `copy_links` lead to the mounts that must know the steward's own arrears, in case it stalls.
    pub(super) fn hear(&mut self, notice: Notice, peers: &mut Peers, copy_links: &[u64]) {
        match notice {
            Notice::Arrears(writer, ino, arrears) => {
                if arrears.needs_asking || self.register.get(writer, ino).needs_asking {
                    return self.expose_file(writer, ino, arrears, peers);
                }
                self.register.take_in(notice);
                if peers.is_host(writer) {
                    (peers.iter_mut())
                        .filter(|peer| copy_links.iter().any(|link| peer.is_on_link(*link)))
                        .for_each(|deputy| deputy.send(&ToMount::Unsaved(notice)));
                }
            }
            Notice::Loss(ino, versions) => self.enter(ino, versions, peers),
            Notice::Entered(..) => {}
            Notice::Save(Question { holder: to, .. })
            | Notice::Answer(Question { asker: to, .. }, _) => {
                peers.get_mut(to).into_iter().for_each(|peer| peer.send(&ToMount::Unsaved(notice)))
            }
        }
    }

    /// Takes what `writer` has `brought` as it joins. What it says of others' arrears counts only while a term `is_beginning`.
    pub(super) fn admit(
        &mut self,
        writer: WriterId,
        brought: Register,
        is_beginning: bool,
        peers: &mut Peers,
    ) {
        for (ino, _) in self.arrears_of(writer) {
            self.expose_file(writer, ino, brought.get(writer, ino), peers);
        }
        brought.entries().for_each(|entry| self.merge(entry, peers));
        for (holder, files) in brought.arrears {
            let is_unheard = peers.get(holder).is_some_and(|peer| peer.link.is_none());
            if holder == writer || is_beginning && is_unheard {
                files.into_iter().for_each(|(ino, it)| self.expose_file(holder, ino, it, peers));
            }
        }
    }

    pub(super) fn welcome(&self, writer: WriterId, peers: &mut Peers) {
        let mut tell = |notice| peers[writer].send(&ToMount::Unsaved(notice));
        for (holder, files) in &self.register.arrears {
            let exposed = files.iter().filter(|(_, arrears)| arrears.needs_asking);
            exposed.for_each(|(ino, arrears)| tell(Notice::Arrears(*holder, *ino, *arrears)));
        }
        self.register.entries().for_each(tell);
    }

    /// Tells every mount of the arrears of a `writer` that is about to lose its tokens.
    pub(super) fn expose(&mut self, writer: WriterId, peers: &mut Peers) {
        for (ino, arrears) in self.arrears_of(writer) {
            self.expose_file(writer, ino, arrears, peers);
        }
    }

    /// Looks for commits of which word may never come. Batches of earlier rounds come before the version that the entry names.
    pub(super) fn note_published(&mut self, published: &[DurableBatch]) {
        for DurableBatch { batch, .. } in published {
            let files = self.register.arrears.get(&batch.id.writer);
            if files.is_none() && self.committed.is_empty() {
                continue;
            }
            for (key, value) in &batch.changes {
                if matches!(key.part(), Some(Part::Attributes))
                    && let Some(Ok(attributes)) = value.as_deref().map(Attributes::decode)
                {
                    let ino = key.ino();
                    let staged = files.and_then(|files| files.get(&ino)?.staged);
                    self.committed.extend(staged.map(|it| ((ino, batch.id.writer), it)));
                    let marks = self
                        .committed
                        .range((ino, WriterId::default())..)
                        .take_while(|(it, _)| it.0 == ino);
                    let earlier = marks.filter(|(_, it)| it.version == attributes.version);
                    for mark in Vec::from_iter(earlier.map(|(mark, _)| *mark)) {
                        self.committed.remove(&mark);
                    }
                }
            }
        }
    }

    /// Strikes off the writers that cannot come back.
    pub(super) fn advance(&mut self, peers: &mut Peers) {
        self.committed
            .retain(|&(ino, writer), it| self.register.get(writer, ino).staged == Some(*it));
        for writer in Vec::from_iter(self.register.arrears.keys().copied()) {
            match peers.get(writer) {
                Some(peer) if peer.standing == Standing::Ended => {
                    self.strike_off(writer, peer.is_sealed() && !peer.is_dead, peers)
                }
                Some(peer) if !peer.has_crashed() => {}
                _ => self.strike_off(writer, false, peers),
            }
        }
    }

    /// Enters a new loss or, with `None`, a new end.
    pub(super) fn enter(&mut self, ino: Ino, versions: Option<Versions>, peers: &mut Peers) {
        self.latest.number += 1;
        self.merge(Notice::Entered(ino, versions, self.latest), peers);
    }

    fn merge(&mut self, entry: Notice, peers: &mut Peers) {
        if let Some(news) = self.register.news_in(entry) {
            self.announce(news, peers);
        }
    }

    /// The programs of a writer that `has_lapsed` live on, and others may act on their word. A crash ends them, as on a disk.
    pub(super) fn strike_off(&mut self, writer: WriterId, has_lapsed: bool, peers: &mut Peers) {
        for (ino, arrears) in self.arrears_of(writer) {
            let staged = match self.committed.get(&(ino, writer)) {
                Some(&staged) if arrears.staged == Some(staged) => {
                    Some(Versions { mask: !0, ..staged })
                }
                _ => arrears.staged,
            };
            if let Some(lacking) = arrears.stored.or(staged).filter(|_| has_lapsed) {
                self.enter(ino, Some(lacking), peers);
            }
            self.expose_file(writer, ino, Arrears::default(), peers);
        }
    }

    /// The mounts that have many pages of `files` which could be dirty, each with how many.
    pub(super) fn mappers_of(&self, files: &[Ino]) -> impl Iterator<Item = (WriterId, u32)> {
        self.register.arrears.iter().filter_map(|(writer, arrears)| {
            let pages = files.iter().filter_map(|ino| arrears.get(ino)?.pages);
            Some((*writer, pages.reduce(u32::saturating_add)?))
        })
    }

    fn arrears_of(&self, writer: WriterId) -> Vec<(Ino, Arrears)> {
        self.register.arrears.get(&writer).cloned().into_iter().flatten().collect()
    }

    fn expose_file(&mut self, writer: WriterId, ino: Ino, arrears: Arrears, peers: &mut Peers) {
        let arrears = Arrears { needs_asking: true, ..arrears };
        if self.register.get(writer, ino) != arrears {
            self.announce(Notice::Arrears(writer, ino, arrears), peers);
        }
    }

    fn announce(&mut self, notice: Notice, peers: &mut Peers) {
        self.register.take_in(notice);
        peers.broadcast(&ToMount::Unsaved(notice));
    }
}
