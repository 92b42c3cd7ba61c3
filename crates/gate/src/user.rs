//! The ids under which the keeper acts for others.

use std::io;

use rustix::process::{Gid, Uid, getegid, geteuid};
use rustix::thread::{set_thread_res_gid, set_thread_res_uid};

/// Whom the command runs as.
#[derive(Clone, Copy, Debug)]
pub struct User {
    /// Its user id.
    pub uid: u32,
    /// Its group id.
    pub gid: u32,
}

impl User {
    /// Makes sockets that firewalls and peers take for this user's, and not for the keeper's.
    pub(crate) fn make<T>(self, make: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let (uid, gid) = (geteuid(), getegid());
        let made = set_thread_res_gid(None, Gid::from_raw(self.gid), None)
            .and_then(|()| set_thread_res_uid(None, Uid::from_raw(self.uid), None))
            .map(|()| make());
        set_thread_res_uid(None, uid, None)?;
        set_thread_res_gid(None, gid, None)?;
        made?
    }
}
