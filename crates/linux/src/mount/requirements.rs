//! What a mount for writing must have, unless it is a best-effort one. See `journal/best-effort-mounts.md`.

use std::{fmt, fs, io};

use rustix::thread::{CapabilitySet, capabilities};

use crate::threads::{Thread, Tripwire};

/// Something without which a write could be torn, or lost after `sync` has returned.
#[derive(Debug)]
pub enum Lack {
    /// `/proc` numbers threads as another pid namespace does.
    OwnProc,
    /// The daemon may not read its callers' calls and memory.
    Tracing,
    /// Nobody on the machine may.
    TracingUnderYama,
    /// The daemon could not tell a killed write from a short one.
    Tripwires,
    /// The kernel would keep `sync` and `syncfs` to itself, since the mount is of no block device.
    LoopDevice(io::Error),
    /// It would do so even then.
    RecentKernel,
    /// Nothing would drop the kernel's pages if the daemon were paused or killed.
    Sentinel(io::Error),
}

impl Lack {
    /// The one that has caused `error`, if any.
    pub fn behind(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

/// What keeps this process from inspecting other programs' calls.
pub(super) fn lack_for_inspecting() -> io::Result<Option<Lack>> {
    let yama = fs::read_to_string("/proc/sys/kernel/yama/ptrace_scope");
    Ok(if !Thread::current().is_visible() {
        Some(Lack::OwnProc)
    } else if !capabilities(None)?.effective.contains(CapabilitySet::SYS_PTRACE) {
        Some(Lack::Tracing)
    } else if yama.is_ok_and(|scope| scope.trim_end() == "3") {
        Some(Lack::TracingUnderYama)
    } else {
        (!Tripwire::can_be_laid()).then_some(Lack::Tripwires)
    })
}

impl fmt::Display for Lack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (blind, deaf) = ("the daemon cannot inspect its callers", "`sync` would save nothing");
        match self {
            Self::OwnProc => write!(f, "{blind}, since /proc is not that of its pid namespace"),
            Self::Tracing => write!(f, "{blind} without CAP_SYS_PTRACE"),
            Self::TracingUnderYama => write!(f, "{blind} while kernel.yama.ptrace_scope is 3"),
            Self::Tripwires => write!(f, "{blind} without either `ptrace` or `perf_event_open`"),
            Self::LoopDevice(error) => write!(
                f,
                "{deaf} without a loop device, which takes /dev/loop-control, CAP_MKNOD and \
                 CAP_SYS_ADMIN: {error}"
            ),
            Self::RecentKernel => write!(f, "{deaf} before Linux 6.18"),
            Self::Sentinel(error) => write!(
                f,
                "without a sentinel, a paused or killed daemon's mappings would show old bytes: {error}"
            ),
        }
    }
}

impl std::error::Error for Lack {}
