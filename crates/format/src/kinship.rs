//! What ties a fork to the volumes whose objects it reads. A snapshot is a fork that nobody writes.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Epoch, ForkId, ObjectId, WriterId};

/// The part of a head that only a fork has, or a volume that has been forked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Kinship {
    /// Tells it from its relatives, which all have one volume id. It is zero unless it is a fork or a copy.
    #[n(0)] pub id: ForkId,
    /// Whether it can be used.
    #[n(1)] pub phase: Phase,
    /// Whether whoever deletes its objects must look for pins first. It is never cleared.
    #[n(2)] pub has_pins: bool,
    /// The volumes that it descends from, oldest first. The last is its parent.
    #[n(3)] pub ancestors: Vec<Ancestor>,
    /// The digest of its pin on its parent, once it has been made.
    #[n(4)] pub pin: Option<u64>,
    /// Set once it has its own copies of all that it inherited: its parent's `last_epoch` and `next_writer`. It then
    /// keeps `ancestors` only until its pin has gone.
    #[serde(skip)]
    #[n(5)] pub adopted: Option<(Epoch, WriterId)>,
}

/// A fork's head passes through these in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
pub enum Phase {
    /// It only claims the URL, and says whom the fork is about to pin.
    #[n(0)] Forking,
    /// It is an ordinary volume.
    #[default]
    #[n(1)] Live,
    /// It has been destroyed, and keeps only the objects that are pinned.
    #[n(2)] Retired,
}

/// A volume that holds some of a fork's objects. It is at the same endpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Ancestor {
    /// Where it is.
    #[n(0)] pub url: String,
    /// Its own [`Kinship::id`].
    #[n(1)] pub id: ForkId,
    /// Its epoch when it was forked. Its descendants' epochs are all later.
    #[n(2)] pub last_epoch: Epoch,
    /// Its next writer when it was forked. Its descendants number theirs from there.
    #[n(3)] pub next_writer: WriterId,
}

impl Kinship {
    /// The position of the ancestor that holds `object`, unless it is the volume's own.
    pub fn holder_of(&self, object: ObjectId) -> Option<usize> {
        let holds = |it: &Ancestor| object.is_before_fork((it.last_epoch, it.next_writer));
        self.ancestors.iter().position(holds).filter(|_| self.adopted.is_none())
    }

    /// Where its adopted objects are. An earlier fork at its URL may have adopted the same ones, and whoever destroyed
    /// that may only be paused, so no two forks have the same directory.
    pub fn adopted_directory(&self) -> String {
        format!("adopted/{:016x}", self.id.0)
    }

    /// The object that `key` is a copy of, if it is in any fork's [directory](Self::adopted_directory).
    pub fn parse_adopted(key: &str) -> Option<ObjectId> {
        let (id, name) = key.strip_prefix("adopted/")?.split_once('/')?;
        ObjectId::parse(name)
            .filter(|_| id.len() == 16 && id.bytes().all(|it| it.is_ascii_hexdigit()))
    }

    /// The ancestors that a fork of this volume, which is at `url`, has before that. The adopted objects count as one.
    pub fn ancestors_to_pass_on(&self, url: &str) -> Vec<Ancestor> {
        let Some((last_epoch, next_writer)) = self.adopted else { return self.ancestors.clone() };
        let url = format!("{url}/{}", self.adopted_directory());
        vec![Ancestor { url, id: self.id, last_epoch, next_writer }]
    }
}
