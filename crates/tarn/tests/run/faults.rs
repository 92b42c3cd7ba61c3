//! Outages, and the deaths of the daemon, the front and the keeper.

use std::fs::{self, File};
use std::process::Child;

use rustix::process::{Pid, Signal, kill_process};
use tarn_testbed::{Mount, wait_until};

use crate::{Rig, state_of};

/// A run that has closed a file during an outage, and has said so.
struct Held<'a> {
    rig: &'a Rig,
    front: Child,
    keeper: String,
    /// The command, and a program that has detached itself.
    members: [String; 2],
}

impl<'a> Held<'a> {
    fn start(rig: &'a Rig, mount: &Mount<'_>, then: &str) -> Self {
        let script = format!(
            "setsid -f bash -c 'echo $$ >$local/detached; await end' &>/dev/null
             echo old >file; echo up; await go
             echo new >file; echo saved; echo $PPID >$local/keeper; echo $$ >$local/command; {then}"
        );
        let output = File::create(rig.local("output")).unwrap();
        let front = rig.command(mount, &script).stdout(output).spawn().unwrap();
        rig.line_in("output");
        rig.testbed.set_store(r#"{"down": true}"#);
        rig.touch("go");
        let members = ["command", "detached"].map(|name| rig.line_in(name));
        Self { rig, front, keeper: rig.line_in("keeper"), members }
    }

    /// Checks that every process ends, and that nothing has left. Returns the front's exit code.
    fn ends_silently(mut self) -> Option<i32> {
        let status = self.front.wait().unwrap();
        for process in self.members.iter().chain([&self.keeper]) {
            wait_until("the run's processes have ended", || state_of(process) == 'Z');
        }
        assert_eq!(self.rig.line_in("output"), "up");
        self.rig.testbed.set_store(r#"{"down": false}"#);
        status.code()
    }
}

#[test]
fn in_an_outage_output_waits_in_bounded_memory_and_then_all_arrives() {
    const BYTES: u64 = 200_000_000;
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let mut held = Held::start(rig, &mount, &format!("exec head -c {BYTES} /dev/zero"));
    let figure = |pid: &str, file: &str, name: &str| -> u64 {
        let text = fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap();
        text.split_once(name).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
    };
    let mut written = 0;
    wait_until("the writer is held up", || {
        let before = std::mem::replace(&mut written, figure(&held.members[0], "io", "wchar:"));
        written > 16_000_000 && written == before
    });
    assert_eq!(rig.line_in("output"), "up");
    rig.testbed.set_store(r#"{"down": false}"#);
    assert!(held.front.wait().unwrap().success());
    assert!(figure(&held.keeper, "status", "VmHWM:") < 64 << 10);
    assert_eq!(rig.local("output").metadata().unwrap().len(), "up\nsaved\n".len() as u64 + BYTES);
    rig.touch("end");
}

#[test]
fn a_close_that_is_lost_is_never_told_of_even_by_the_exit_status() {
    for then in ["await end", "exit 0"] {
        let rig = &Rig::new();
        let mount = rig.testbed.mount();
        let held = Held::start(rig, &mount, then);
        mount.crash();
        assert_eq!(held.ends_silently(), Some(125));
    }
}

#[test]
fn a_silent_run_is_ended_when_its_mount_dies() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let mut front = rig.command(&mount, "echo $$ >$local/command; exec sleep 600").spawn().unwrap();
    let command = rig.line_in("command");
    mount.crash();
    assert_eq!(front.wait().unwrap().code(), Some(125));
    wait_until("the command has ended", || state_of(&command) == 'Z');
}

#[test]
fn in_an_outage_it_can_be_killed_or_terminated() {
    for (signal, code) in [(Signal::KILL, None), (Signal::TERM, Some(125))] {
        let rig = &Rig::new();
        let mount = rig.testbed.mount();
        let held = Held::start(rig, &mount, "await end");
        kill_process(Pid::from_child(&held.front), signal).unwrap();
        assert_eq!(held.ends_silently(), code);
    }
}

#[test]
fn if_the_keeper_is_killed_the_front_ends_the_run() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let held = Held::start(rig, &mount, "await end");
    kill_process(Pid::from_raw(held.keeper.parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    assert_eq!(held.ends_silently(), Some(125));
}

#[test]
fn a_lapse_ends_it_and_releases_nothing_though_the_store_is_back() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let held = Held::start(rig, &mount, "await end");
    mount.signal(Signal::STOP);
    rig.testbed.set_store(r#"{"down": false}"#);
    // A daemon that is stopped for over 30 s with unsaved changes lapses.
    std::thread::sleep(std::time::Duration::from_secs(33));
    mount.signal(Signal::CONT);
    assert_eq!(held.ends_silently(), Some(125));
}
