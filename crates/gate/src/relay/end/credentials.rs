//! Passing on who has sent each piece of a Unix stream, which its reader can ask with `SO_PASSCRED`.

use std::io::{IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, UnixCredentials, recvmsg};
use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, UCred, sendmsg};
use rustix::process::{Gid, Uid, getpid};

use super::End;
use crate::user::User;

/// What the kernel shows for a message that was sent before anybody had asked for credentials.
const NOBODY: u32 = 65534;

impl End {
    /// What is written here comes from `user`, unless it says otherwise. The socket must have that option, so that no read joins two senders' bytes.
    pub(crate) fn speak_for(&mut self, user: User) {
        self.sender = Some(user);
    }

    /// Who has sent the next byte, if the kernel has noted that.
    pub(super) fn next_sender(&self) -> Option<User> {
        let (mut byte, mut room) = ([0], nix::cmsg_space!(UnixCredentials));
        let (mut buffers, flags) =
            ([IoSliceMut::new(&mut byte)], MsgFlags::MSG_PEEK | MsgFlags::MSG_DONTWAIT);
        let message =
            recvmsg::<()>(self.as_fd().as_raw_fd(), &mut buffers, Some(&mut room), flags).ok()?;
        let ControlMessageOwned::ScmCredentials(it) = message.cmsgs().ok()?.next()? else {
            return None;
        };
        (it.pid() != 0 || it.uid() != NOBODY).then(|| User { uid: it.uid(), gid: it.gid() })
    }

    pub(super) fn send_as(
        &self,
        sender: Option<User>,
        bytes: &[u8],
        flags: SendFlags,
    ) -> Result<usize, Errno> {
        let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmCredentials(1))];
        let mut control = SendAncillaryBuffer::new(&mut room);
        if let Some(User { uid, gid }) = sender {
            let ids = UCred { pid: getpid(), uid: Uid::from_raw(uid), gid: Gid::from_raw(gid) };
            control.push(SendAncillaryMessage::ScmCredentials(ids));
        }
        sendmsg(self, &[IoSlice::new(bytes)], &mut control, flags)
    }
}
