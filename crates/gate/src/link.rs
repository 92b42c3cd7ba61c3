//! What the front and the keeper say to each other. Each learns of the other's death by it too.

use std::ffi::OsString;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::io::retry_on_intr;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::plan::Failure;

/// Room for a path.
const MESSAGE_BYTES_MAX: usize = 8 << 10;
const DESCRIPTORS_MAX: usize = 4;

/// From the keeper.
#[derive(Serialize, Deserialize)]
pub(crate) enum Report {
    Started {
        command: i32,
    },
    Refused {
        socket: OsString,
    },
    Stopped {
        signal: i32,
    },
    /// This has not passed the gate, so the front keeps it to itself.
    Ended,
    /// A barrier has just passed, and the status waits only for peers that are reading.
    Delivering,
    /// If `is_last`, no member is left, and the keeper is about to exit.
    Finished {
        outcome: Result<i32, Failure>,
        is_last: bool,
    },
}

/// From the front: continue the command, in the foreground of its terminal or not.
#[derive(Serialize, Deserialize)]
pub(crate) struct Resume {
    pub(crate) in_foreground: bool,
}

pub(crate) struct Link(OwnedFd);

impl Link {
    pub(crate) fn pair() -> io::Result<(Self, Self)> {
        let ends =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        Ok((Self(ends.0), Self(ends.1)))
    }

    pub(crate) fn send(&self, message: &impl Serialize) {
        self.send_with_descriptors(message, &[]);
    }

    pub(crate) fn send_with_descriptors(
        &self,
        message: &impl Serialize,
        descriptors: &[BorrowedFd<'_>],
    ) {
        let bytes = postcard::to_stdvec(message).expect("a message can be encoded");
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(descriptors));
        _ = retry_on_intr(|| {
            sendmsg(self, &[IoSlice::new(&bytes)], &mut control, SendFlags::NOSIGNAL)
        });
    }

    /// `None` once the other has gone.
    pub(crate) fn receive<T: DeserializeOwned>(&self) -> Option<T> {
        self.receive_with_descriptors().map(|(message, [])| message)
    }

    pub(crate) fn receive_with_descriptors<T: DeserializeOwned, const N: usize>(
        &self,
    ) -> Option<(T, [OwnedFd; N])> {
        let (message, descriptors) = self.receive_with_any()?;
        Some((message, descriptors.try_into().ok()?))
    }

    /// The same for a message that can come with any number of descriptors.
    pub(crate) fn receive_with_any<T: DeserializeOwned>(&self) -> Option<(T, Vec<OwnedFd>)> {
        let mut bytes = [0; MESSAGE_BYTES_MAX];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let length = loop {
            match recvmsg(
                self,
                &mut [IoSliceMut::new(&mut bytes)],
                &mut control,
                RecvFlags::CMSG_CLOEXEC,
            ) {
                // A peer that exits with a message unread causes one reset, ahead of its last words.
                Err(rustix::io::Errno::INTR | rustix::io::Errno::CONNRESET) => {}
                received => break received.ok()?.bytes,
            }
        };
        let descriptors = match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.collect(),
            _ => Vec::new(),
        };
        postcard::from_bytes(&bytes[..length]).ok().map(|message| (message, descriptors))
    }
}

impl From<OwnedFd> for Link {
    fn from(socket: OwnedFd) -> Self {
        Self(socket)
    }
}

impl AsFd for Link {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
