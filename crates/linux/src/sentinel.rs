//! A child process that does what the daemon cannot, once that has been stopped or killed.
//!
//! The kernel's pages have no term, so somebody must be running to take them away as the read lease ends.
//! The daemon keeps a list of the files that are being read, and a timer that it puts off while it is at work.
//! The sentinel shares both, and drops those files' pages if the timer goes off or the daemon dies.
//!
//! After that death it also ends the connection. One of the daemon's threads may be inside a notification,
//! waiting for a kernel lock whose holder is waiting for a reply. That thread cannot be killed and keeps the
//! connection open, so both would wait for ever. Last, it tells the other mounts, which then free the daemon's locks.
//!
//! If the daemon has left a [bequest](crate::bequest), the sentinel does neither, and starts an heir. That posts a sentinel
//! of its own, which relieves this one.

mod dying;
mod list;
mod refusal;
mod replacement;
mod signals;
mod sweep;
mod unmounts;
mod watch;

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{self, Command, Stdio};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::setsid;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};

use self::list::List;
pub use self::signals::admit_stop_signals;
pub use self::watch::serve_if_sentinel;
use crate::bequest::{Deposit, Word, keep_open_in};
use crate::dentry::NodeId;
use crate::device::{hold_namespace, is_connected};
use crate::mount_table::{MountEntry, abort_switch};
use crate::notifier::message_to_resend;

const NAME: &str = "tarn-sentinel";
/// How long before the end of a read lease the pages go. Dirty ones are written back first, which needs
/// that lease.
pub const REVOCATION_TIME: Duration = Duration::from_millis(200);
/// How long before the end of a read lease the timer goes off. A daemon that is running has acted by then.
const LEAD: Duration = REVOCATION_TIME.checked_div(2).unwrap();
/// The timer is not worth putting off by less.
const STEP: Duration = Duration::from_millis(10);

/// The daemon's side.
pub struct Sentinel {
    /// `None` for a volume that never changes, whose pages are good for ever.
    list: Option<Mutex<List>>,
    /// The files that have been given pages, which are far fewer than may be open. They are seen to first.
    paged: Option<Mutex<List>>,
    timer: OwnedFd,
    /// What the program will need in order to tell the other mounts.
    pub will: File,
    /// Where a bequest can be left, if the process has been started.
    pub deposit: Option<Deposit>,
    /// When the timer goes off, as time since boot. Zero means never.
    alarm: Mutex<Duration>,
}

impl Sentinel {
    /// It guards pages only if the volume `may_change`. The process is not started yet.
    pub fn new(may_change: bool) -> io::Result<Self> {
        let list = may_change.then(List::new).transpose()?.map(Mutex::new);
        let paged = may_change.then(List::new).transpose()?.map(Mutex::new);
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let timer = timerfd_create(TimerfdClockId::Boottime, flags)?;
        let will = memfd_create("will", MemfdFlags::CLOEXEC)?.into();
        Ok(Self { list, paged, timer, will, deposit: None, alarm: Mutex::default() })
    }

    /// Starts the process, which is this program again. Call this on the main thread, since the sentinel acts
    /// when the *thread* that started it ends.
    ///
    /// It gets `device` only if it can abort the connection or fail its requests, since it would otherwise keep that open.
    /// No request may have been read yet.
    pub fn post(
        &mut self,
        entry: &MountEntry,
        device: BorrowedFd<'_>,
        deposit: Deposit,
    ) -> io::Result<()> {
        let lists = self.list.iter().chain(&self.paged).map(|list| list.lock().as_raw_fd());
        let own = [self.timer.as_raw_fd(), self.will.as_raw_fd()];
        let shared = Vec::from_iter(deposit.descriptors().into_iter().chain(own).chain(lists));
        let mut command = Command::new("/proc/self/exe");
        command.arg0(NAME).arg(process::id().to_string()).env_clear();
        command.args(shared.iter().map(ToString::to_string));
        command.stdin(device.try_clone_to_owned()?);
        let abort = abort_switch(entry).map(Stdio::from).or_else(|error| {
            rustix::io::write(device, &message_to_resend()).map(|_| Stdio::null()).or(Err(error))
        });
        // A mount that has gone has given up its number, so that switch may be any other mount's.
        let abort = if is_connected(device) { abort? } else { Stdio::null() };
        command.stdout(abort).stderr(hold_namespace()?);
        keep_open_in(&mut command, shared);
        let prepare = || {
            // Within a session any user may send SIGCONT, and give the daemon as its sender.
            setsid()?;
            watch::listen_for_death()
        };
        // SAFETY: it makes a few system calls, and neither allocates nor takes a lock.
        let process = unsafe { command.pre_exec(prepare) }.spawn()?;
        deposit.set(Word::SentinelOnDuty, process.id())?;
        self.deposit = Some(deposit);
        Ok(())
    }

    /// Whether the pages of this volume's files can go out of date.
    pub fn guards_pages(&self) -> bool {
        self.list.is_some()
    }

    /// Has the pages of `node` guarded for as long as `handle` is open.
    pub fn guard(&self, handle: u64, node: NodeId) {
        self.list.iter().for_each(|list| list.lock().add(handle, node));
    }

    /// Undoes [`Self::guard`].
    pub fn release(&self, handle: u64) {
        self.list.iter().for_each(|list| list.lock().remove(handle));
    }

    /// Notes under a new `number` that `node` is about to be given pages.
    pub fn note_paged(&self, number: u64, node: NodeId) {
        self.paged.iter().for_each(|list| list.lock().add(number, node));
    }

    /// Undoes [`Self::note_paged`].
    pub fn note_unpaged(&self, number: u64) {
        self.paged.iter().for_each(|list| list.lock().remove(number));
    }

    /// Sets the timer by the present read lease. Call it before any page may rest on that lease.
    pub fn follow_read_lease(&self, time_left: impl FnOnce() -> Duration) {
        // In this order, a pause between the two can only make the timer early.
        let (now, left) = (since_boot(), time_left());
        let mut alarm = self.alarm.lock();
        if left > REVOCATION_TIME && now + left - LEAD > *alarm + STEP {
            self.set(&mut alarm, now + left - LEAD);
        }
    }

    /// Stops the timer, since the daemon has dealt with the end of the read lease itself. It runs on
    /// if it has been set by a later lease.
    pub fn stand_down(&self) {
        let mut alarm = self.alarm.lock();
        if *alarm <= since_boot() + REVOCATION_TIME - LEAD {
            self.set(&mut alarm, Duration::ZERO);
        }
    }

    fn set(&self, alarm: &mut Duration, time: Duration) {
        *alarm = time;
        let it_value = time.try_into().expect("the machine has not been up for so long");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting)
            .expect("the timer and the time are valid");
    }
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("it is not negative")
}
