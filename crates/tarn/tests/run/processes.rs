//! Exit statuses, signals, programs left behind, and runs within runs.

use std::os::unix::process::{CommandExt, ExitStatusExt};

use insta::assert_snapshot;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tarn_testbed::wait_until;

use crate::{Rig, state_of};

#[test]
fn it_ends_as_its_command_does() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let run = |script: &str| rig.command(&mount, script).status().unwrap();
    assert_eq!(run("exit 7").code(), Some(7));
    for signal in [libc::SIGTERM, libc::SIGPIPE, libc::SIGKILL] {
        assert_eq!(run(&format!("kill -{signal} $$")).signal(), Some(signal));
    }
    let said = rig.run(
        &mount,
        "
        tarn run /proc -- echo ran || echo $?
        tarn run . -- no-such-command || echo $?
        tarn run . -- / || echo $?",
    );
    assert_snapshot!(said, @"
    Error: cannot begin a run: /proc is not inside a mounted volume
    Hint: `findmnt -t fuse.tarn,fuseblk.tarn` lists the mounts.
    125
    Error: cannot run the command: no-such-command: No such file or directory
    127
    Error: cannot run the command: /: Permission denied
    126
    ");
}

#[test]
fn the_command_inherits_what_it_would_have_and_no_more() {
    let rig = &Rig::new();
    rig.run(&rig.testbed.mount(), r#"
        ulimit -Sn 300; trap '' HUP
        for look in "grep -E ^Sig(Blk|Ign)|NoNewPrivs|Umask /proc/self/status" "ls /proc/self/fd" "prlimit -n"; do
            [ "$($look)" = "$(tarn run . -- $look)" ] || { tarn run . -- $look; exit 1; }
        done"#);
}

#[test]
fn a_signal_reaches_the_command_alone_or_its_whole_group_as_it_was_sent() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let script = "trap 'echo >$local/heard' TERM; sh -c 'echo $$ >$local/child; exec sleep 600' & wait; wait";
    let without_terminal = || Ok(rustix::process::setsid().map(drop)?);
    // SAFETY: it makes one system call.
    let mut run =
        unsafe { rig.command(&mount, script).pre_exec(without_terminal).spawn() }.unwrap();
    let child = rig.line_in("child");
    kill_process(Pid::from_child(&run), Signal::TERM).unwrap();
    rig.line_in("heard");
    assert_ne!(state_of(&child), 'Z');
    kill_process_group(Pid::from_child(&run), Signal::USR1).unwrap();
    assert_eq!(run.wait().unwrap().signal(), Some(libc::SIGUSR1));
    wait_until("the child has ended", || state_of(&child) == 'Z');
}

#[test]
fn programs_left_behind_live_on_and_keep_open_only_what_they_have() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let mut job = rig.spawn(&mount, r#"
        exec 3>&1
        echo "$(tarn run . -- bash -c 'setsid bash -c "await go; echo late >kept; echo late >&3" &>/dev/null & echo $PPID')""#);
    let keeper = job.line().unwrap();
    assert_ne!(state_of(&keeper), 'Z');
    rig.testbed.set_store(r#"{"latency_ms": "400"}"#);
    rig.touch("go");
    assert_eq!(job.line().unwrap(), "late");
    mount.crash();
    rig.testbed.set_store(r#"{"latency_ms": "0"}"#);
    assert_eq!(rig.testbed.mount().run("cat kept"), "late");
}

#[test]
fn the_keeper_ends_with_the_last_member() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let keeper = rig.run(&mount, "tarn run . -- bash -c 'await go & echo $PPID >$local/keeper' >/dev/null 2>&1; cat $local/keeper");
    assert_ne!(state_of(&keeper), 'Z');
    rig.touch("go");
    wait_until("the keeper has ended", || state_of(&keeper) == 'Z');
}

#[test]
fn runs_batches_and_other_commands_work_inside_and_no_close_waits() {
    let rig = &Rig::new();
    let [mount, other] = rig.testbed.mounts();
    let puts = || rig.testbed.vitals(&mount)["store"]["puts"].as_u64().unwrap();
    for wrappers in [
        "run . --",
        "run . -- tarn run . --",
        "run . -- tarn batch . --",
        "batch . -- tarn run . --",
    ] {
        let before = puts();
        let script = format!(
            "tarn {wrappers} bash -c 'for n in {{1..200}}; do echo $n >$n; done; exit 3' || echo $?"
        );
        assert_eq!(rig.run(&mount, &script), "3");
        assert!(puts() - before < 200, "{wrappers}");
    }
    assert_eq!(rig.run(&mount, "tarn run . -- tarn status . >/dev/null"), "");
    let said =
        rig.run(&mount, &format!("tarn run . -- tarn run {} -- echo ran", other.path().display()));
    assert_snapshot!(said, @"
    Warning: every close will wait for the store, because another run or the container's runtime already supervises this process.
    ran
    ");
}

#[test]
fn nothing_can_be_mounted_inside() {
    let rig = &Rig::new();
    let store = format!(
        "AWS_ENDPOINT_URL={} AWS_ACCESS_KEY_ID=a AWS_SECRET_ACCESS_KEY=b",
        rig.testbed.endpoint()
    );
    let script = &format!(
        "tarn run . -- env -i {store} $local/tarn mount s3://bucket/volume $local/nowhere || echo $?"
    );
    assert_snapshot!(rig.run(&rig.testbed.mount(), script), @"
    Error: cannot mount inside a run
    Hint: Mount first, and then start the run.
    1
    ");
}

#[test]
fn a_peer_that_reads_only_after_the_run_and_its_mount_have_ended_gets_every_byte() {
    upload_to_a_late_reader("tarn run");
}

fn upload_to_a_late_reader(launcher: &str) {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = server.local_addr().unwrap().port();
    let upload = format!(
        "import contextlib, socket
client, sent = socket.create_connection(('127.0.0.1', {port})), 0
client.settimeout(1)
with contextlib.suppress(TimeoutError):
    while True: sent += client.send(bytes(1 << 16))
print(sent)"
    );
    let sent = rig.run(&mount, &format!("{launcher} . -- python3 -c \"{upload}\""));
    mount.unmount();
    let got = std::io::copy(&mut server.accept().unwrap().0, &mut std::io::sink()).unwrap();
    assert_eq!(got.to_string(), sent);
}

#[test]
fn a_peer_that_reads_only_after_the_runs_container_has_ended_gets_every_byte() {
    upload_to_a_late_reader("unshare --pid --fork --mount-proc sh -c '\"$@\"; exit' - tarn run");
}
