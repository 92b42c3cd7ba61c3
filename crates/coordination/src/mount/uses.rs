//! Telling the steward which inodes this mount's programs use while another writer is absent.
//!
//! An *absent* writer has been suspended, and has yet to store again the changes that it lost. Programs
//! elsewhere see the tree without those changes, and act on what they see. Opening or reading a file
//! changes no key, so the absent writer's premises would not show that (`redo/meanwhile.rs`).
//!
//! A use is reported before the lease under which it was made is given back. So the absent writer has
//! heard of it by the time that it is granted the inode.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tarn_format::{Ino, Key, KeyRange, WriterId};

use super::writer::Writer;
use crate::message::{Roster, Sender, ToSteward, Use};

/// The uses that each absent writer must hear of. Operations that only read add to it side by side.
#[derive(Default)]
pub(super) struct Uses(Mutex<BTreeMap<WriterId, Noted>>);

struct Noted {
    /// The inodes that this mount has made since, of which the absent writer knows nothing.
    unknown: KeyRange,
    all: BTreeSet<(Ino, Use)>,
    unreported: Vec<(Ino, Use)>,
}

impl Uses {
    /// Starts afresh for each writer that has become absent, and forgets those that no longer are.
    pub(super) fn follow(&self, roster: &Roster, own: &Writer) {
        let mut before = self.0.lock();
        let awaited = roster.absent.iter().filter(|it| it.writer != own.id && !it.has_lapsed);
        let fresh =
            || Noted { unknown: own.fresh_keys(), all: BTreeSet::new(), unreported: vec![] };
        let now = awaited.map(|it| (it.writer, before.remove(&it.writer).unwrap_or_else(fresh)));
        *before = now.collect();
    }

    pub(super) fn note(&self, uses: &[(Ino, Use)]) {
        for &(ino, how) in uses {
            for noted in self.0.lock().values_mut() {
                if !noted.unknown.contains(&Key::first_of(ino)) && noted.all.insert((ino, how)) {
                    noted.unreported.push((ino, how));
                }
            }
        }
    }

    pub(super) fn report(&self, sender: &Sender) {
        for (&absent, noted) in self.0.lock().iter_mut() {
            if !noted.unreported.is_empty() {
                sender
                    .send(&ToSteward::Used { absent, uses: std::mem::take(&mut noted.unreported) });
            }
        }
    }

    /// What a new steward must be told again. Reads are left out, since there can be very many, and a
    /// writer that may have missed some takes everything to have been read.
    pub(super) fn writes(&self) -> Vec<(WriterId, Vec<Ino>)> {
        let written = |noted: &Noted| {
            noted.all.iter().filter(|(_, how)| *how == Use::Write).map(|(ino, _)| *ino).collect()
        };
        self.0.lock().iter().map(|(absent, noted)| (*absent, written(noted))).collect()
    }
}
