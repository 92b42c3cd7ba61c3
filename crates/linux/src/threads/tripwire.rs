//! Whether a thread has come back from its system call, even after that thread has ended.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use perf_event::events::Breakpoint;
use perf_event::{Builder, Counter};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, WaitId, WaitIdOptions, getpid, waitid};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::Thread;
use super::looks::PATIENCE;

/// Records that a thread is about to run the instruction that follows its system call.
pub struct Tripwire(Kind);

enum Kind {
    Breakpoint(Counter),
    Trap { is_sprung: Arc<AtomicBool> },
}

impl Tripwire {
    /// Whether this process may make the system call for at least one kind.
    pub fn can_be_laid() -> bool {
        // No process is its own tracee, so only a filter gives another error.
        let may_trace = !ptrace(libc::PTRACE_INTERRUPT as _, getpid())
            && io::Error::last_os_error().raw_os_error() == Some(libc::ESRCH);
        may_trace
            || Builder::new(Breakpoint::execute(Self::can_be_laid as *const () as u64))
                .build()
                .is_ok()
    }

    /// Lays one for `thread`, which must be waiting for our reply. This can block. It uses one of the processor's
    /// breakpoints, which neither stops the thread nor changes its memory.
    ///
    /// There is none for one of the kernel's workers, or if the daemon may not call `perf_event_open`.
    pub fn breakpoint(thread: Thread) -> Option<Self> {
        let call = thread.read("syscall")?;
        let (_, address) = call.trim_end().rsplit_once(" 0x")?;
        let address = u64::from_str_radix(address, 16).ok().filter(|it| *it != 0)?;
        let mut counter = Builder::new(Breakpoint::execute(address));
        counter.observe_pid(thread.0 as i32).pinned(true).enabled(true);
        counter.build().ok().map(Kind::Breakpoint).map(Self)
    }

    /// The same by `ptrace`, which stops the thread for a moment as its call ends. Until then no debugger can attach
    /// to it, every signal but `SIGKILL` may wait, and one of our threads keeps `place`.
    ///
    /// There is none if the daemon may not call `ptrace`, or if the thread has a tracer already.
    pub async fn trap(thread: Thread, place: impl Send + 'static) -> Option<Self> {
        let tracee = Pid::from_raw(thread.0 as i32).filter(|_| !thread.is_being_killed())?;
        let (is_sprung, (tell, seized)) = (Arc::<AtomicBool>::default(), oneshot::channel());
        let tripwire = Self(Kind::Trap { is_sprung: is_sprung.clone() });
        // The tracer's end lets the thread go, whatever its state. `PTRACE_DETACH` would need it to have stopped.
        let trace = move || {
            let (_place, (confirm, is_set)) = (place, oneshot::channel());
            // Seizing waits for an `exec`, and the call may have been answered by then.
            if ptrace(libc::PTRACE_SEIZE as _, tracee)
                && tell.send(is_set).is_ok()
                && ptrace(libc::PTRACE_INTERRUPT as _, tracee)
                && confirm.send(()).is_ok()
            {
                is_sprung.store(tracee_stops(), Ordering::SeqCst);
            }
        };
        std::thread::Builder::new().name("tracer".into()).spawn(trace).ok()?;
        let is_set = tokio::select! {
            is_set = timeout(PATIENCE, seized) => is_set.ok()?.ok()?,
            // That `exec` may in turn be waiting for this thread to end.
            () = thread.killed() => return None,
        };
        is_set.await.ok().map(|()| tripwire)
    }

    /// Whether the thread is seen never to have come back.
    pub fn is_intact(&mut self) -> bool {
        match &mut self.0 {
            Kind::Breakpoint(counter) => counter.read().is_ok_and(|count| count == 0),
            Kind::Trap { is_sprung } => !is_sprung.load(Ordering::SeqCst),
        }
    }
}

/// Makes a `request` that has no arguments, and says whether it succeeded.
fn ptrace(request: libc::c_long, tracee: Pid) -> bool {
    let tracee = libc::c_long::from(tracee.as_raw_pid());
    // SAFETY: it is given no address.
    unsafe { libc::syscall(libc::SYS_ptrace, request, tracee, 0_usize, 0_usize) == 0 }
}

/// Waits until the calling thread's one tracee stops or ends. The status of its end is left for its parent.
fn tracee_stops() -> bool {
    let only_own = WaitIdOptions::from_bits_retain(libc::__WNOTHREAD as u32);
    let events = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    // Another thread's `exec` can take the tracee's id, and a wait for that id would then never be woken. This one fails.
    retry_on_intr(|| waitid(WaitId::All, events | only_own))
        .is_ok_and(|status| status.is_some_and(|it| it.trapped()))
}
