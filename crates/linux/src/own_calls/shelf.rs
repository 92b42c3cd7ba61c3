//! Where the descriptors of [guards](super::Guard) are kept, so that their locks outlast a daemon that is killed.
//!
//! They are in a socket, which is part of the [bequest](crate::bequest). Each message has some, with the ids of their nodes.

use std::collections::HashSet;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};

use parking_lot::Mutex;
use rustix::io::{Errno, Result, ioctl_fionread};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recv, recvmsg, sendmsg, socketpair,
};
use zerocopy::IntoBytes;

use crate::bequest::Bequest;
use crate::dentry::NodeId;

/// The most descriptors that the kernel takes in one message.
const ROW_MAX: usize = 253;
const END_NAMES: [&str; 2] = ["guards' sender", "guards' receiver"];

/// The contents of one message.
type Row = Vec<(NodeId, OwnedFd)>;

/// It is never dropped, since the close of a directory can wait for a reply from this very process.
pub struct Shelf {
    sender: OwnedFd,
    receiver: OwnedFd,
    turn: Mutex<()>,
    unwanted: Mutex<HashSet<NodeId>>,
    /// The nodes that a predecessor has left here.
    pub(super) inherited: Mutex<Vec<NodeId>>,
}

impl Shelf {
    /// An empty one.
    pub fn new() -> io::Result<&'static Self> {
        let (kind, flags) = (SocketType::SEQPACKET, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK);
        let (sender, receiver) = socketpair(AddressFamily::UNIX, kind, flags, None)?;
        Ok(Self::of(sender, receiver))
    }

    /// The one in `bequest`. If that has none, this one is empty.
    pub fn inherit(mut bequest: Bequest) -> io::Result<&'static Self> {
        let [Ok(sender), Ok(receiver)] = END_NAMES.map(|name| bequest.take(name)) else {
            return Self::new();
        };
        let shelf = Self::of(sender, receiver);
        shelf.revise(|row| shelf.inherited.lock().extend(row.iter().map(|(node, _)| *node)))?;
        Ok(shelf)
    }

    /// Adds it to `bequest`.
    pub fn bequeath(&self, bequest: &mut Bequest) -> io::Result<()> {
        let mut ends = END_NAMES.into_iter().zip([&self.sender, &self.receiver]);
        ends.try_for_each(|(name, end)| bequest.add(name, end))
    }

    pub(super) fn put(&self, node: NodeId, directory: OwnedFd) -> Result<()> {
        let _turn = self.turn.lock();
        // A socket has room for few messages, so the new one takes in the first if it can.
        let first = match self.peek() {
            Err(Errno::AGAIN) => None,
            row => Some(row?),
        };
        let Some(mut row) = first else { return self.send(&vec![(node, directory)]) };
        row.push((node, directory));
        let rest = row.split_off(row.len().min(ROW_MAX));
        self.replace_first(&row)?;
        self.send(&rest)
    }

    /// Has the next [`Self::clear_out`] close the descriptor of `node`.
    pub(super) fn give_up(&self, node: NodeId) {
        self.unwanted.lock().insert(node);
    }

    /// Closes what has been given up, which can wait for the mount's replies.
    pub(super) fn clear_out(&self) -> Result<()> {
        let _turn = self.turn.lock();
        let unwanted = std::mem::take(&mut *self.unwanted.lock());
        if unwanted.is_empty() {
            return Ok(());
        }
        let outcome = self.revise(|row| row.retain(|(node, _)| !unwanted.contains(node)));
        outcome.inspect_err(|_| self.unwanted.lock().extend(unwanted))
    }

    fn of(sender: OwnedFd, receiver: OwnedFd) -> &'static Self {
        let (turn, unwanted, inherited) = Default::default();
        Box::leak(Box::new(Self { sender, receiver, turn, unwanted, inherited }))
    }

    /// Applies `change` to each row.
    fn revise(&self, mut change: impl FnMut(&mut Row)) -> Result<()> {
        let mut left = ioctl_fionread(&self.receiver)? as usize / size_of::<u64>();
        while left > 0 {
            let mut row = self.peek()?;
            left = left.saturating_sub(row.len());
            change(&mut row);
            self.replace_first(&row)?;
        }
        Ok(())
    }

    /// In this order, a kill can only leave a descriptor here twice.
    fn replace_first(&self, row: &Row) -> Result<()> {
        self.send(row)?;
        recv(&self.receiver, &mut [0], RecvFlags::empty()).map(drop)
    }

    fn peek(&self) -> Result<Row> {
        let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(ROW_MAX))];
        let (mut rights, mut nodes) = (RecvAncillaryBuffer::new(&mut room), [0_u64; ROW_MAX]);
        let (text, flags) = (nodes.as_mut_bytes(), RecvFlags::PEEK | RecvFlags::CMSG_CLOEXEC);
        let bytes =
            recvmsg(&self.receiver, &mut [IoSliceMut::new(text)], &mut rights, flags)?.bytes;
        let Some(RecvAncillaryMessage::ScmRights(descriptors)) = rights.drain().next() else {
            return Err(Errno::MFILE);
        };
        let row = Row::from_iter(nodes.into_iter().map(NodeId).zip(descriptors));
        if row.len() * size_of::<u64>() == bytes { Ok(row) } else { Err(Errno::MFILE) }
    }

    fn send(&self, row: &Row) -> Result<()> {
        if row.is_empty() {
            return Ok(());
        }
        let (nodes, descriptors): (Vec<_>, Vec<_>) =
            row.iter().map(|(node, directory)| (node.0, directory.as_fd())).unzip();
        let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(ROW_MAX))];
        let mut rights = SendAncillaryBuffer::new(&mut room);
        assert!(rights.push(SendAncillaryMessage::ScmRights(&descriptors)), "a row fits");
        let text = [IoSlice::new(nodes.as_bytes())];
        sendmsg(&self.sender, &text, &mut rights, SendFlags::empty()).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;

    #[test]
    fn an_heir_finds_all_that_has_not_been_given_up() {
        let (shelf, mut bequest) = (Shelf::new().unwrap(), Bequest::default());
        for node in (0..600).map(NodeId) {
            shelf.put(node, File::open("/").unwrap().into()).unwrap();
        }
        (0..600).step_by(2).for_each(|node| shelf.give_up(NodeId(node)));
        shelf.clear_out().unwrap();
        shelf.bequeath(&mut bequest).unwrap();
        let mut found = Shelf::inherit(bequest).unwrap().inherited.lock().clone();
        found.sort();
        assert_eq!(found, Vec::from_iter((1..600).step_by(2).map(NodeId)));
    }
}
