use crate::host::Host;

/// Starts an orphan, which is then no descendant of the keeper. `w` ends when it does, and it when `w` does.
const ORPHAN: &str = "w, its = socket.socketpair(); \
    subprocess.run(['setsid', '--fork', 'sh', '-c', 'echo $$ && exec cat'], stdin=its, stdout=its); \
    its.close(); int(w.recv(99))";

#[test]
fn a_signal_to_the_outside_is_held() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    for kill in [
        "os.kill(pid, 15)",
        "os.killpg(pid, 15)",
        "signal.pidfd_send_signal(os.pidfd_open(pid), 15)",
    ] {
        member.run(&format!("pid = {}", outsider.ask(ORPHAN)));
        host.hold();
        member.run("os.kill(pid, 0)");
        member.begin(kill);
        host.await_waiter();
        assert_eq!(outsider.ask("silent(w)"), "True");
        host.release();
        assert_eq!(member.answer(), "None");
        assert_eq!(outsider.ask("w.recv(1)"), "b''");
    }
}

#[test]
fn signals_among_members_are_not_held() {
    let host = Host::new();
    let (mut member, _) = host.actors();
    host.hold();
    for kill in [
        "p.terminate()",
        "os.killpg(p.pid, 15)",
        "signal.pidfd_send_signal(os.pidfd_open(p.pid), 15)",
    ] {
        member.run("p = subprocess.Popen('cat', stdin=subprocess.PIPE, start_new_session=True)");
        assert_eq!(member.ask(&format!("{kill}; p.wait()")), "-15");
    }
    member.run("signal.raise_signal(signal.SIGURG)");
}
