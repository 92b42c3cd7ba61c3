//! The signals that a process takes for the command that it stands in for.

use nix::sys::signal::Signal::{self, *};
use nix::sys::signal::{SigHandler, SigSet, SigmaskHow, signal};

const PASSED_ON: [Signal; 8] =
    [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM, SIGWINCH];

/// Signals that have been blocked so that they can be awaited, and how things were before.
#[derive(Clone, Copy)]
pub(crate) struct Blocked {
    pub(crate) awaited: SigSet,
    inherited: SigSet,
    on_child: SigHandler,
}

impl Blocked {
    /// Blocks those that are passed on, SIGCHLD, and `others`.
    pub(crate) fn new(others: &[Signal]) -> std::io::Result<Self> {
        let awaited: SigSet = PASSED_ON.iter().chain(others).copied().chain([SIGCHLD]).collect();
        let inherited = awaited.thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
        // SAFETY: the default action runs no code. If SIGCHLD were ignored, there would be no status.
        let on_child = unsafe { signal(SIGCHLD, SigHandler::SigDfl) }?;
        Ok(Self { awaited, inherited, on_child })
    }

    /// This may be called between `fork` and `exec`.
    pub(crate) fn restore(&self) -> std::io::Result<()> {
        // SAFETY: this process has installed no handler, so that action runs no code either.
        unsafe { signal(SIGCHLD, self.on_child) }?;
        Ok(self.inherited.thread_set_mask()?)
    }
}

/// Has this process stop when it wants the keyboard, though a shell has it ignore that, as in a substitution.
/// The kernel would otherwise fail its read, and tell nobody. This may be called between `fork` and `exec`.
pub(crate) fn heed_keyboard_stops() -> std::io::Result<()> {
    for stop in [SIGTTIN, SIGTTOU] {
        // SAFETY: the default action runs no code.
        unsafe { signal(stop, SigHandler::SigDfl) }?;
    }
    Ok((SIGTTIN | SIGTTOU).thread_unblock()?)
}
