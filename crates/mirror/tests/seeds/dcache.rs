//! The names of directories that Linux has cached in the root.

use std::collections::BTreeMap;
use std::time::Duration;

use tarn_format::Ino;
use tarn_linux::dentry::NodeId;

#[derive(Default)]
pub(crate) struct Dcache {
    pub(crate) names: BTreeMap<u8, Cached>,
    made: u64,
    /// The name that a call on this mount is moving, and where that has led.
    pub(crate) leaving: Option<(u8, Option<Ino>)>,
}

/// A dentry, which keeps its identity and the rest of its life when it is renamed.
#[derive(Clone, Copy)]
pub(crate) struct Cached {
    pub(crate) id: u64,
    pub(crate) node: NodeId,
    pub(crate) ino: Ino,
    /// The last tick at which it may be used without a LOOKUP.
    pub(crate) valid_until: Option<Duration>,
}

impl Dcache {
    /// A directory's node has only one dentry, so any that it has moves here.
    pub(crate) fn splice(&mut self, name: u8, node: NodeId, ino: Ino) -> Cached {
        self.made += 1;
        let known = self.names.extract_if(.., |_, it| it.node == node).next();
        let cached =
            known.map_or(Cached { id: self.made, node, ino, valid_until: None }, |it| it.1);
        self.names.insert(name, cached);
        cached
    }

    pub(crate) fn renew(&mut self, id: u64, valid_until: Option<Duration>) {
        self.names
            .values_mut()
            .filter(|it| it.id == id)
            .for_each(|it| it.valid_until = valid_until);
    }

    pub(crate) fn unhash(&mut self, id: u64) {
        self.names.retain(|_, it| it.id != id);
    }
}
