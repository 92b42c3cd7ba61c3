//! The truth: one file and a few directories, with all that they have been.

use tarn_format::{Attributes, Ino, Kind, Time};
use tarn_fs::{Stat, Tenure};

pub(crate) const FILE: Ino = Ino(2);
/// The directories move among this many names.
pub(crate) const NAMES: usize = 3;

/// It leaves room for stamps between the true change times.
const CHANGE_INTERVAL: Time = 1000;

pub(crate) struct Volume {
    /// The file's attributes after each change.
    pub(crate) history: Vec<Attributes>,
    /// What each name has led to, after each rename.
    pub(crate) names: Vec<[Option<Ino>; NAMES]>,
    pub(crate) tenure: Tenure,
}

impl Volume {
    pub(crate) fn new(size: u64) -> Self {
        let names = vec![[Some(Ino(3)), Some(Ino(4)), None]];
        Self {
            names,
            tenure: Tenure::default(),
            history: vec![Attributes { size, ..blank(Kind::File) }],
        }
    }

    /// The place of the present attributes in the history.
    pub(crate) fn revision(&self) -> usize {
        self.history.len() - 1
    }

    pub(crate) fn stat(&self, ino: Ino) -> Stat {
        let file = self.history.last().filter(|_| ino == FILE);
        Stat { ino, attributes: file.cloned().unwrap_or(blank(Kind::Directory)) }
    }

    pub(crate) fn resolve(&self, name: u8) -> Option<Ino> {
        self.names.last()?[name as usize]
    }

    pub(crate) fn rename(&mut self, from: u8, to: u8) {
        let mut names = self.names[self.names.len() - 1];
        names[to as usize] = names[from as usize].take().or(names[to as usize]);
        self.names.push(names);
        self.tenure = Tenure::default();
    }

    pub(crate) fn change(&mut self, change: impl FnOnce(&mut Attributes)) -> usize {
        let mut attributes = self.stat(FILE).attributes;
        attributes.changed += CHANGE_INTERVAL;
        change(&mut attributes);
        self.history.push(attributes);
        self.revision()
    }
}

pub(crate) fn revision_of(attributes: &Attributes) -> usize {
    (attributes.changed / CHANGE_INTERVAL) as usize
}

fn blank(kind: Kind) -> Attributes {
    let (uid, gid, size, allocated, accessed, modified, device, parent, version) =
        Default::default();
    let (mode, links, changed) = (0, 1, 1);
    Attributes {
        kind,
        mode,
        uid,
        gid,
        links,
        size,
        allocated,
        accessed,
        modified,
        changed,
        device,
        parent,
        version,
    }
}
