//! A call that is known to have more pieces to send, and what happens if it never does.
//!
//! If its program was killed, the pieces that have arrived are taken back, since committing them
//! would tear the call. But a call can also stop at a bad address. It then returns a short count, and
//! those pieces must be kept. So a call is kept unless it is seen not to have done that.

use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;
use std::sync::Arc;

use rustix::param::page_size;
use tarn_format::Ino;
use tarn_linux::missing_requests::RequestMark;
use tarn_linux::request::WRITE_BYTES_MAX;
use tarn_linux::threads::{Program, Status, SystemCall, Thread, Tripwire};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::intent::Source;
use super::oversight::{LateLook, Oversight};
use crate::timing::{LATE_LOOK_PATIENCE, LOOK_INTERVAL};

const LOOKS_MAX: usize = 500;
/// How many looks a missing request is given to turn up, since another thread may be reading it.
const ARRIVAL_LOOKS: usize = 20;

#[derive(Clone, Copy)]
pub(crate) struct Unfinished {
    pub(super) ino: Ino,
    /// The first thread of the caller's process.
    pub(super) leader: Thread,
    /// Whom that process counts against.
    pub(super) user: u32,
    /// What its first thread showed as the call began.
    pub(super) program: Program,
    pub(super) source: Source,
    /// How many bytes it is to write in all.
    pub(super) total: u64,
    /// How many bytes are still to come.
    pub(super) rest: u64,
    pub(super) outlook: Outlook,
}

/// What was seen of a call as its last piece was answered.
#[derive(Clone, Copy)]
pub(super) enum Outlook {
    Unknown,
    /// Its next bytes were at a good address.
    CouldGoOn(RequestMark),
    /// Its thread had been killed, and so could never learn a count.
    Killed,
}

/// What has become of a thread.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Alive,
    Killed,
    /// It has taken a signal on its way out of a call, which its registers still show.
    DumpingCore,
    Exiting,
    Gone,
}

impl Unfinished {
    /// Ends the call, which will send no more pieces. `writer` made it, and `is_broken_off` says
    /// whether its last piece was shorter than the kernel would have made it.
    pub(super) async fn end(self, oversight: &Arc<Oversight>, writer: Thread, is_broken_off: bool) {
        let late_look =
            oversight.late_looks.lock().remove(&self.ino).filter(|it| it.rest == self.rest);
        let tripwire = oversight.tripwires.take(self.ino, writer);
        if !self.was_killed(oversight, writer, is_broken_off, late_look, tripwire).await {
            return self.keep(oversight);
        }
        oversight.filesystem.writes.roll_back(self.ino).await;
        // Pages may hold the call's bytes. Dropping them can wait for a reader who waits for this turn.
        let notifier = oversight.notifier.clone();
        tokio::spawn(async move { notifier.drop_pages(self.ino.into()).await });
    }

    /// Whether `writer` is seen to have left the call.
    pub(super) async fn has_returned(self, oversight: &Oversight, writer: Thread) -> bool {
        let look = move || Some(SystemCall::parse(&call_of(writer)?) != Some(self.source.call));
        oversight.looks.for_user(self.user, look).await == Some(true)
    }

    /// Keeps what the call has written.
    pub(super) fn keep(self, oversight: &Arc<Oversight>) {
        oversight.late_looks.lock().remove(&self.ino);
        oversight.tripwires.remove(self.ino);
        oversight.filesystem.writes.release_savepoint(self.ino);
    }

    /// Whether the bytes that come next may be untouched, if a look can be made in time. If they cannot be
    /// read, the call is kept. `writer` must be waiting for our reply.
    pub(super) async fn peek(
        self,
        oversight: &Arc<Oversight>,
        writer: Thread,
    ) -> Option<Option<bool>> {
        // The kernel gives up a whole page's worth if it copies them through its cache. A look that waits
        // for a page keeps the call even if we have given up on it by then.
        let (runtime, shared) = (tokio::runtime::Handle::current(), oversight.clone());
        let (tell, is_good) = oneshot::channel();
        let report = move |was_read| {
            let _entered = runtime.enter();
            if was_read { _ = tell.send(()) } else { self.keep(&shared) }
        };
        // The read comes first, since it gives the program its own copy of a page that a `fork` has shared.
        let read = |writer: Thread, parts: &[Range<u64>]| {
            let are_zeros = writer.read_memory(parts)?.iter().all(|byte| *byte == 0);
            Some(are_zeros && writer.may_be_untouched(parts))
        };
        let next = self.read_next(oversight, writer, page_size(), read, report).await;
        if next.is_none() {
            oversight.late_looks.lock().insert(self.ino, LateLook { rest: self.rest, is_good });
        }
        next
    }

    /// The call as it stands after [`Self::peek`]. `writer` must be waiting for our reply.
    pub(super) async fn before_reply_to(
        self,
        oversight: &Arc<Oversight>,
        writer: Thread,
        may_be_untouched: bool,
    ) -> Self {
        let Oversight { tripwires, looks, missing_requests, .. } = &**oversight;
        if may_be_untouched && !tripwires.lay(looks, self.ino, writer, self.source.call).await {
            // A killed thread can pin a page of its own, so the kill will show as a missing request.
            let next = self.next_bytes(page_size());
            let give = move || writer.give_own_pages(&self.source.addresses_of(writer, next)?);
            looks.at(writer, give).await;
        }
        let outlook = Outlook::CouldGoOn(missing_requests.mark());
        Self { outlook: if writer.is_being_killed() { Outlook::Killed } else { outlook }, ..self }
    }

    /// Up to `length` of the bytes that come next, as counted from the call's first.
    fn next_bytes(self, length: usize) -> Range<u64> {
        let start = self.total - self.rest;
        start..self.total.min(start + length as u64)
    }

    /// The bytes of the next piece. `writer` must be waiting for our reply. Like the kernel, this waits for
    /// a slow page until `writer` is killed.
    pub(super) async fn fetch(self, oversight: &Arc<Oversight>, writer: Thread) -> Option<Vec<u8>> {
        debug_assert!(!self.source.has_twins, "only a call that is certain is fetched");
        let (tell, was_read) = oneshot::channel();
        let report = move |was_read| _ = tell.send(was_read);
        let read = Thread::read_memory;
        if let Some(bytes) = self.read_next(oversight, writer, WRITE_BYTES_MAX, read, report).await
        {
            return bytes;
        }
        tokio::select! {
            was_read = was_read => was_read.ok().filter(|it| *it)?,
            () = writer.killed() => return None,
        };
        self.read_next(oversight, writer, WRITE_BYTES_MAX, read, drop).await?
    }

    /// Tries to `read` up to `length` of the bytes that come next, and has `report` told whether it could.
    /// Gives `None` if no outcome is known in time.
    async fn read_next<T: Send + 'static>(
        self,
        oversight: &Arc<Oversight>,
        writer: Thread,
        length: usize,
        read: fn(Thread, &[Range<u64>]) -> Option<T>,
        report: impl FnOnce(bool) + Send + 'static,
    ) -> Option<Option<T>> {
        let next = self.next_bytes(length);
        let look = move || {
            let Some(parts) = self.source.addresses_of(writer, next) else {
                report(false);
                return Some(Break(None));
            };
            let read = move |parts: &[Range<u64>]| {
                let found = read(writer, parts);
                report(found.is_some());
                found
            };
            Some(match writer.has_in_memory(&parts) {
                true => Break(read(&parts)),
                false => Continue(move || Some(read(&parts))),
            })
        };
        match oversight.looks.at(writer, look).await? {
            Break(found) => Some(found),
            Continue(look) => oversight.looks.paging_in(writer, look).await,
        }
    }

    async fn was_killed(
        self,
        oversight: &Arc<Oversight>,
        writer: Thread,
        is_broken_off: bool,
        late_look: Option<LateLook>,
        tripwire: Option<Tripwire>,
    ) -> bool {
        let look = move || match self.fate_of(writer) {
            Fate::Killed => Some(was_killed_in(writer, self.source.call)),
            Fate::Alive | Fate::DumpingCore | Fate::Exiting => Some(Some(false)),
            Fate::Gone => Some(None),
        };
        let verdict = match oversight.looks.for_user(self.user, look).await {
            Some(verdict) => verdict,
            // An `exec` can begin during the look, and then blocks it.
            None => (self.fate_in_exec(writer) != Some(Fate::Gone)).then_some(false),
        };
        if let Some(is_killed) = verdict.or(matches!(self.outlook, Outlook::Killed).then_some(true))
        {
            return is_killed;
        }
        if let Some(mut tripwire) = tripwire {
            return tripwire.is_intact();
        }
        // The thread can no longer tell. But no thread is killed without the rest of its program.
        // A look blocks if the process is in `exec`.
        (!matches!(self.outlook, Outlook::Unknown) || late_look.is_some())
            && !is_broken_off
            && oversight.looks.for_user(self.user, move || Some(self.fate_of(self.leader))).await
                != Some(Fate::Alive)
            && match late_look {
                // It keeps the program's memory, and so can outlive the program.
                Some(look) => matches!(timeout(LATE_LOOK_PATIENCE, look.is_good).await, Ok(Ok(()))),
                None => self.requests_allow_a_kill(oversight).await,
            }
    }

    /// A killed thread still queues its next piece if it can pin it, and the kernel then withdraws that.
    /// One whose buffer has gone bad since our look queues nothing, and returns a short count.
    async fn requests_allow_a_kill(self, oversight: &Arc<Oversight>) -> bool {
        let Outlook::CouldGoOn(mark) = self.outlook else { return true };
        for _ in 0..ARRIVAL_LOOKS {
            if !oversight.missing_requests.any_since(mark) {
                return false;
            }
            sleep(LOOK_INTERVAL).await;
        }
        true
    }

    /// The fate of the first thread, if its process is seen to be in `exec`. The rest of what it shows may be locked.
    fn fate_in_exec(self, thread: Thread) -> Option<Fate> {
        // A lone thread has called `exec` itself, after its `write` had returned.
        let fate = if self.program.has_one_thread { Fate::Alive } else { Fate::Gone };
        (thread == self.leader && thread.is_between_programs()).then_some(fate)
    }

    fn fate_of(self, thread: Thread) -> Fate {
        if let Some(fate) = self.fate_in_exec(thread) {
            return fate;
        }
        match Status::of(thread) {
            // The thread that calls `exec` ends all the others, and takes over the first one's id.
            Some(it) if thread == self.leader && self.is_replaced_by(it.program) => Fate::Gone,
            Some(it) if it.is_dumping_core() => Fate::DumpingCore,
            Some(it) if it.has_taken_fatal_signal() => Fate::Killed,
            Some(it) if it.is_exiting() => Fate::Exiting,
            Some(it) if it.is_kill_pending() => Fate::Killed,
            Some(_) => Fate::Alive,
            None => Fate::Gone,
        }
    }

    /// Whether the process has begun an `exec` that may have ended the call, given what it shows `now`.
    fn is_replaced_by(self, now: Program) -> bool {
        let is_in_exec = || {
            let call = call_of(self.leader).and_then(|line| SystemCall::parse(&line));
            call.is_some_and(|call| call.executes())
        };
        match now.stack {
            // Only the writer can have called it, after its `write` had returned.
            _ if self.program.has_one_thread => false,
            0 => now.name != self.program.name,
            stack => stack != self.program.stack || is_in_exec(),
        }
    }
}

/// Whether a thread that has been killed was still in `call`, if its registers can be seen. They stay as
/// they were until it has closed its files.
fn was_killed_in(thread: Thread, call: SystemCall) -> Option<bool> {
    let line = call_of(thread).filter(|line| !line.trim_end().ends_with(" 0x0"))?;
    Some(SystemCall::parse(&line) == Some(call))
}

/// What `/proc` shows of a thread's call, unless the thread keeps running.
fn call_of(thread: Thread) -> Option<String> {
    for _ in 0..LOOKS_MAX {
        match thread.read("syscall")? {
            line if line.starts_with("running") => std::thread::sleep(LOOK_INTERVAL),
            line => return Some(line),
        }
    }
    None
}
