//! On a machine that has run out of threads, a daemon waits, or does not start.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::thread;
use std::time::Duration;

use tarn_testbed::{Mount, Testbed, VOLUME, wait_until};

use crate::{TARN, build_shim, mount_with_shim};

#[test]
fn a_running_daemon_carries_on_and_what_needs_a_thread_waits() {
    let testbed = Testbed::with_volume(TARN);
    let (elsewhere, refusals) = (testbed.mount(), testbed.scratch().join("refusals"));
    let here = mount_with_shim(&testbed, "few_threads.c", |it| it.env("NO_THREADS", &refusals));
    elsewhere.run("touch file");
    let mut file = File::open(here.join("file")).unwrap();
    // Spare threads end meanwhile.
    thread::sleep(Duration::from_secs(2));
    fs::write(&refusals, "").unwrap();
    let sum = elsewhere.run("head -c 3M /dev/urandom | tee large | cksum");
    assert_eq!(here.run("cksum < large; cp large copy"), sum);
    assert_eq!(elsewhere.run("cksum < copy"), sum);

    elsewhere.run("echo text > file");
    fs::write(&refusals, "").unwrap();
    let seek = thread::spawn(move || file.seek(SeekFrom::End(0)).unwrap());
    let refused = || fs::metadata(&refusals).unwrap().len();
    wait_until("it has tried for a while", || seek.is_finished() || refused() > 100);
    assert!(!seek.is_finished(), "the kernel's size was not checked");
    fs::remove_file(&refusals).unwrap();
    assert_eq!(seek.join().unwrap(), 5);
    testbed.start_cold([here, elsewhere]);
}

/// The tasks are the daemon's threads and its sentinel.
#[test]
fn an_idle_mount_has_four_tasks_and_needs_no_other_to_answer_or_to_look_up_a_name() {
    let testbed = Testbed::with_volume(TARN);
    let (elsewhere, refusals) = (testbed.mount(), testbed.scratch().join("refusals"));
    let by_name = testbed.endpoint().replace("127.0.0.1", "localhost");
    let here = mount_with_shim(&testbed, "few_threads.c", |it| {
        it.env("NO_THREADS", &refusals).env("AWS_ENDPOINT_URL", &by_name)
    });
    let tasks = |mount: &Mount| {
        let threads = fs::read_dir(format!("/proc/{}/task", mount.pid())).unwrap().count();
        let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", mount.pid()));
        threads + children.unwrap().split_whitespace().count()
    };
    wait_until("both are down to four tasks", || tasks(&here) <= 4 && tasks(&elsewhere) <= 4);
    fs::write(&refusals, "").unwrap();
    let sum = elsewhere.run("head -c 3M /dev/urandom | tee large | cksum");
    // Closes that overlap need new connections to the store.
    assert_eq!(here.run("for n in {1..8}; do cp large copy$n & done; wait; cksum < large"), sum);
    assert_eq!(elsewhere.run("cksum < copy8"), sum);
    assert_ne!(fs::metadata(&refusals).unwrap().len(), 0);
    testbed.start_cold([here, elsewhere]);
}

#[test]
fn a_mount_works_or_says_why_not() {
    let testbed = Testbed::with_volume(TARN);
    let (shim, tree) = (build_shim(&testbed, "few_threads.c"), testbed.scratch().join("tree"));
    fs::create_dir(&tree).unwrap();
    for threads in 0.. {
        let mut mount = testbed.tarn();
        mount.env("LD_PRELOAD", &shim).env("THREADS_MAX", threads.to_string());
        mount.args(["mount", VOLUME, "tree", "--listen", "127.0.0.1:0", "--cache-dir", "cache"]);
        let output = mount.args(["--log-file", "log"]).output().unwrap();
        let log = fs::read_to_string(testbed.scratch().join("log")).unwrap();
        assert!(!log.contains("panicked"), "{log}");
        if output.status.success() {
            fs::write(tree.join("file"), "text").unwrap();
            assert!(testbed.tarn().args(["umount", "tree"]).status().unwrap().success());
            break;
        }
        assert!(String::from_utf8_lossy(&output.stderr).contains("thread"), "{output:?}");
        assert!(fs::read_dir(&tree).is_ok(), "a dead mount is left with {threads} threads");
    }
    assert_eq!(testbed.mount().run("cat file"), "text");
}
