//! Whether a thread has come back from its system call, even after that thread has ended.

use perf_event::events::Breakpoint;
use perf_event::{Builder, Counter};

use super::Thread;

/// Counts how often a thread runs the instruction that follows its system call. It uses one of the processor's
/// breakpoints, which neither stops the thread nor changes its memory.
pub struct Tripwire(Counter);

impl Tripwire {
    /// Lays one for `thread`, which must be waiting for our reply. This can block.
    ///
    /// There is none for one of the kernel's workers, or if the daemon may not call `perf_event_open`.
    pub fn lay(thread: Thread) -> Option<Self> {
        let call = thread.read("syscall")?;
        let (_, address) = call.trim_end().rsplit_once(" 0x")?;
        let address = u64::from_str_radix(address, 16).ok().filter(|it| *it != 0)?;
        let mut counter = Builder::new(Breakpoint::execute(address));
        counter.observe_pid(thread.0 as i32).pinned(true).enabled(true).build().ok().map(Self)
    }

    /// Whether the thread is seen never to have come back.
    pub fn is_intact(&mut self) -> bool {
        self.0.read().is_ok_and(|count| count == 0)
    }
}
