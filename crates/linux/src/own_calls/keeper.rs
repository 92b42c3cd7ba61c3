//! A thread that keeps files open, since that is the only way to [drop their pages after an abort](crate::aborted).
//!
//! Its descriptors are in a table of its own, and on a private second mount, so they keep nobody from unmounting.

use std::collections::BTreeMap;
use std::fs;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::{Arc, mpsc};

use rustix::fs::{Mode, OFlags, open};
use tokio::sync::oneshot;

use super::{Call, OwnCalls, node_of, open_by_number, unheard};
use crate::aborted::map_briefly;
use crate::dentry::NodeId;
use crate::device::{Copies, Errand};
use crate::threads::Thread;

/// The way to that thread, which closes its files and ends once this is dropped.
pub struct Keeper(mpsc::Sender<Order>);

enum Order {
    Open(Vec<NodeId>),
    Close(NodeId),
    DropPages(oneshot::Sender<()>),
}

impl Keeper {
    /// It keeps nothing unless the daemon may make a second mount, open files by their numbers, and use fanotify.
    pub fn start(calls: &Arc<OwnCalls>) -> Self {
        let (calls, (sender, orders)) = (calls.clone(), mpsc::channel());
        tokio::spawn(async move {
            let own = calls.clone();
            let work = move |copies: Copies<2>| {
                let root = copies.mount_again(&own.mount);
                drop(copies);
                let root = without_other_descriptors(root?)?;
                as_keeper(&own, || obey(&own, &root, orders));
                Some(())
            };
            drop(calls.errands.start(Errand::ManyCalls, work).await);
        });
        Self(sender)
    }

    /// Has it open `files`, but for those on which that would break a lease.
    pub fn open(&self, files: Vec<NodeId>) {
        let _ = self.0.send(Order::Open(files));
    }

    /// Has it close one.
    pub fn close(&self, file: NodeId) {
        let _ = self.0.send(Order::Close(file));
    }

    /// Has it drop the pages of them all. The receiver ends once it has.
    pub fn drop_pages(&self) -> oneshot::Receiver<()> {
        let (end, ended) = oneshot::channel();
        let _ = self.0.send(Order::DropPages(end));
        ended
    }
}

fn as_keeper(calls: &OwnCalls, work: impl FnOnce()) {
    calls
        .running
        .insert(Thread::current(), Call { is_keeper: true, ..Call::on(NodeId::ROOT, None) });
    work();
    calls.running.remove(&Thread::current());
}

fn obey(calls: &OwnCalls, root: &OwnedFd, orders: mpsc::Receiver<Order>) {
    let mut files = BTreeMap::new();
    for order in orders {
        match order {
            Order::Open(mut nodes) => {
                let Ok(locks) = fs::read_to_string("/proc/locks") else { continue };
                let leased = write_leases(&locks, &calls.mount.device);
                nodes.retain(|node| !leased.contains(&node.0));
                let open_all = || nodes.iter().for_each(|node| drop(open_to_read(root, *node)));
                let opened = unheard::files(root, || as_keeper(calls, open_all));
                let opened = opened.into_iter().flatten();
                files.extend(opened.filter_map(|file| Some((node_of(&file)?, file))));
            }
            Order::Close(node) => drop(files.remove(&node)),
            Order::DropPages(_end) => files.values().for_each(|file| _ = map_briefly(file)),
        }
    }
}

fn open_to_read(root: &OwnedFd, node: NodeId) -> Option<OwnedFd> {
    let inode = open_by_number(root.as_fd(), node)?;
    let path = format!("/proc/thread-self/fd/{}", inode.as_raw_fd());
    open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok()
}

/// The inodes on `device` that have one, by the text of `/proc/locks`.
fn write_leases(locks: &str, device: &str) -> Vec<u64> {
    let inode = |line: &str| {
        let [_, "LEASE" | "DELEG", _, "WRITE", _, file, ..] =
            Vec::from_iter(line.split_whitespace())[..]
        else {
            return None;
        };
        let [major, minor, ino] = Vec::from_iter(file.split(':'))[..] else { return None };
        let [major, minor] = [major, minor].map(|number| u32::from_str_radix(number, 16).ok());
        ino.parse()
            .ok()
            .filter(|_| major.zip(minor).is_some_and(|(a, b)| format!("{a}:{b}") == device))
    };
    locks.lines().filter_map(inode).collect()
}

/// The thread's table began as a copy of the daemon's, and would keep its sockets and pipes open.
fn without_other_descriptors(kept: OwnedFd) -> Option<OwnedFd> {
    let number = kept.as_raw_fd() as u32;
    // SAFETY: only this thread loses the descriptors, and it uses none of them.
    let close = |first: u32, last: u32| unsafe {
        first > last
            || libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) == 0
    };
    (close(3, number.saturating_sub(1)) && close(number + 1, u32::MAX)).then_some(kept)
}
