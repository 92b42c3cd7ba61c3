//! Who belongs to a batch, and what its exit status promises.

use std::fs;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};
use tarn_testbed::{Job, Mount, Signal, VOLUME, in_container, succeed, unprivileged, wait_until};

use crate::{AS_NOBODY, Rig, assert_filled, open_to_all};

/// A batch that does nothing until it is told to, and then runs one more command.
struct Waiting {
    job: Job,
    orders: String,
}

impl Waiting {
    /// It runs `first` at once.
    fn start(rig: &Rig, mount: &Mount<'_>, first: &str) -> Self {
        let orders = format!("{}/orders-{}", rig.testbed.scratch().display(), fastrand::u64(..));
        succeed(Command::new("mkfifo").arg(&orders));
        let mut job = mount.spawn(&format!(
            "{} batch . -- bash -ec '{first}; echo ready; eval $(< {orders})' && echo 0 || echo $?",
            rig.tarn
        ));
        job.line().unwrap();
        Self { job, orders }
    }

    /// Returns the exit status of `tarn batch`.
    fn finish(mut self, last: &str) -> String {
        fs::write(&self.orders, last).unwrap();
        self.job.line().unwrap()
    }
}

#[test]
fn its_closes_do_not_wait_and_all_are_durable_when_it_returns() {
    let rig @ Rig { tarn, fill, testbed } = &Rig::new();
    let mount = testbed.mount();
    assert!(!rig.script_waits(&mount, &format!("{tarn} batch . -- {fill} quick")));
    // On a store this slow, only a real wait can have saved the last of them.
    testbed.set_store(r#"{"latency_ms": "400"}"#);
    mount.run(&format!("{tarn} batch . -- sh -c '{fill} staged; mv staged saved'"));
    mount.crash();
    testbed.set_store(r#"{"latency_ms": "0"}"#);
    assert_filled(&testbed.mount(), "saved");
}

#[test]
fn its_closes_are_seen_at_once_on_other_mounts() {
    let Rig { tarn, testbed, .. } = &Rig::new();
    let [here, there] = testbed.mounts();
    let there = there.join("file");
    let rounds =
        format!("for n in {{1..50}}; do echo $n > file; grep -qx $n {}; done", there.display());
    here.run(&format!("{tarn} batch . -- bash -ec '{rounds}'"));
}

#[test]
fn other_programs_and_its_own_fsyncs_still_wait() {
    let rig @ Rig { fill, testbed, .. } = &Rig::new();
    let mount = testbed.mount();
    let batch = Waiting::start(rig, &mount, ":");
    assert!(rig.script_waits(&mount, &format!("{fill} bystander")));
    assert!(rig.script_waits(&mount, &format!("ulimit -S -x 1000; {fill} limited")));
    let syncing = "for n in {1..200}; do echo $n > $n; sync $n; done";
    assert!(rig.waits(&mount, || assert_eq!(batch.finish(syncing), "0")));
}

#[test]
fn it_covers_descendants_however_they_detach_themselves() {
    let rig @ Rig { tarn, fill, testbed } = &Rig::new();
    let mount = testbed.mount();
    open_to_all(&mount);
    for (position, launcher) in [
        "env -i",
        "setsid --fork",
        "unshare --pid --fork --mount-proc",
        "unshare --user --map-root-user --pid --fork",
        AS_NOBODY,
    ]
    .iter()
    .enumerate()
    {
        // The pipe keeps the batch going until an orphan has finished.
        let script = format!("{tarn} batch . -- sh -c '{launcher} {fill} {position} | cat'");
        assert!(!rig.script_waits(&mount, &script), "{launcher}");
    }
}

#[test]
fn it_needs_neither_root_nor_the_socket_nor_a_powerful_daemon() {
    let rig @ Rig { tarn, fill, testbed } = &Rig::new();
    let mount = testbed.mount_with(|command| unprivileged(without_limits_of_others(command)));
    open_to_all(&mount);
    let container = format!(
        "unshare --pid --fork --mount-proc sh -c \
         'mount -t tmpfs none /run; exec {AS_NOBODY} {tarn} batch . -- {fill} contained'"
    );
    assert!(!rig.script_waits(&mount, &container));
    assert_filled(&mount, "contained");
}

/// The daemon may then not ask for the limits of another user's process, like root in most containers.
fn without_limits_of_others(mount: &mut Command) -> &mut Command {
    let give_up = || Ok(remove_capability_from_bounding_set(CapabilitySet::SYS_RESOURCE)?);
    // SAFETY: it makes one system call.
    unsafe { mount.pre_exec(give_up) }
}

#[test]
fn under_a_daemon_that_cannot_see_its_callers_it_says_so_and_runs_nothing() {
    let Rig { tarn, testbed, .. } = &Rig::new();
    let mount = testbed.mount_with(in_container);
    let said = mount.run(&format!("{tarn} batch . -- echo ran 2>&1 || echo status $?"));
    assert!(said.contains("hostPID") && said.ends_with("status 125"), "{said}");
    assert!(!said.lines().any(|line| line == "ran"), "{said}");
}

#[test]
fn an_inner_batch_saves_its_own_work_and_the_outer_one_carries_on() {
    let rig @ Rig { tarn, fill, testbed } = &Rig::new();
    let mount = testbed.mount();
    let both = format!("{tarn} batch . -- sh -ec '{tarn} batch . -- {fill} inner; {fill} outer'");
    assert!(!rig.script_waits(&mount, &both));

    testbed.set_store(r#"{"latency_ms": "400"}"#);
    let outer = Waiting::start(rig, &mount, &format!("{tarn} batch . -- {fill} saved"));
    mount.crash();
    assert_eq!(outer.finish(":"), "125");
    testbed.set_store(r#"{"latency_ms": "0"}"#);
    assert_filled(&testbed.mount(), "saved");
}

#[test]
fn a_process_that_outlives_its_batch_closes_durably() {
    let rig @ Rig { tarn, fill, testbed } = &Rig::new();
    let mount = testbed.mount();
    let gate = testbed.scratch().join("gate");
    succeed(Command::new("mkfifo").arg(&gate));
    for (ending, status) in [(":", "0"), ("kill -KILL $PPID", "137")] {
        let mut job = mount.spawn(&format!(
            "{tarn} batch . -- sh -c '(cat {}; {fill} {status}; echo done) & {ending}' \
             && echo 0 || echo $?",
            gate.display()
        ));
        assert_eq!(job.line().unwrap(), status);
        // The kernel releases a killed process's directory in the background, ahead of later requests.
        mount.run("ls");
        let resume = || {
            fs::write(&gate, "").unwrap();
            assert_eq!(job.line().unwrap(), "done");
        };
        assert!(rig.waits(&mount, resume), "after `{ending}`");
    }
}

#[test]
fn stores_through_a_mapping_after_the_last_close_are_saved_too() {
    let Rig { tarn, testbed, .. } = &Rig::new();
    let mount = testbed.mount();
    // A child keeps a mapping, so that no release commits the stores before the batch ends.
    let mut job = mount.spawn(&format!(
        r#"head -c 6 /dev/zero > file
           {tarn} batch . -- python3 -c '
import ctypes, mmap, os, time
from ctypes import c_long, c_size_t, c_void_p
libc, file = ctypes.CDLL(None), os.open("file", os.O_RDWR)
libc.mmap.restype = c_void_p
address = libc.mmap(None, c_size_t(6), mmap.PROT_WRITE, mmap.MAP_SHARED, file, c_long(0))
os.close(file)
if os.fork() == 0:
    time.sleep(600)
ctypes.memmove(address, b"mapped", 6)'
           echo saved"#
    ));
    assert_eq!(job.line().unwrap(), "saved");
    mount.crash();
    assert_eq!(testbed.mount().run("cat file"), "mapped");
}

#[test]
fn it_fails_if_the_mount_lapses_even_if_that_has_rejoined() {
    let rig @ Rig { testbed, .. } = &Rig::new();
    let steward = testbed.mount();
    let mount = testbed.mount_with(|command| command.arg("--rejoin"));
    let batch = Waiting::start(rig, &mount, "echo text > file");
    // A mount lapses when one of its locks is given away.
    let mut holder = mount.spawn("flock contested sh -c 'echo held; sleep 600'");
    holder.line().unwrap();
    mount.signal(Signal::STOP);
    steward.run("flock contested true");
    mount.signal(Signal::CONT);
    wait_until("the mount has lapsed", || mount.log().contains("this mount has lapsed"));
    tarn_testbed::succeed(testbed.tarn().arg("rejoin").arg(mount.path()));
    wait_until("it writes again", || fs::write(mount.join("later"), "").is_ok());
    assert_eq!(batch.finish("echo more > other"), "125");
    assert_eq!(Waiting::start(rig, &mount, "echo again > file").finish(":"), "0");
}

#[test]
fn it_fails_if_a_close_failed_even_if_the_command_took_no_notice() {
    let Rig { tarn, testbed, .. } = &Rig::new();
    let [here, there] = testbed.mounts();
    // The append turns out not to fit only when it is committed.
    let said = here.run(&format!(
        r#"{tarn} batch . -- python3 -c '
import os
log = os.open("log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
os.truncate("{}", 2**63 - 1)
print(os.write(log, b"text"))' || echo $?"#,
        there.join("log").display()
    ));
    assert_eq!(said, "4\n125");
}

#[test]
fn a_command_can_join_the_batch_that_it_has_begun() {
    let rig @ Rig { fill, testbed, .. } = &Rig::new();
    let mount = testbed.mount();
    mount.run(&format!("{fill} tree"));
    succeed(testbed.tarn().args(["snapshot", VOLUME, "full"]));
    mount.run("rm -r tree");
    let mut restore = testbed.tarn();
    restore.args(["restore", "--from", "full"]).arg(mount.join("tree"));
    assert!(!rig.waits(&mount, || drop(succeed(&mut restore))));
    assert_filled(&mount, "tree");
}
