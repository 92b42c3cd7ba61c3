//! What `/proc` shows of the threads that make requests.

use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;
use std::{fs, process};

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// A look at a system call blocks while its process is in `exec`, which may be waiting for us.
const LOOK_PATIENCE: Duration = Duration::from_secs(2);
/// Dealing with an answer costs a thread some microseconds.
const PROCESSOR_TIME_ENOUGH: Duration = Duration::from_millis(10);

/// A `/proc` that was mounted for another pid namespace would show other threads under our ids.
static IS_PROC_OURS: LazyLock<bool> = LazyLock::new(|| {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    field(&status, "NSpid:").is_some_and(|ids| ids == process::id().to_string())
});

/// The id that comes with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Thread(pub(crate) u32);

pub(crate) struct SystemCall {
    pub(crate) number: libc::c_long,
    third_argument: usize,
}

/// Successive looks at a thread that has been answered.
#[derive(Clone, Copy)]
pub(crate) struct Vigil {
    thread: Thread,
    /// What it had used at the first look.
    processor_time: Option<Duration>,
}

impl Thread {
    pub(crate) fn current() -> Self {
        Self(rustix::thread::gettid().as_raw_pid() as u32)
    }

    /// All callers outside our pid namespace have the id 0, so it could be anybody.
    pub(crate) fn is_anonymous(self) -> bool {
        self.0 == 0
    }

    /// Whether the methods below can tell anything.
    fn is_visible(self) -> bool {
        !self.is_anonymous() && *IS_PROC_OURS
    }

    pub(crate) fn is_gone(self) -> bool {
        Pid::from_raw(self.0 as i32).is_some_and(|pid| test_kill_process(pid) == Err(Errno::SRCH))
    }

    /// The letter that `ps` shows: `R` if it wants a processor, `D` if it awaits a lock or a page.
    pub(crate) fn state(self) -> Option<char> {
        field(&self.read("status")?, "State:")?.chars().next()
    }

    fn processor_time(self) -> Option<Duration> {
        self.read("schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    }

    /// The system call that it waits in.
    pub(crate) async fn system_call(self) -> Option<SystemCall> {
        let look = move || {
            for _ in 0..LOOK_PATIENCE.as_millis() {
                let line = self.read("syscall")?;
                let mut fields = line.split_whitespace();
                match fields.next()? {
                    // It has sent its request, and not yet gone to sleep.
                    "running" => std::thread::sleep(Duration::from_millis(1)),
                    number => {
                        let third = fields.nth(2)?.trim_start_matches("0x");
                        let third_argument = usize::from_str_radix(third, 16).ok()?;
                        return Some(SystemCall { number: number.parse().ok()?, third_argument });
                    }
                }
            }
            None
        };
        timeout(LOOK_PATIENCE, spawn_blocking(look)).await.ok()?.ok()?
    }

    /// How many buffers it has passed, if it is in `write`, `writev` or their like.
    pub(crate) async fn buffers_being_written(self) -> Option<usize> {
        let SystemCall { number, third_argument } = self.system_call().await?;
        match number {
            libc::SYS_write | libc::SYS_pwrite64 => Some(1),
            libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => Some(third_argument),
            _ => None,
        }
    }

    /// A link to each file that it has open.
    pub(crate) fn descriptors(self) -> impl Iterator<Item = PathBuf> {
        let entries = self.path_of("fd").and_then(|path| fs::read_dir(path).ok());
        entries.into_iter().flatten().flatten().map(|entry| entry.path())
    }

    fn read(self, name: &str) -> Option<String> {
        // A thread's name may be any bytes.
        Some(String::from_utf8_lossy(&fs::read(self.path_of(name)?).ok()?).into_owned())
    }

    fn path_of(self, name: &str) -> Option<String> {
        self.is_visible().then(|| format!("/proc/{0}/task/{0}/{name}", self.0))
    }
}

impl Vigil {
    pub(crate) fn over(thread: Thread) -> Self {
        Self { thread, processor_time: None }
    }

    /// Whether it has dealt with the answer. On the way it may wait for memory, but never sleeps lightly.
    pub(crate) fn has_run(&mut self) -> bool {
        let Some(state) = self.thread.state() else { return self.thread.is_gone() };
        !['R', 'D'].contains(&state)
            || self.thread.processor_time().is_some_and(|used| {
                used >= *self.processor_time.get_or_insert(used) + PROCESSOR_TIME_ENOUGH
            })
    }
}

fn field<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}
