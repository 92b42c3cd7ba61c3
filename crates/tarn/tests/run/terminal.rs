//! A run on a terminal: as the login shell, and as a job of one.
//!
//! Typed commands are echoed, so each prints a text that it does not contain, as in `echo up$?`.

use std::os::unix::process::ExitStatusExt;

use tarn_testbed::wait_until;

use crate::pty::Pty;
use crate::{Rig, state_of};

const LOGIN: &str = "tarn run . -- bash --norc -ib";

#[test]
fn a_login_shell_controls_its_jobs_and_follows_the_window() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let mut pty = Pty::login(rig, &mount, LOGIN);
    assert_eq!(pty.expect("ready> "), "");
    pty.press("stty size\r").expect("\n24 200\r\nready> ");
    pty.press("bash -c 'trap \"stty size; exec sed s/^/got:/\" WINCH; echo up$?; await never'\r")
        .expect("up0");
    pty.resize(50, 132);
    pty.expect("50 132\r\n");
    pty.press("one\r").expect("got:one");
    pty.press("\x1a").expect("Stopped");
    pty.press("fg\r").expect("fg\r\n");
    pty.press("two\n").expect("got:two");
    pty.press("\x03").expect("ready> ");
    pty.press("echo status$? >/dev/tty; exit 7\r").expect("status130");
    assert_eq!(pty.wait().code(), Some(7));
    assert!(!pty.is_raw());
}

#[test]
fn a_hang_up_ends_the_shell_and_its_jobs_but_not_what_was_detached() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let mut pty = Pty::login(rig, &mount, LOGIN);
    pty.press("nohup bash -c 'echo >$local/immune; await go; echo late >kept; echo >$local/done' &>/dev/null &\r");
    pty.press("sh -c 'echo $$ >$local/job; exec sleep 600'\r");
    let (job, _) = (rig.line_in("job"), rig.line_in("immune"));
    assert_eq!(pty.hang_up().signal(), Some(libc::SIGHUP));
    wait_until("the job has ended", || state_of(&job) == 'Z');
    rig.touch("go");
    rig.line_in("done");
    assert_eq!(mount.run("cat kept"), "late");
}

#[test]
fn as_a_job_it_stops_and_goes_to_the_background_and_back() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let mut pty = Pty::shell(rig, &mount);
    pty.press("tarn run . -- sed s/^/got:/\n").press("one\n").expect("got:one\r\n");
    pty.press("\x1a").expect("Stopped");
    // It reads, so it stops again.
    pty.press("bg\n").expect("Stopped");
    pty.press("echo shell$?\n").expect("shell0");
    pty.press("fg\n").press("two\n").expect("got:two\r\n");
    pty.press("\x1a").expect("Stopped");
    pty.press("kill %1\n").expect("Terminated");

    pty.press("tarn run . -- sh -c 'echo up$?; sed s/^/got:/' &\n").expect("up0\r\n");
    pty.expect("Stopped");
    pty.press("fg\n").press("three\n").expect("got:three\r\n");
    pty.press("\x04").expect("ready> ");
    pty.press("echo status$?\n").expect("status0");
}

#[test]
fn an_interrupt_also_ends_the_script_that_started_it() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    for rest in ["", "| cat"] {
        let script =
            format!("bash -c 'tarn run . -- sh -c \"echo up; exec sleep 600\" {rest}; exit 0'");
        let mut pty = Pty::login(rig, &mount, &script);
        pty.expect("up\r\n");
        assert_eq!(pty.press("\x03").wait().signal(), Some(libc::SIGINT), "{rest}");
        assert!(!pty.is_raw());
    }
}

#[test]
fn in_a_pipeline_it_takes_the_keyboard_only_if_its_command_reads_it() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let mut pty = Pty::shell(rig, &mount);
    let pager =
        "(read line; echo page$line; read key </dev/tty; echo pager:$key; touch $local/quit)";
    pty.press(&format!("tarn run . -- bash -c 'echo 1; await quit; echo error$? >&2' | {pager}\n"))
        .expect("page1");
    assert!(!pty.is_raw());
    pty.press("q\n").expect("pager:q\r\nerror0\r\nready> ");
    pty.press(
        "tarn run . -- bash -c 'read -sp word$?: word </dev/tty; echo $word' </dev/null | rev\n",
    )
    .expect("word0:");
    assert_eq!(pty.press("secret\r").expect("terces\r\n"), "");
}

#[test]
fn a_full_screen_program_exchanges_every_byte_unchanged() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let keys: String = (0..128u8).map(char::from).cycle().take(2048).collect();
    let mut pty = Pty::login(
        rig,
        &mount,
        "tarn run . -- sh -c 'stty raw -echo; printf up; head -c 2048; printf end'",
    );
    pty.expect("up");
    assert_eq!(pty.press(&keys).expect("end"), keys);
    assert!(pty.wait().success() && !pty.is_raw());
}

#[test]
fn what_was_typed_ahead_arrives_with_its_end_of_file() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let mut pty = Pty::login(rig, &mount, "bash -c 'await go; exec tarn run . -- wc -c'");
    pty.press("early\n\x04").expect("early\r\n");
    rig.touch("go");
    pty.expect("6\r\n");
}

#[test]
fn when_the_mount_dies_nothing_more_is_shown_and_the_terminal_is_restored() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let script = "echo up >file; echo up; await go; echo lost >file; echo saved >/dev/tty; echo >$local/said; read";
    let mut pty = Pty::login(rig, &mount, &format!("tarn run . -- bash -c '{script}'"));
    pty.expect("up\r\n");
    rig.testbed.set_store(r#"{"down": true}"#);
    rig.touch("go");
    rig.line_in("said");
    mount.crash();
    assert_eq!(pty.expect("Error: the run was ended"), "");
    assert_eq!(pty.wait().code(), Some(125));
    assert!(!pty.is_raw());
    rig.testbed.set_store(r#"{"down": false}"#);
}

#[test]
fn a_child_gets_the_keyboard_though_the_command_ignores_the_signal_that_asks_for_it() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let mut pty = Pty::shell(rig, &mount);
    pty.press("tarn run . -- timeout 600 sh -c 'echo up$? >&2; head -1' | rev\n").expect("up0");
    // The echo leaves by the terminal and the line by the pipe, in either order.
    pty.press("typed\n").expect("depyt\r\n");
    pty.expect("ready> ");
}
