//! The address that a mount gives the others, which follows its machine to a new one.

use std::net::SocketAddr;

use parking_lot::Mutex;

use crate::address;
use crate::presence::Presence;

pub(crate) struct Advertisement {
    /// What the mount began with, and what an heir begins with too.
    pub(crate) first: (String, Presence),
    /// That address, unless the user has chosen it.
    found: Option<SocketAddr>,
    later: Mutex<Option<(SocketAddr, Presence)>>,
}

impl Advertisement {
    /// Only a mount that listens on every interface `may_move`.
    pub(crate) fn new(address: String, presence: Presence, may_move: bool) -> Self {
        let found = address.parse().ok().filter(|_| may_move);
        Self { first: (address, presence), found, later: Mutex::default() }
    }

    /// The first address, whenever the machine has that.
    pub(crate) fn current(&self, volume: &str) -> String {
        let Some(moved) = self.found.and_then(address::in_place_of) else {
            return self.first.0.clone();
        };
        let mut later = self.later.lock();
        if later.as_ref().is_none_or(|(address, _)| *address != moved) {
            // This fails for as long as the daemon that this one replaces holds the name.
            *later = Presence::announce(volume, &moved.to_string()).ok().map(|it| (moved, it));
        }
        moved.to_string()
    }
}
