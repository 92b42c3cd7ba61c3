use std::path::Path;

use crate::host::{Host, eventually};

#[test]
fn sockets_outside_are_refused_unless_exempt() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    outsider
        .run("l = listening('stream'); u = bound('datagrams', UDP); a = listening('\\0abstract')");
    outsider.run("e = listening('exempt'); os.symlink(os.path.abspath('stream'), 'link'); listening('dead').close()");
    for refused in [
        "connected('stream')",
        "connected('link')",
        "new('', UDP).sendto(b'a', 'datagrams')",
        "new('', UDP).sendmsg([b'a'], [], 0, 'datagrams')",
    ] {
        assert_eq!(member.ask(refused), "EACCES");
    }
    assert_eq!(*host.refusals.lock(), ["stream", "link", "datagrams"].map(Path::new));
    assert_eq!(member.ask("connected(os.path.abspath('link'))"), "EACCES");
    assert_eq!(
        member.ask("connected('/proc/self/fd/%d/stream' % os.open('.', os.O_PATH))"),
        "EACCES"
    );
    assert_eq!(member.ask("connected('\\0abstract')"), "ECONNREFUSED");
    assert_eq!(member.ask("connected('dead')"), "ECONNREFUSED");
    assert_eq!(member.ask("connected('missing')"), "ENOENT");
    assert_eq!(outsider.ask("silent(l, u, a)"), "True");
    host.hold();
    member.run("connected('exempt').send(b'sign')");
    assert_eq!(outsider.ask("read_all(e.accept()[0])"), "b'sign'");
}

#[test]
fn members_connect_to_each_other_directly() {
    let host = Host::new();
    let (mut server, mut client) = (host.actors().0, host.actors().0);
    server.run("l = listening('socket')");
    host.hold();
    server.run("u = bound('datagrams', UDP); l.listen(); listening('\\0abstract')");
    server.begin("c, peer = l.accept(); peer, c.get_inheritable(), len(socket.recv_fds(c, 1, 1)[1]), u.recv(1)");
    client.run("c = bound('client'); c.connect(os.path.abspath('socket')); socket.send_fds(c, [b'a'], [2])");
    client.run("new('', UDP).sendto(b'b', 'datagrams')");
    assert_eq!(server.answer(), "('client', False, 1, b'b')");
    assert_eq!(
        server.ask("c.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)"),
        client.ask("os.getpid()")
    );
    assert_eq!(server.ask("l.setblocking(False); l.accept()"), "EAGAIN");
}

#[test]
fn what_a_member_tells_an_outsider_who_connects_is_held() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    member.run("os.umask(0); os.chmod('.', 0o777); l = listening('socket')");
    outsider.run("os.setgid(56); os.setuid(1234); c = connected('socket'); c.send(b'ask')");
    assert_eq!(member.ask("c, _ = l.accept(); c.recv(9)"), "b'ask'");
    let peer = "struct.unpack('3i', c.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[1:]";
    assert_eq!(member.ask(peer), "(1234, 56)");
    host.assert_held(&mut member, "c.send(b'answer'); c.close()", &mut outsider, "c");
    assert_eq!(outsider.ask("read_all(c)"), "b'answer'");
}

#[test]
fn a_signal_interrupts_accept() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    let pid = member.ask("l = listening('socket'); signal.signal(signal.SIGUSR1, lambda *_: os.close(-1)); os.getpid()");
    member.begin("l.accept()");
    eventually(|| {
        outsider.ask(&format!("open('/proc/{pid}/syscall').read().split()[0]"))
            == libc::SYS_accept4.to_string()
    });
    outsider.run(&format!("silent(); os.kill({pid}, signal.SIGUSR1)"));
    assert_eq!(member.answer(), "EBADF");
}

#[test]
fn a_server_in_a_namespace_of_its_own_is_held_too() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    member.run(&format!(
        "assert ctypes.CDLL(None).unshare({}) == 0; l = listening('socket')",
        libc::CLONE_NEWNET
    ));
    outsider.run("c = connected('socket')");
    host.assert_held(&mut member, "l.accept()[0].send(b'hello')", &mut outsider, "c");
    assert_eq!(outsider.ask("read_all(c)"), "b'hello'");
}

#[test]
fn listening_on_a_path_is_held() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    host.hold();
    member.run("l = bound('socket')");
    member.begin("l.listen()");
    host.await_waiter();
    assert_eq!(outsider.ask("connected('socket')"), "ECONNREFUSED");
    host.release();
    assert_eq!(member.answer(), "None");
    outsider.run("connected('socket')");
}

#[test]
fn a_datagram_brings_no_descriptor_in() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    member.run("u = bound('datagrams', UDP)");
    outsider.run("c = connected('datagrams', UDP)");
    assert_eq!(outsider.ask("socket.send_fds(c, [b'a'], [2])"), "EPERM");
    outsider.run("c.send(b'b')");
    assert_eq!(member.ask("socket.recv_fds(u, 1, 1)[:2]"), "(b'b', [])");
}
