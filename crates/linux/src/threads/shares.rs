//! Each user's share of a kind of thread, so that none can take them all.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd};

use tarn_host::Allowances;
use tokio::sync::OwnedSemaphorePermit;

use super::{Thread, code_size_in};
use crate::descriptors;

/// There is a share for each `Holder`, which is usually a user. The callers that cannot be seen have one between them.
pub struct Shares<Holder = Option<u32>>(Allowances<Holder>);

impl Shares {
    /// Waits for a place in the share of `thread`'s user.
    pub async fn take(&self, thread: Thread) -> OwnedSemaphorePermit {
        self.take_for(thread.process().map(|process| process.user)).await
    }

    /// The same, if there is one now.
    pub fn try_take(&self, thread: Thread) -> Option<OwnedSemaphorePermit> {
        self.try_take_for(thread.process().map(|process| process.user))
    }
}

impl<Holder: Ord> Shares<Holder> {
    /// Shares of `size` places each.
    pub const fn of(size: usize) -> Self {
        Self(Allowances::of(size))
    }

    /// Waits for a place in `holder`'s share.
    pub async fn take_for(&self, holder: Holder) -> OwnedSemaphorePermit {
        self.0.get(holder).acquire_owned().await.expect("a share is never closed")
    }

    /// The same, if there is one now.
    pub(crate) fn try_take_for(&self, holder: Holder) -> Option<OwnedSemaphorePermit> {
        self.0.get(holder).try_acquire_owned().ok()
    }
}

impl Thread {
    /// The user who made the outermost user namespace that it is in, unless that is root. All the ids of a
    /// rootless container belong to that user, and have one share between them.
    pub fn namespace_owner(self) -> Option<u32> {
        self.namespace_owner_given(&self.read("status")?)
    }

    /// The same, for one whose `status` has just been read.
    pub(super) fn namespace_owner_given(self, status: &str) -> Option<u32> {
        // On some kernels, this link too is locked while an `exec` closes files.
        if code_size_in(status) == Some(0) || self.shares_user_namespace()? {
            return None;
        }
        let path = self.path_of("ns/user")?;
        descriptors::look(|| outermost_owner(File::open(&path)?)).filter(|owner| *owner != 0)
    }
}

fn outermost_owner(mut namespace: File) -> io::Result<u32> {
    let mut owner = 0_u32;
    loop {
        // SAFETY: it takes no argument.
        let parent = unsafe { libc::ioctl(namespace.as_raw_fd(), libc::NS_GET_PARENT) };
        if parent < 0 {
            // The daemon's own namespace shows no parent.
            let error = io::Error::last_os_error();
            return if descriptors::is_shortage(&error) { Err(error) } else { Ok(owner) };
        }
        // SAFETY: it writes one user id, and `parent` is a new descriptor.
        namespace = unsafe {
            libc::ioctl(namespace.as_raw_fd(), libc::NS_GET_OWNER_UID, &raw mut owner);
            File::from_raw_fd(parent)
        };
    }
}
