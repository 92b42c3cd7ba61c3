//! Ways to start a daemon with less than root's view and powers.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::thread::{
    CapabilitySet, UnshareFlags, remove_capability_from_bounding_set, unshare_unsafe,
};

/// Has `tarn mount` start its daemon in a pid namespace of its own, as a container would. The
/// kernel then gives it 0 as the id of every caller, and those may only read.
pub fn in_container(mount: &mut Command) -> &mut Command {
    // SAFETY: it makes one system call, which leaves the file table alone.
    unsafe { best_effort(mount).pre_exec(|| Ok(unshare_unsafe(UnshareFlags::NEWPID)?)) }
}

/// Keeps the daemon from reading its callers' calls, memory and descriptors, as Yama does to one
/// without root.
pub fn without_tracing(mount: &mut Command) -> &mut Command {
    let give_up = || Ok(remove_capability_from_bounding_set(CapabilitySet::SYS_PTRACE)?);
    // SAFETY: it makes one system call.
    unsafe { best_effort(mount).pre_exec(give_up) }
}

/// Keeps the daemon from opening a directory by its number.
pub fn without_handles(mount: &mut Command) -> &mut Command {
    let give_up = || Ok(remove_capability_from_bounding_set(CapabilitySet::DAC_READ_SEARCH)?);
    // SAFETY: it makes one system call.
    unsafe { mount.pre_exec(give_up) }
}

/// Like a daemon without root, it cannot use `fsopen` either. It still admits all users.
pub fn unprivileged(mount: &mut Command) -> &mut Command {
    let step = |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut steps = [
        step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        step(libc::BPF_JMP | libc::BPF_JEQ, 1, libc::SYS_fsopen as u32),
        step(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32),
        step(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let refuse = move || {
        let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        // SAFETY: `filter` outlives the call.
        match unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &filter) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    };
    // SAFETY: it makes one system call.
    unsafe { without_handles(best_effort(mount)).pre_exec(refuse) }
}

fn best_effort(mount: &mut Command) -> &mut Command {
    const FLAG: &str = "--best-effort";
    if mount.get_args().any(|it| it == FLAG) { mount } else { mount.arg(FLAG) }
}
