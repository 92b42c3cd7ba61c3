//! A call that is known to have more pieces to send, and what happens if it never does.
//!
//! If its program was killed, the pieces that have arrived are taken back, since committing them
//! would tear the call. But a call can also stop at a bad address or at its limit on a file's size. It
//! then returns a short count, and those pieces must be kept.

use std::time::Duration;

use tarn_format::Ino;

use crate::kernel_cache::KernelCache;
use crate::threads::{SystemCall, Thread};

/// Flags of a thread in `/proc`, and a bit in its set of pending signals.
const PF_EXITING: u64 = 0x4;
const PF_SIGNALED: u64 = 0x400;
const SIGKILL_PENDING: u64 = 1 << (libc::SIGKILL - 1);

const LOOK_INTERVAL: Duration = Duration::from_millis(1);
const LOOKS_MAX: usize = 500;

#[derive(Clone, Copy)]
pub(crate) struct Unfinished {
    pub(super) cache: &'static KernelCache,
    pub(super) ino: Ino,
    /// The first thread of the caller's process.
    pub(super) leader: Thread,
    pub(super) call: SystemCall,
    /// How many bytes are still to come.
    pub(super) rest: u64,
}

/// What has become of a thread.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Alive,
    Killed,
    Exiting,
    Gone,
}

impl Unfinished {
    /// Ends the call, which will send no more pieces. `writer` made it, and `is_broken_off` says
    /// whether its last piece was shorter than the kernel would have made it.
    pub(super) async fn end(self, writer: Thread, is_broken_off: bool) {
        let KernelCache { filesystem, notifier, .. } = self.cache;
        if !self.was_killed(writer, is_broken_off).await {
            return self.keep();
        }
        filesystem.writes.roll_back(self.ino).await;
        // Pages may hold the call's bytes. Dropping them can wait for a reader who waits for this turn.
        tokio::spawn(notifier.drop_pages(self.ino.into()));
    }

    /// Keeps what the call has written.
    pub(super) fn keep(self) {
        self.cache.filesystem.writes.release_savepoint(self.ino);
    }

    async fn was_killed(self, writer: Thread, is_broken_off: bool) -> bool {
        let look = move || match fate_of(writer) {
            Fate::Killed => Some(Some(!has_left(writer, self.call))),
            Fate::Alive | Fate::Exiting => Some(Some(false)),
            Fate::Gone => Some(None),
        };
        if let Some(is_killed) = writer.look_apart(look).await.unwrap_or(Some(false)) {
            return is_killed;
        }
        // The thread can no longer tell. But no thread is killed without the rest of its process,
        // and a bad address nearly always breaks a piece off. A look blocks if the process is in `exec`.
        !is_broken_off
            && self.leader.look_apart(move || Some(fate_of(self.leader))).await != Some(Fate::Alive)
    }
}

fn fate_of(thread: Thread) -> Fate {
    let numbers = thread.read("stat").and_then(|stat| {
        // The flags are the 9th field and the pending signals the 31st. The second is the thread's
        // name, in brackets, which may hold spaces and brackets of its own.
        let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        let number = |index: usize| fields.get(index - 3)?.parse::<u64>().ok();
        number(9).zip(number(31))
    });
    match numbers {
        Some((flags, _)) if flags & PF_SIGNALED != 0 => Fate::Killed,
        Some((flags, _)) if flags & PF_EXITING != 0 => Fate::Exiting,
        Some((_, pending)) if pending & SIGKILL_PENDING != 0 => Fate::Killed,
        Some(_) => Fate::Alive,
        None => Fate::Gone,
    }
}

/// Whether a thread that has been killed had returned from `call` by then. Its registers stay as they
/// were until it has closed its files.
fn has_left(thread: Thread, call: SystemCall) -> bool {
    for _ in 0..LOOKS_MAX {
        match thread.read("syscall") {
            Some(line) if line.starts_with("running") => std::thread::sleep(LOOK_INTERVAL),
            Some(line) => {
                let has_registers = !line.trim_end().ends_with(" 0x0");
                return has_registers && SystemCall::parse(&line) != Some(call);
            }
            None => break,
        }
    }
    false
}
