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

/// Sends a signal, and exits with 0 if both of its ways to make a socket were refused.
#[cfg(target_arch = "x86_64")]
const NARROW_PROGRAM: &str = r#"
static int call(int number, int b, int c, int d) {
    __asm__ volatile("int $0x80" : "+a"(number) : "b"(b), "c"(c), "d"(d) : "memory");
    return number;
}
void _start(void) {
    int stream[] = {1, 1, 0};
    int refused = call(359, 1, 1, 0) == -13 && call(102, 1, (int)stream, 0) == -13;
    call(1, call(37, PID, 15, 0) || !refused, 0, 0);
}"#;

#[test]
#[cfg(target_arch = "x86_64")]
fn a_32_bit_program_runs_with_its_signals_held_and_no_sockets() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    let pid = outsider.ask(ORPHAN);
    let compile =
        r#"echo "$0" | cc -m32 -nostdlib -static -fno-pie -fno-stack-protector -DPID="$1" -xc -"#;
    crate::host::output(host.outside("sh").args(["-c", compile, NARROW_PROGRAM, &pid]));
    host.hold();
    member.begin("subprocess.run('./a.out').returncode");
    host.await_waiter();
    assert_eq!(outsider.ask("silent(w)"), "True");
    host.release();
    assert_eq!(member.answer(), "0");
    assert_eq!(outsider.ask("w.recv(1)"), "b''");
}

#[test]
fn a_message_queue_is_the_machines_and_a_message_is_held() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    let queue = outsider.ask("libc = ctypes.CDLL(None); queue = libc.msgget(0, 0o600); queue");
    let receive = "libc.msgrcv(queue, ctypes.create_string_buffer(16), 8, 0, 0o4000)";
    host.hold();
    member
        .begin(&format!("ctypes.CDLL(None).msgsnd({queue}, struct.pack('l4s', 1, b'done'), 4, 0)"));
    host.await_waiter();
    let early = outsider.ask(receive);
    host.release();
    let heard = [early, member.answer(), outsider.ask(receive)];
    outsider.run("libc.msgctl(queue, 0, None)");
    assert_eq!(heard, ["-1", "0", "4"]);
}
