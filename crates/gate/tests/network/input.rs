//! What a member hears from outside waits to be admitted. The reproducers in `cached` have the other channels.

use std::cell::RefCell;

use crate::host::Host;

#[test]
fn the_outcome_of_a_call_to_the_outside_waits() {
    let _host = Host::new();
    let run = Host::another_run_holding_input();
    let (member, mut outsider) = run.actors();
    let member = RefCell::new(member);
    outsider.run("t = listening(('127.0.0.1', 80)); l = listening('socket')");
    for (call, outcome) in [
        ("kept.append(connected(('127.0.0.1', 80)))", "0"),
        ("kept.append(connected('socket'))", "0"),
        ("connected(('127.0.0.1', 81))", "111"),
        (
            "kept.append(connected(('127.0.0.1', 81), UDP)), kept[-1].send(b'?'), kept[-1].recv(1)",
            "111",
        ),
    ] {
        let caller = || member.borrow_mut();
        caller().run("kept = globals().get('kept', [])");
        caller().run("pool = importlib.import_module('concurrent.futures').ThreadPoolExecutor()");
        run.while_input_waits(
            || caller().run(&format!("call = pool.submit(lambda: ({call}))")),
            || assert_eq!(caller().ask("silent(); call.done()"), "False", "`{call}` was not held"),
        );
        assert_eq!(caller().ask("getattr(call.exception(), 'errno', 0)"), outcome, "{call}");
    }
}

/// The reader is slow, so that the keeper always finds more, and never leaves its quick way of moving bulk.
#[test]
fn every_mebibyte_of_a_download_is_admitted() {
    let _host = Host::new();
    let run = Host::another_run_holding_input();
    let (mut member, mut outsider) = run.actors();
    outsider.run("l = listening(('127.0.0.1', 80))");
    member.run("c = connected(('127.0.0.1', 80)); pause = importlib.import_module('time').sleep");
    outsider.run("c = l.accept()[0]; background(lambda: (c.sendall(bytes(200 << 20)), c.close()))");
    let download = "sum(iter(lambda: pause(0.005) or len(c.recv(1 << 20, socket.MSG_WAITALL)), 0))";
    assert_eq!(member.ask(download), (200 << 20).to_string());
    assert!(run.admissions() >= 200, "there were {} admissions", run.admissions());
}
