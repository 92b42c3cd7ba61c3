//! Saves that are made during a merge, and merges that are killed. What is asserted holds wherever the merge is caught.

use std::fs;
use std::path::Path;
use std::process::{Child, Stdio};
use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Pid, WaitId, WaitIdOptions, kill_process, waitid};
use tarn_testbed::{Job, Mount, Signal, Testbed};

use crate::{CONFLICT, FORK, ended_with, forked, merge, merge_command, new_testbed, tree};

/// Starts a merge on a slow store, and stops it once `is_due`, unless it has ended by then.
fn catch_merge(testbed: &Testbed, ours: &Mount<'_>, is_due: impl Fn() -> bool) -> Child {
    testbed.set_store(r#"{"latency_ms": "80"}"#);
    let mut command = merge_command(testbed, FORK, ours.path());
    let merge =
        command.arg("--theirs").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (pid, ended) = (Pid::from_child(&merge), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
    while !is_due() && waitid(WaitId::Pid(pid), ended | WaitIdOptions::NOHANG).unwrap().is_none() {
        sleep(Duration::from_millis(2));
    }
    kill_process(pid, Signal::STOP).unwrap();
    waitid(WaitId::Pid(pid), ended | WaitIdOptions::STOPPED).unwrap();
    testbed.set_store(r#"{"latency_ms": "0"}"#);
    merge
}

fn has_name_ending(directory: &Path, ending: &str) -> bool {
    let homes = fs::read_dir(directory).unwrap().map(|it| it.unwrap().path().join(".git"));
    let mut entries = homes.flat_map(fs::read_dir).flatten().flatten();
    entries.any(|it| it.file_name().to_string_lossy().ends_with(ending))
}

/// Writes to each of `paths`, and commits nothing, so that no other mount's `stat` shows it.
fn begin_saves(mount: &Mount<'_>, paths: &str) -> Job {
    let program = r#"
import os, sys, time
for path in sys.argv[1:]: os.write(os.open(path, os.O_WRONLY), b"early")
print(); time.sleep(600)"#;
    let mut job = mount.spawn(&format!("exec python3 -uc '{program}' {paths}"));
    job.line();
    job
}

#[test]
fn a_save_that_another_mount_has_begun_stays() {
    let testbed = &new_testbed(&[]);
    let [ours, theirs] =
        forked(testbed, "mkdir -p tree/sub; echo 0000 | tee edited removed tree/sub/file free");
    theirs.run("echo fork | tee edited free; rm -r removed tree");
    let other = testbed.mount();
    let _saves = begin_saves(&other, "edited removed tree/sub/file");
    assert_eq!(
        merge(testbed, &ours, &["--theirs"], CONFLICT),
        "M free, C edited, C removed, C tree, C tree/sub, C tree/sub/file"
    );
    assert_eq!(
        ours.run("cat edited removed tree/sub/file; echo; ls -A"),
        "earlyearlyearly\nedited\nfree\nremoved\ntree"
    );
    assert_eq!(
        merge(testbed, &ours, &[], CONFLICT),
        "C edited, C removed, C tree, C tree/sub, C tree/sub/file"
    );
}

#[test]
fn a_save_that_is_made_while_it_copies_stops_it() {
    let testbed = &new_testbed(&[]);
    let [ours, theirs] = forked(testbed, "echo 0 >edited");
    theirs.run("echo fork | tee edited added");
    let merge = catch_merge(testbed, &ours, || has_name_ending(ours.path(), ".copying"));
    let is_in_time = ours.run("cat edited") == "0" && !ours.join("added").exists();
    testbed.mount().run("echo saved | tee edited added");
    kill_process(Pid::from_child(&merge), Signal::CONT).unwrap();
    let output = merge.wait_with_output().unwrap();
    assert_eq!(ours.run("cat edited added; ls -A"), "saved\nsaved\nadded\nedited");
    if is_in_time {
        assert_eq!(ended_with(CONFLICT, output), "C added, C edited");
    }
}

#[test]
fn a_file_that_is_being_saved_never_shows_the_copy_even_if_the_merge_is_killed() {
    for signal in [Signal::CONT, Signal::KILL] {
        let testbed = &new_testbed(&[]);
        let [ours, theirs] = forked(testbed, "echo 0000 >file");
        theirs.run("echo fork | tee file added");
        let other = testbed.mount();
        let _saves = begin_saves(&other, "file");
        let mut caught = catch_merge(testbed, &ours, || {
            assert_ne!(fs::read(ours.join("file")).unwrap(), b"fork\n");
            ours.join("added").exists()
        });
        ours.run("echo late >>file");
        kill_process(Pid::from_child(&caught), signal).unwrap();
        caught.wait().unwrap();
        await_locks(&ours);
        assert_eq!(merge(testbed, &ours, &[], CONFLICT), "C file");
        assert_eq!(ours.run("cat file; ls -A"), "earlylate\nadded\nfile");
    }
}

/// The kernel tells a mount of a dead process's last close only in its own time.
fn await_locks(mount: &Mount<'_>) {
    mount.run("find . -maxdepth 3 -name '.tarn-merge-*.lock' -exec flock {} true ';'");
}

#[test]
fn a_killed_merge_is_finished_by_the_next_though_the_fork_has_gone_on() {
    let testbed = &new_testbed(&[]);
    let [ours, theirs] = forked(testbed, "mkdir 0; touch 0/file; chmod 555 0");
    let stages: [&dyn Fn(usize) -> bool; 5] = [
        &|_| has_name_ending(ours.path(), ".lock"),
        &|_| !ours.run("ls -d .tarn-merge-*/.git/.tarn-merge-*/* || :").is_empty(),
        &|stage| ours.join((stage + 1).to_string()).exists(),
        &|stage| !ours.join(stage.to_string()).exists(),
        &|stage| {
            ours.join((stage + 1).to_string()).exists() && !has_name_ending(ours.path(), ".lock")
        },
    ];
    for (stage, is_due) in stages.iter().enumerate() {
        theirs.run(&format!(
            "mv {stage} {}; for name in $(seq 10); do echo {stage} >file$name; done",
            stage + 1
        ));
        let mut caught = catch_merge(testbed, &ours, || is_due(stage));
        caught.kill().unwrap();
        caught.wait().unwrap();
        await_locks(&ours);
        theirs.run("echo again >>file1; rm file2");
        merge(testbed, &ours, &[], 0);
        assert_eq!(tree::read(ours.path()), tree::read(theirs.path()), "stage {stage}");
    }
}
