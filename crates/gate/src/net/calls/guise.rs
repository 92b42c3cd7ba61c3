//! Finding and dialling a Unix socket in a member's guise, so that the keeper's privileges open no door to it.

use std::fs;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use rustix::fs::{CWD, Mode, ResolveFlags, open, openat2};
use rustix::io::Errno;
use rustix::process::{Gid, Uid, chroot, fchdir, getgroups};
use rustix::thread::{
    UnshareFlags, capabilities, set_capabilities, set_thread_groups, set_thread_res_gid,
    set_thread_res_uid, unshare_unsafe,
};
use socket2::{Domain, SockAddr, Socket, Type};

use crate::net::call::{Call, FIND, Lookup};
use crate::net::sockets::on_a_spare_thread;

/// Whether the caller may search the way to a socket, and write to that. If not, it may learn nothing of what is there.
pub(super) fn may_reach(call: &Call, lookup: &Lookup) -> io::Result<bool> {
    on_a_spare_thread(|| {
        assume_rights_after(call, || Ok(()))?;
        let written = lookup.finish().and_then(|file| {
            let flags = libc::AT_EMPTY_PATH | libc::AT_EACCESS;
            // SAFETY: the kernel reads an empty path.
            let allowed = unsafe {
                libc::syscall(
                    libc::SYS_faccessat2,
                    file.as_raw_fd(),
                    c"".as_ptr(),
                    libc::W_OK,
                    flags,
                )
            };
            Ok(nix::Error::result(allowed)?)
        });
        Ok(!written.is_err_and(|error| error.raw_os_error() == Some(libc::EACCES)))
    })
}

/// Connects without waiting. It gives nothing if the keeper cannot do so as the caller would have.
pub(super) fn dial(call: &Call, path: &Path) -> io::Result<Option<Socket>> {
    on_a_spare_thread(|| {
        let descriptors = find("/proc/self/fd")?;
        let assumed = assume(call);
        call.ensure_waiting()?;
        if assumed.is_err() {
            return Ok(None);
        }
        let file = match openat2(CWD, path, FIND, Mode::empty(), ResolveFlags::NO_MAGICLINKS) {
            // Links in /proc would lead to the keeper's own files.
            Err(Errno::LOOP | Errno::NOENT) => return Ok(None),
            file => file?,
        };
        fchdir(descriptors)?;
        let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
        socket.connect(&SockAddr::unix(file.as_raw_fd().to_string())?)?;
        Ok(Some(socket))
    })
}

/// Gives this thread the caller's root, working directory, groups, user and capabilities.
fn assume(call: &Call) -> io::Result<()> {
    let its = |name| format!("/proc/{}/{name}", call.thread());
    let (root, directory) = (find(&its("root"))?, find(&its("cwd"))?);
    assume_rights_after(call, || {
        // SAFETY: it leaves the table of descriptors shared.
        unsafe { unshare_unsafe(UnshareFlags::FS) }?;
        fchdir(root)?;
        chroot(".")?;
        Ok(fchdir(directory)?)
    })
}

/// The same for its groups, user and capabilities alone, which are read before the `last_step` that needs the keeper's.
fn assume_rights_after(call: &Call, last_step: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let status = fs::read(format!("/proc/{}/status", call.thread()))?;
    let status = String::from_utf8_lossy(&status);
    let numbers = |name| {
        let line = status.lines().find_map(|line| line.strip_prefix(name));
        line.unwrap_or_default().split_whitespace().flat_map(str::parse::<u32>)
    };
    let effective = |name| numbers(name).nth(1).ok_or(Errno::SRCH);
    let mut sets = capabilities(None)?;
    sets.effective &= call.capabilities()?;

    last_step()?;
    let groups: Vec<_> = numbers("Groups:").map(Gid::from_raw).collect();
    // Without root, neither the keeper nor a member can change them.
    if groups != getgroups()? {
        set_thread_groups(&groups)?;
    }
    set_thread_res_gid(None, Gid::from_raw(effective("Gid:")?), None)?;
    set_thread_res_uid(None, Uid::from_raw(effective("Uid:")?), None)?;
    Ok(set_capabilities(None, sets)?)
}

fn find(path: &str) -> io::Result<OwnedFd> {
    Ok(open(path, FIND, Mode::empty())?)
}
