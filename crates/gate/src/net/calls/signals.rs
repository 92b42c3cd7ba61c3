//! Whether a signal is for members alone. In any doubt it is not, and passes the gate first.

use crate::net::call::{Call, field};

pub(super) fn stays_inside(call: &Call, keepers: &[i32]) -> bool {
    let is_member = |process| descends_from(process, keepers);
    let is_members_group = |group| is_members_group(group, is_member);
    match (call.number(), call.arguments()[0] as i32) {
        (libc::SYS_pidfd_send_signal, _) => {
            call.arguments()[3] == 0 && target_of_pidfd(call).is_some_and(is_member)
        }
        (libc::SYS_kill, 0) => group_of(call.thread()).is_some_and(is_members_group),
        (libc::SYS_kill, group @ ..=-2) => is_members_group(group.wrapping_neg()),
        (_, process) => is_member(process),
    }
}

/// Runtimes such as Go's signal their own threads all the time, so this is asked without reading /proc.
pub(super) fn is_for_own_process(call: &Call) -> bool {
    let (thread, process) = (call.thread(), call.arguments()[0] as i32);
    // SAFETY: the arguments are numbers, and signal 0 is not sent.
    let found = unsafe { libc::syscall(libc::SYS_tgkill, process, thread, 0) };
    found == 0 && call.number() != libc::SYS_pidfd_send_signal
}

fn target_of_pidfd(call: &Call) -> Option<i32> {
    let pidfd = call.descriptor().ok()?;
    field(
        std::process::id() as i32,
        &format!("fdinfo/{}", std::os::fd::AsRawFd::as_raw_fd(&pidfd)),
        "Pid",
    )
}

fn descends_from(process: i32, keepers: &[i32]) -> bool {
    let parent = |&process: &i32| field(process, "status", "PPid");
    std::iter::successors(parent(&process), parent).any(|ancestor| keepers.contains(&ancestor))
}

/// A pipeline's group outlives its leader, and then only a search tells who is in it.
fn is_members_group(group: i32, is_member: impl Fn(i32) -> bool) -> bool {
    is_member(group)
        || std::fs::read_dir("/proc").is_ok_and(|entries| {
            let processes =
                entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
            processes.filter(|&process| group_of(process) == Some(group)).all(&is_member)
        })
}

fn group_of(process: i32) -> Option<i32> {
    nix::unistd::getpgid(Some(nix::unistd::Pid::from_raw(process))).ok().map(Into::into)
}
