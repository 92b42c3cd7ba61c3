//! A daemon that is killed with its sentinel, while the kernel is dropping pages for it.

use std::fs::{self, File};
use std::io::Write;
use std::num::NonZero;
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};

use rustix::fs::{Advice, fadvise, minor};
use rustix::process::{Pid, kill_process};
use tarn_testbed::{Signal, Testbed, wait_until};

use crate::{TARN, mount_with_shim};

/// The thread that drops them goes on to a page whose request nobody will read. It cannot be killed,
/// and keeps the connection open, so even closing a file there waits for good.
///
/// Newer kernels let that thread be killed. The test therefore also traces it, which holds it at its
/// exit with its descriptors still open, so that every kernel is left in the same state.
#[test]
fn whoever_may_abort_it_can_end_it_without_the_right_to_unmount() {
    let testbed = Testbed::with_volume(TARN);
    let (elsewhere, withhold) = (testbed.mount(), testbed.scratch().join("withhold"));
    let here = mount_with_shim(&testbed, "withhold_page.c", |it| it.env("WITHHOLD", &withhold));
    elsewhere.run("head -c 64M /dev/zero > file");
    let file = File::open(here.join("file")).unwrap();
    let device = file.metadata().unwrap().dev();
    // It starts now, since an `exec` closes that file. If this test fails, it clears up.
    let script = format!(
        "mount -t fusectl none /sys/fs/fuse/connections; read go
         timeout -s KILL 20 setpriv --bounding-set -sys_admin {TARN} umount {}
         read -t 20 ended || {{ echo 1 > /sys/fs/fuse/connections/{}/abort; false; }}",
        here.path().display(),
        rustix::fs::major(device) << 20 | minor(device),
    );
    let mut owner = Command::new("unshare");
    let mut owner =
        owner.args(["-m", "bash", "-c", &script]).stdin(Stdio::piped()).spawn().unwrap();
    let mut orders = owner.stdin.take().unwrap();

    let threads = format!("/proc/{}/task", here.pid());
    let count = |state: &str| {
        let status = |thread: fs::DirEntry| fs::read_to_string(thread.path().join("status")).ok();
        let all = fs::read_dir(&threads).into_iter().flatten().flatten().filter_map(status);
        let is_in =
            |status: &String| state.chars().any(|it| status.contains(&format!("\nState:\t{it}")));
        all.filter(is_in).fold((0, 0), |(dropping, others), status| {
            match status.starts_with("Name:\tnotification\n") {
                true => (dropping + 1, others),
                false => (dropping, others + 1),
            }
        })
    };
    let fetch_page = |at| fadvise(&file, at, NonZero::new(1), Advice::WillNeed).unwrap();
    fs::write(&withhold, "").unwrap();
    fetch_page(0);
    wait_until("the page is withheld", || !withhold.exists());
    let _change = elsewhere.spawn("echo text >> file");
    wait_until("the drop has begun", || count("D").0 > 0);
    here.signal(Signal::STOP);
    wait_until("the rest have stopped", || count("RSD").1 == 0);
    fetch_page(60 << 20);
    let dropping = HeldAtExit::thread_named("notification", &threads);
    let sentinel = fs::read_to_string(format!("{threads}/{}/children", here.pid())).unwrap();
    kill_process(Pid::from_raw(sentinel.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    here.signal(Signal::KILL);
    wait_until("only the drop is left", || matches!(count("RSDTt"), (1.., 0)));

    writeln!(orders).unwrap();
    assert!(file.metadata().is_err(), "this call waits until the connection has ended");
    dropping.release();
    wait_until("it has ended", || count("RSDt") == (0, 0));
    let _ = writeln!(orders);
    assert!(owner.wait().unwrap().success(), "`tarn umount` did not end it");
}

/// A thread of another process that cannot finish exiting, even after SIGKILL.
struct HeldAtExit(libc::pid_t);

impl HeldAtExit {
    fn thread_named(name: &str, threads: &str) -> Self {
        let has_name = |thread: &fs::DirEntry| {
            fs::read_to_string(thread.path().join("comm")).is_ok_and(|it| it.trim() == name)
        };
        let thread = fs::read_dir(threads).unwrap().flatten().find(has_name).unwrap();
        let id: libc::pid_t = thread.file_name().to_str().unwrap().parse().unwrap();
        let options = libc::PTRACE_O_TRACEEXIT as usize;
        // SAFETY: this request reads and writes no memory.
        assert_eq!(unsafe { libc::ptrace(libc::PTRACE_SEIZE, id, 0usize, options) }, 0);
        Self(id)
    }

    fn release(self) {
        // SAFETY: neither call is given any memory.
        unsafe {
            libc::waitpid(self.0, std::ptr::null_mut(), libc::__WALL);
            libc::ptrace(libc::PTRACE_DETACH, self.0, 0usize, 0usize);
        }
    }
}
