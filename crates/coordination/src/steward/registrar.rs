//! Keeping the [register of unsaved writes](crate::unsaved), and telling each mount what it must know of it.

use std::collections::BTreeMap;

use tarn_format::{Attributes, DurableBatch, Ino, Part, Value, WriterId};

use super::peer::Standing;
use super::peers::Peers;
use crate::message::ToMount;
use crate::unsaved::{Arrears, Notice, Question, Register, Versions};

/// Why a writer cannot come back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    /// It has left or crashed. That ends its programs, and leaves their files as on a disk.
    Ended,
    /// Its programs live on, and others may act on their word.
    Lapsed,
    /// It may have done either.
    Silent,
}

#[derive(Default)]
pub(super) struct Registrar {
    register: Register,
    /// The staged writes that their writer's durable batches show to be committed, though it has not said so.
    committed: BTreeMap<(WriterId, Ino), Versions>,
}

impl Registrar {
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
            Notice::Loss(ino, Some(versions)) => self.enter_loss(ino, versions, peers),
            Notice::Loss(_, None) => self.announce(notice, peers),
            Notice::Save(Question { holder: to, .. })
            | Notice::Answer(Question { asker: to, .. }, _) => {
                peers.get_mut(to).into_iter().for_each(|peer| peer.send(&ToMount::Unsaved(notice)))
            }
        }
    }

    /// Takes what `writer` has `brought` as it joins. What it says of others counts only while a term `is_beginning`.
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
        for (holder, files) in brought.arrears {
            let is_unheard = peers.get(holder).is_some_and(|peer| peer.link.is_none());
            if holder == writer || is_beginning && is_unheard {
                files.into_iter().for_each(|(ino, it)| self.expose_file(holder, ino, it, peers));
            }
        }
        for (ino, versions) in brought.losses.into_iter().filter(|_| is_beginning) {
            let versions = versions.on_top_of(self.register.losses.get(&ino));
            self.register.take_in(Notice::Loss(ino, Some(versions)));
        }
    }

    pub(super) fn welcome(&self, writer: WriterId, peers: &mut Peers) {
        let mut tell = |notice| peers[writer].send(&ToMount::Unsaved(notice));
        for (holder, files) in &self.register.arrears {
            let exposed = files.iter().filter(|(_, arrears)| arrears.needs_asking);
            exposed.for_each(|(ino, arrears)| tell(Notice::Arrears(*holder, *ino, *arrears)));
        }
        self.register
            .losses
            .iter()
            .for_each(|(ino, versions)| tell(Notice::Loss(*ino, Some(*versions))));
    }

    /// Tells every mount of the arrears of a `writer` that is about to lose its tokens.
    pub(super) fn expose(&mut self, writer: WriterId, peers: &mut Peers) {
        for (ino, arrears) in self.arrears_of(writer) {
            self.expose_file(writer, ino, arrears, peers);
        }
    }

    /// Looks for commits of which word may never come. Batches of earlier rounds end with the version that the entry names.
    pub(super) fn note_published(&mut self, published: &[DurableBatch]) {
        for DurableBatch { batch, .. } in published {
            let Some(files) = self.register.arrears.get(&batch.id.writer) else { continue };
            for (key, value) in &batch.changes {
                if matches!(key.part(), Some(Part::Attributes))
                    && let Some(staged) = files.get(&key.ino()).and_then(|it| it.staged)
                    && let Some(Ok(attributes)) = value.as_deref().map(Attributes::decode)
                {
                    match attributes.version == staged.version {
                        true => self.committed.remove(&(batch.id.writer, key.ino())),
                        false => self.committed.insert((batch.id.writer, key.ino()), staged),
                    };
                }
            }
        }
    }

    /// Strikes off the writers that cannot come back.
    pub(super) fn advance(&mut self, peers: &mut Peers) {
        self.committed
            .retain(|&(writer, ino), it| self.register.get(writer, ino).staged == Some(*it));
        for writer in Vec::from_iter(self.register.arrears.keys().copied()) {
            match peers.get(writer) {
                Some(peer) if peer.standing == Standing::Ended => {
                    let is_silent = peer.is_sealed() && !peer.is_dead;
                    self.strike_off(
                        writer,
                        if is_silent { Fate::Silent } else { Fate::Ended },
                        peers,
                    )
                }
                Some(peer) if !peer.has_crashed() => {}
                _ => self.strike_off(writer, Fate::Ended, peers),
            }
        }
    }

    pub(super) fn enter_loss(&mut self, ino: Ino, versions: Versions, peers: &mut Peers) {
        let versions = versions.on_top_of(self.register.losses.get(&ino));
        self.announce(Notice::Loss(ino, Some(versions)), peers);
    }

    pub(super) fn strike_off(&mut self, writer: WriterId, fate: Fate, peers: &mut Peers) {
        for (ino, arrears) in self.arrears_of(writer) {
            let staged = match self.committed.get(&(writer, ino)) {
                Some(&staged) if arrears.staged == Some(staged) => {
                    Some(Versions { mask: !0, ..staged })
                }
                _ => arrears.staged,
            };
            if let Some(lacking) = arrears.stored.or(staged).filter(|_| fate != Fate::Ended) {
                self.enter_loss(
                    ino,
                    Versions { is_presumed: fate == Fate::Silent, ..lacking },
                    peers,
                );
            }
            self.expose_file(writer, ino, Arrears::default(), peers);
        }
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
