//! What holds only for a kill.

use std::fs;
use std::time::Duration;

use tarn_testbed::{Signal, Testbed};

use crate::{Change, Program, TARN, in_both_roles};

#[test]
fn a_descriptor_that_has_lost_writes_fails_for_good_and_the_others_work_after_a_rejoin() {
    in_both_roles(Change::Kill, |testbed, here, there| {
        here.run("echo saved >target");
        let mut program = Program::start(
            testbed,
            here,
            "
            lost, saved = new('draft'), new('other')
            os.write(lost, b'unsaved'); os.write(saved, b'one '); os.fsync(saved)
            pause()
            fails(os.rename, 'draft', 'target'); fails(os.write, saved, b'early'); fails(os.fsync, saved)
            pause()
            fails(os.rename, 'draft', 'target')
            for _ in range(2):
                fails(os.write, lost, b'more'); fails(os.pread, lost, 10, 0); fails(os.fsync, lost)
            fails(os.close, lost)
            os.write(saved, b'two'); os.close(saved)",
        );
        Change::Kill.strike(here);
        program.go_on();
        here.run(&format!("{TARN} rejoin ."));
        program.go_on();
        assert_eq!(there.run("cat draft target other"), "saved\none two");
        here.run("echo anew >draft");
    });
}

#[test]
fn changes_that_had_returned_survive_though_no_store_or_peer_had_them() {
    let testbed = Testbed::with_volume(TARN);
    let mut mount = Change::Kill.mount(&testbed);
    let text = "
        os.mkdir('warm'); pause()
        for number in range(100): os.mkdir(f'warm/{number}')";
    let mut program = Program::start(&testbed, &mount, text);
    testbed.set_store(r#"{"down": true}"#);
    program.go_on();
    mount.kill();
    // Long enough for the first heir to give up.
    std::thread::sleep(Duration::from_secs(6));
    testbed.set_store(r#"{"down": false}"#);
    mount.follow_pid_file();
    mount.run("mkdir warm/new");
    assert_eq!(
        testbed.start_cold([mount]).run("ls -i warm | cut -d' ' -f1 | sort -u | wc -l"),
        "101"
    );
}

#[test]
fn a_writer_that_was_suspended_before_the_kill_resumes() {
    let testbed = Testbed::with_volume(TARN);
    let (steward, mut mount) = (testbed.mount(), Change::Kill.mount(&testbed));
    let text = "
        file = new('file'); fcntl.flock(file, fcntl.LOCK_EX); os.mkdir('made'); pause()
        os.write(file, b'locked'); os.fsync(file); pause()";
    let mut program = Program::start(&testbed, &mount, text);
    mount.signal(Signal::STOP);
    steward.run("touch made/by-another");
    mount.kill_and_await_heir();
    program.go_on();
    assert_eq!(steward.run("flock -n file echo free || cat file"), "locked");
}

#[test]
fn a_lone_writer_that_was_stopped_beyond_its_lease_before_the_kill_lapses() {
    let testbed = Testbed::with_volume(TARN);
    let mut mount = Change::Kill.mount(&testbed);
    let cue = testbed.scratch().join("cue");
    let work = format!("exec 3>file; echo up; until [ -e {} ]; do sleep 0.1; done", cue.display());
    let mut run = mount.spawn(&format!("{TARN} run . -- bash -c '{work}' || echo $?"));
    assert_eq!(run.line().unwrap(), "up");
    mount.signal(Signal::STOP);
    std::thread::sleep(Duration::from_secs(33));
    mount.kill_and_await_heir();
    assert_eq!(run.line().unwrap(), "125");
    assert_eq!(fs::write(mount.join("new"), "").unwrap_err().raw_os_error(), Some(libc::EIO));
}

#[test]
fn a_database_whose_log_has_lost_writes_is_recovered_before_anybody_uses_it() {
    let testbed = Testbed::with_volume(TARN);
    let mut mount = Change::Kill.mount(&testbed);
    let mut program = Program::start(
        &testbed,
        &mount,
        "
        index, log = new('index'), new('log')
        fcntl.lockf(index, fcntl.LOCK_SH); os.write(log, b'a record that the index tells of')
        pause()
        fails(os.pread, index, 1, 0); fails(fcntl.lockf, index, fcntl.LOCK_UN)
        os.close(index); fails(os.close, log)",
    );
    mount.kill_and_await_heir();
    mount.run(&format!("{TARN} rejoin ."));
    let share = "flock --shared index echo shared 2>/dev/null || echo refused";
    assert_eq!(mount.run(share), "refused");
    program.go_on();
    assert_eq!(mount.run(share), "shared");
}

#[test]
fn a_daemon_that_is_asked_to_stop_is_not_replaced() {
    let testbed = Testbed::with_volume(TARN);
    let mut mount = Change::Kill.mount(&testbed);
    mount.kill_and_await_heir();
    mount.run("touch file");
    let sentinel = mount.sentinel().unwrap();
    mount.signal(Signal::TERM);
    let has_ended = || fs::read_link(format!("/proc/{sentinel}/exe")).is_err();
    tarn_testbed::wait_until("its sentinel has ended", has_ended);
    assert!(!mount.join("file").exists());
    assert_eq!(mount.log().matches(": mounted").count(), 2);
}
