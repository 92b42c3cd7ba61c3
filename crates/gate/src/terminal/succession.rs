//! Of the runs that have one keyboard at once, the last to give it back restores the caller's modes.
//!
//! One run has that duty, and listens on an abstract socket, in whose queue the others wait.
//! When it leaves, it sends the modes and the listener to the first that is still there.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::AsFd;

use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use rustix::termios::{
    ControlModes, InputModes, LocalModes, OutputModes, SpecialCodeIndex, Termios,
};
use socket2::{Domain, SockAddr, Socket, Type};

use crate::relay::is_deserted;

/// The codes that raw modes change. They are sent after the four sets of flags.
const CODES: [SpecialCodeIndex; 3] =
    [SpecialCodeIndex::VMIN, SpecialCodeIndex::VTIME, super::RAW_MARK.0];
type Message = [[u8; 4]; 4 + CODES.len()];

pub(super) enum Place {
    /// Has the duty, and the listener.
    First(Socket),
    Waiting(Socket),
}

impl Place {
    /// Joins the runs of this process group on the terminal `device`. Only one that `knows_modes` can be the first.
    pub(super) fn take(device: u32, knows_modes: bool) -> io::Result<Place> {
        let name = SockAddr::unix(format!("\0tarn-keyboard-{device}-{}", nix::unistd::getpgrp()))?;
        let socket = Socket::new(Domain::UNIX, Type::SEQPACKET.nonblocking(), None)?;
        if knows_modes && socket.bind(&name).is_ok() {
            socket.listen(i32::MAX)?;
            return Ok(Place::First(socket));
        }
        socket.connect(&name)?;
        is_own_user(&socket)
            .then_some(Place::Waiting(socket))
            .ok_or(io::ErrorKind::PermissionDenied.into())
    }

    /// Calls `restore` if no other run is left to. `modes` are those that this run found.
    pub(super) fn leave(self, mut modes: Termios, restore: impl FnOnce(&Termios)) {
        let (listener, is_alone) = match self {
            Place::First(listener) => (Some(listener), false),
            Place::Waiting(socket) => (inherit(&socket, &mut modes), is_deserted(&socket)),
        };
        if listener.as_ref().map_or(is_alone, |listener| !hand_on(listener, &modes)) {
            restore(&modes);
        }
    }
}

/// Stops waiting. If the duty has come, returns the listener, and `modes` are then the caller's.
fn inherit(socket: &Socket, modes: &mut Termios) -> Option<Socket> {
    // After this, the duty has either come or cannot be sent.
    _ = socket.shutdown(Shutdown::Read);
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut message, mut control) = (Message::default(), RecvAncillaryBuffer::new(&mut space));
    let parts = &mut [IoSliceMut::new(message.as_flattened_mut())];
    recvmsg(socket, parts, &mut control, RecvFlags::CMSG_CLOEXEC).ok()?;
    let RecvAncillaryMessage::ScmRights(mut sent) = control.drain().next()? else { return None };
    let [input, output, control_modes, local, codes @ ..] = message.map(u32::from_ne_bytes);
    modes.input_modes = InputModes::from_bits_retain(input);
    modes.output_modes = OutputModes::from_bits_retain(output);
    modes.control_modes = ControlModes::from_bits_retain(control_modes);
    modes.local_modes = LocalModes::from_bits_retain(local);
    for (index, code) in CODES.into_iter().zip(codes) {
        modes.special_codes[index] = code as u8;
    }
    sent.next().map(Socket::from)
}

/// Gives the duty to a run that waits, and says whether there was one.
fn hand_on(listener: &Socket, modes: &Termios) -> bool {
    let [min, time, mark] = CODES.map(|index| modes.special_codes[index].into());
    let message: Message = [
        modes.input_modes.bits(),
        modes.output_modes.bits(),
        modes.control_modes.bits(),
        modes.local_modes.bits(),
        min,
        time,
        mark,
    ]
    .map(u32::to_ne_bytes);
    let (parts, rights) = ([IoSlice::new(message.as_flattened())], [listener.as_fd()]);
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&rights));
    std::iter::from_fn(|| listener.accept().ok()).any(|(next, _)| {
        is_own_user(&next) && sendmsg(&next, &parts, &mut control, SendFlags::NOSIGNAL).is_ok()
    })
}

fn is_own_user(socket: &Socket) -> bool {
    getsockopt(socket, PeerCredentials)
        .is_ok_and(|peer| peer.uid() == rustix::process::geteuid().as_raw())
}
