//! Failing a dead daemon's requests, for a sentinel that may not abort the connection.
//!
//! Those requests hold pages, for which a sweep waits, and the sweep keeps the connection open.

use std::time::Duration;
use std::{io, thread};

use fuse_abi::linux::{fuse_in_header, fuse_out_header};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use zerocopy::{FromBytes, IntoBytes};

use super::sweep::Sweep;
use crate::notifier::message_to_resend;
use crate::request::REQUEST_BYTES_MAX;

const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// Returns once `sweep` is over, or the connection has ended.
pub(super) fn refuse_requests_during(sweep: &Sweep) {
    let _ = thread::Builder::new().spawn(refuse_all);
    // It is repeated, since a thread of the daemon's may read one more request as it dies.
    while rustix::io::write(io::stdin(), &message_to_resend()).is_ok() {
        thread::sleep(LOOK_INTERVAL);
        if sweep.is_over() {
            return;
        }
    }
}

fn refuse_all() {
    let (device, mut request) = (io::stdin(), vec![0; REQUEST_BYTES_MAX]);
    loop {
        match rustix::io::read(&device, &mut request[..]) {
            Ok(_) => {
                let (asked, _) = fuse_in_header::read_from_prefix(&request).expect("it is longer");
                let len = size_of::<fuse_out_header>() as u32;
                let refusal = fuse_out_header { len, error: -libc::ENOTCONN, unique: asked.unique };
                // The kernel refuses this if the request needs no reply.
                let _ = rustix::io::write(&device, refusal.as_bytes());
            }
            Err(Errno::AGAIN | Errno::INTR) => {
                let _ = poll(&mut [PollFd::new(&device, PollFlags::IN)], None);
            }
            Err(_) => return,
        }
    }
}
