//! Holds the closing of members' Unix sockets that have a path, which outsiders would see as `ECONNREFUSED`.
//!
//! A path can have no twin, so the keeper keeps the socket itself open. The kernel reports only a socket's
//! last close, so the keeper has to look whether a member still has it.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;
use socket2::Socket;
use tokio::sync::Notify;

use super::sides::Sides;
use crate::members;

const LOOK_EVERY: Duration = Duration::from_millis(50);

pub(super) struct KeptSockets {
    sides: Arc<Sides>,
    by_inode: Mutex<HashMap<u64, Kept>>,
    added: Notify,
}

struct Kept {
    _socket: Socket,
    /// The link in /proc at which a member last had it.
    seen_at: PathBuf,
}

impl KeptSockets {
    pub(super) fn new(sides: Arc<Sides>) -> KeptSockets {
        KeptSockets { sides, by_inode: Mutex::default(), added: Notify::new() }
    }

    pub(super) fn keep(&self, socket: Socket, seen_at: PathBuf) -> io::Result<()> {
        let inode = rustix::fs::fstat(&socket)?.st_ino;
        self.by_inode.lock().insert(inode, Kept { _socket: socket, seen_at });
        self.added.notify_one();
        Ok(())
    }

    /// Prunes until the gate is shut. It sleeps while no socket is kept.
    pub(super) async fn watch(self: Arc<Self>) -> io::Result<()> {
        loop {
            self.added.notified().await;
            while !self.by_inode.lock().is_empty() {
                tokio::time::sleep(LOOK_EVERY).await;
                self.prune(None).await?;
            }
        }
    }

    /// Closes some sockets, or every one, after the gate, unless a member has it.
    pub(super) async fn prune(&self, only: Option<&[u64]>) -> io::Result<()> {
        let orphans = self.orphans(|inode| only.is_none_or(|only| only.contains(&inode))).await?;
        if !orphans.is_empty() {
            self.sides.pass().await?;
            // One search can miss a server that is forking into the background.
            let orphans = self.orphans(|inode| orphans.contains(&inode)).await?;
            self.by_inode.lock().retain(|inode, _| !orphans.contains(inode));
        }
        Ok(())
    }

    /// The chosen sockets that no member has.
    async fn orphans(&self, is_chosen: impl Fn(u64) -> bool) -> io::Result<HashSet<u64>> {
        let gone = |(&inode, kept): (&u64, &Kept)| {
            (is_chosen(inode) && socket_at(&kept.seen_at) != Some(inode)).then_some(inode)
        };
        let mut orphans: HashSet<_> = self.by_inode.lock().iter().filter_map(gone).collect();
        if !orphans.is_empty() {
            let keepers = self.sides.keepers.all();
            for (inode, link) in tokio::task::spawn_blocking(|| members_sockets(keepers)).await? {
                if orphans.remove(&inode) {
                    self.by_inode.lock().entry(inode).and_modify(|kept| kept.seen_at = link);
                }
            }
        }
        Ok(orphans)
    }
}

fn members_sockets(keepers: Vec<i32>) -> Vec<(u64, PathBuf)> {
    let members = members::below(keepers).into_iter();
    let tables = members.flat_map(|member| fs::read_dir(format!("/proc/{member}/fd")));
    let links = tables.flatten().flatten().map(|entry| entry.path());
    links.filter_map(|link| Some((socket_at(&link)?, link))).collect()
}

/// The inode of a descriptor's socket. `stat` would wait for the filesystem of any other file.
fn socket_at(link: &Path) -> Option<u64> {
    let target = fs::read_link(link).ok()?;
    target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
}
