//! What the command inherits, when that is no terminal.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use insta::assert_snapshot;

use crate::Rig;

#[test]
fn pipelines_carry_every_byte_in_order_and_break_as_usual() {
    let rig = &Rig::new();
    let said = rig.run(&rig.testbed.mount(), r#"
        seq 3000000 | tarn run . -- cat | cmp - <(seq 3000000)
        tarn run . -- bash -c 'for n in {1..999..2}; do echo $n; echo $((n + 1)) >&2; done' 2>&1 | cmp - <(seq 1000)
        tarn run . -- yes | head -1 || echo "${PIPESTATUS[0]}"
        tarn run . -- bash -c 'exec >&-; await end' | { cat; echo ended early; touch $local/end; }"#);
    assert_eq!(said, "y\n141\nended early");
}

#[test]
fn input_is_read_no_further_than_the_command_reads_it() {
    let rig = &Rig::new();
    let said = rig.run(
        &rig.testbed.mount(),
        r#"
        middle() { read; tarn run . -- bash -c 'read line; echo -n "inside $line, "'; cat; }
        seq 3 | tee file $local/file | middle
        middle <file; middle <$local/file; middle <>$local/file
        tarn run . -- wc -c <&-"#,
    );
    assert_eq!(said, "inside 2, 3\n".repeat(4) + "0");
}

#[test]
fn a_file_that_is_its_input_cannot_be_written() {
    let rig = &Rig::new();
    let said = rig.run(
        &rig.testbed.mount(),
        "echo old >$local/file
        tarn run . -- sh -c 'echo new >&0' <>$local/file 2>/dev/null || cat $local/file",
    );
    assert_eq!(said, "old");
}

#[test]
fn redirections_are_complete_when_it_returns_and_those_on_the_volume_are_durable() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    rig.testbed.set_store(r#"{"latency_ms": "200"}"#);
    let said = rig.run(
        &mount,
        "
        { echo 1; tarn run . -- echo 2; echo 3; } >$local/out
        tarn run . -- sh -c 'echo 4 >&7; echo 5 >/dev/fd/7' 7>&1 >/dev/null | cat >>$local/out
        cat $local/out
        tarn run . -- sh -c 'echo out; test -f /dev/stdout && echo error >&2' &>'a log'",
    );
    assert_eq!(said, "1\n2\n3\n4\n5");
    mount.crash();
    rig.testbed.set_store(r#"{"latency_ms": "0"}"#);
    assert_eq!(rig.testbed.mount().run("cat 'a log'"), "out\nerror");
}

#[test]
fn what_cannot_be_held_or_written_is_an_error() {
    let rig = &Rig::new();
    let said = rig.run(
        &rig.testbed.mount(),
        "
        tarn run . -- flock 9 9>$local/lock 2>/dev/null && echo locked a pipe
        mkfifo $local/both
        tarn run . -- echo ran 5<>$local/both || echo $?
        tarn run . --pass-fd 5 -- sh -c 'test -p /dev/fd/5 && echo passed' 5<>$local/both
        prlimit --fsize=2 tarn run . -- echo text >$local/small || echo $?",
    );
    assert_snapshot!(said, @"
    Error: cannot begin a run: descriptor 5 cannot be held, because it is open for both reading and writing
    Hint: Close it with 5>&-, or let it through with --pass-fd 5.
    125
    passed
    Error: cannot write the command's output to descriptor 1: File too large
    125
    ");
}

#[test]
fn a_socket_serves_as_both_streams_and_the_caller_can_go_on_using_it() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let tcp =
        [TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0];
    let unix = <[_; 2]>::from(UnixStream::pair().unwrap());
    for ends in [tcp.map(OwnedFd::from), unix.map(OwnedFd::from)] {
        let [mut ours, mut theirs] = ends.map(UnixStream::from);
        let copy = || OwnedFd::from(theirs.try_clone().unwrap());
        let mut run = rig
            .command(&mount, "test -S /dev/stdout && rev")
            .stdin(copy())
            .stdout(copy())
            .spawn()
            .unwrap();
        ours.write_all(b"olleh\n").unwrap();
        ours.shutdown(Shutdown::Write).unwrap();
        assert!(run.wait().unwrap().success());
        theirs.write_all(b"after").unwrap();
        drop(theirs);
        let mut heard = String::new();
        ours.read_to_string(&mut heard).unwrap();
        assert_eq!(heard, "hello\nafter");
    }
}

#[test]
fn a_datagram_socket_outside_is_refused_by_name_unless_it_is_passed() {
    let rig = &Rig::new();
    let _agent = std::os::unix::net::UnixDatagram::bind(rig.local("agent")).unwrap();
    let said = rig.run(
        &rig.testbed.mount(),
        r#"
        dial="import socket; print(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).connect_ex('$local/agent'))"
        tarn run . -- python3 -c "$dial" 2>$local/errors; sed "s|$local/||" $local/errors
        tarn run . --pass-socket $local/agent -- python3 -c "$dial""#,
    );
    assert_snapshot!(said, @r#"
    13
    Warning: refused "agent", a socket outside the run. `tarn run --pass-socket` allows one.
    0
    "#);
}

#[test]
fn a_socket_that_is_only_the_output_is_not_read() {
    let rig = &Rig::new();
    let mount = rig.testbed.mount();
    let (mut ours, theirs) = UnixStream::pair().unwrap();
    ours.write_all(b"for the caller").unwrap();
    ours.shutdown(Shutdown::Write).unwrap();
    let output = OwnedFd::from(theirs.try_clone().unwrap());
    assert!(rig.command(&mount, "echo out").stdout(output).status().unwrap().success());
    assert_eq!(std::io::read_to_string(theirs).unwrap(), "for the caller");
    assert_eq!(std::io::read_to_string(ours).unwrap(), "out\n");
}
