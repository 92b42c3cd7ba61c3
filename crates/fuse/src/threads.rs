//! What `/proc` shows of the threads that make requests.

use std::sync::LazyLock;
use std::time::Duration;
use std::{fs, process};

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

/// A `/proc` that was mounted for another pid namespace would show other threads under our ids.
static IS_PROC_OURS: LazyLock<bool> = LazyLock::new(|| {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    field(&status, "NSpid:").is_some_and(|ids| ids == process::id().to_string())
});

/// The id that comes with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Thread(pub(crate) u32);

impl Thread {
    pub(crate) fn current() -> Self {
        Self(rustix::thread::gettid().as_raw_pid() as u32)
    }

    /// All callers outside our pid namespace have the id 0, so it could be anybody.
    pub(crate) fn is_anonymous(self) -> bool {
        self.0 == 0
    }

    /// Whether the methods below can tell anything.
    pub(crate) fn is_visible(self) -> bool {
        !self.is_anonymous() && *IS_PROC_OURS
    }

    pub(crate) fn is_gone(self) -> bool {
        Pid::from_raw(self.0 as i32).is_some_and(|pid| test_kill_process(pid) == Err(Errno::SRCH))
    }

    /// The letter that `ps` shows: `R` if it wants a processor, `D` if it waits for a lock or a page.
    pub(crate) fn state(self) -> Option<char> {
        field(&self.read("status")?, "State:")?.chars().next()
    }

    pub(crate) fn processor_time(self) -> Option<Duration> {
        self.read("schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    }

    /// The system call that it waits in. This blocks while its process is in `exec`.
    pub(crate) fn system_call(self) -> Option<libc::c_long> {
        for _ in 0..2_000 {
            match self.read("syscall")?.split_whitespace().next()? {
                // It has sent its request, and not yet gone to sleep.
                "running" => std::thread::sleep(Duration::from_millis(1)),
                number => return number.parse().ok(),
            }
        }
        None
    }

    fn read(self, name: &str) -> Option<String> {
        let path = self.is_visible().then(|| format!("/proc/{0}/task/{0}/{name}", self.0))?;
        // A thread's name may be any bytes.
        Some(String::from_utf8_lossy(&fs::read(path).ok()?).into_owned())
    }
}

fn field<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}
