//! What the front and the keeper say to each other. Each learns of the other's death by it too.

use std::ffi::OsString;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::io::retry_on_intr;
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, socketpair};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::plan::Failure;

/// Room for a path.
const MESSAGE_BYTES_MAX: usize = 8 << 10;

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
    Admitted,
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

/// From the front.
#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    /// Continue the command, in the foreground of its terminal or not.
    Resume { in_foreground: bool },
    /// Say when the keys and signals that have come by now may enter.
    Admit,
}

pub(crate) struct Link(OwnedFd);

impl Link {
    pub(crate) fn pair() -> io::Result<(Self, Self)> {
        let ends =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        Ok((Self(ends.0), Self(ends.1)))
    }

    pub(crate) fn send(&self, message: &impl Serialize) {
        let bytes = postcard::to_stdvec(message).expect("a message can be encoded");
        _ = retry_on_intr(|| rustix::net::send(self, &bytes, SendFlags::NOSIGNAL));
    }

    /// `None` once the other has gone.
    pub(crate) fn receive<T: DeserializeOwned>(&self) -> Option<T> {
        let mut bytes = [0; MESSAGE_BYTES_MAX];
        loop {
            match rustix::net::recv(self, &mut bytes, RecvFlags::empty()) {
                // A peer that exits with a message unread causes one reset, ahead of its last words.
                Err(rustix::io::Errno::INTR | rustix::io::Errno::CONNRESET) => {}
                received => return postcard::from_bytes(&bytes[..received.ok()?.0]).ok(),
            }
        }
    }
}

impl AsFd for Link {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
