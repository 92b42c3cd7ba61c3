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
#[test]
fn whoever_may_abort_it_can_end_it_without_the_right_to_unmount() {
    let testbed = Testbed::with_volume(TARN);
    let (elsewhere, withhold) = (testbed.mount(), testbed.scratch().join("withhold"));
    let here = mount_with_shim(&testbed, "withhold_page.c", |it| it.env("WITHHOLD", &withhold));
    elsewhere.run("head -c 64M /dev/zero > file");
    let file = File::open(here.join("file")).unwrap();
    // It starts now, since an `exec` closes that file. If this test fails, it clears up.
    let script = format!(
        "mount -t fusectl none /sys/fs/fuse/connections; read go
         timeout -s KILL 20 setpriv --bounding-set -sys_admin {TARN} umount {}
         read -t 20 ended || {{ echo 1 > /sys/fs/fuse/connections/{}/abort; false; }}",
        here.path().display(),
        minor(file.metadata().unwrap().dev()),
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
    let sentinel = fs::read_to_string(format!("{threads}/{}/children", here.pid())).unwrap();
    kill_process(Pid::from_raw(sentinel.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    here.signal(Signal::KILL);
    wait_until("only the drop is left", || matches!(count("RSDT"), (1.., 0)));

    writeln!(orders).unwrap();
    wait_until("it has ended", || count("RSD") == (0, 0));
    let _ = writeln!(orders);
    assert!(owner.wait().unwrap().success(), "`tarn umount` did not end it");
}
