use std::path::Path;

use crate::host::{Host, eventually};

#[test]
fn sockets_outside_that_cannot_be_held_are_refused_unless_exempt() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    outsider
        .run("l = listening('packets', PACKETS); u = bound('datagrams', UDP); a = listening('\\0abstract')");
    outsider.run("e = listening('exempt'); os.symlink(os.path.abspath('packets'), 'link'); listening('dead').close()");
    for refused in [
        "connected('packets', PACKETS)",
        "connected('link', PACKETS)",
        "new('', UDP).sendto(b'a', 'datagrams')",
        "new('', UDP).sendmsg([b'a'], [], 0, 'datagrams')",
    ] {
        assert_eq!(member.ask(refused), "EACCES");
    }
    assert_eq!(*host.refusals.lock(), ["packets", "link", "datagrams"].map(Path::new));
    assert_eq!(member.ask("connected(os.path.abspath('link'), PACKETS)"), "EACCES");
    assert_eq!(
        member.ask("connected('/proc/self/fd/%d/packets' % os.open('.', os.O_PATH), PACKETS)"),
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
fn closing_a_socket_with_a_path_is_held() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    for (open, kind) in [("listening", "TCP"), ("listening", "PACKETS"), ("bound", "UDP")] {
        let dial = format!("connected('{kind}', {kind}).close()");
        // The socket leaves its first descriptor, as a daemon's does, and dialling has the keeper notice.
        member.run(&format!("l = {open}('{kind}', {kind}).dup(); {dial}"));
        host.hold();
        member.run("l.close()");
        outsider.run(&dial);
        host.await_waiter();
        outsider.run(&dial);
        host.release();
        eventually(|| outsider.ask(&dial) == "ECONNREFUSED");
    }
}

#[test]
fn a_member_never_reaches_a_socket_that_has_been_closed() {
    let host = Host::new();
    let (mut member, _) = host.actors();
    assert_eq!(member.ask("listening('l').close(); connected('l')"), "ECONNREFUSED");
    assert_eq!(
        member.ask("bound('u', UDP).close(); new('', UDP).sendto(b'a', 'u')"),
        "ECONNREFUSED"
    );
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

#[test]
fn a_stream_to_the_outside_is_held_and_carries_no_descriptor() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    let peer = "struct.unpack('3i', c.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[1:]";
    outsider.run(
        "os.umask(0); os.chmod('.', 0o777); os.setgid(7); os.setuid(8); l = listening('socket')",
    );
    member.run("os.setgid(56); os.setuid(1234)");
    host.hold();
    member.begin(&format!("c = connected('socket'); {peer}"));
    host.await_waiter();
    assert_eq!(outsider.ask("silent(l)"), "True");
    host.release();
    assert_eq!(member.answer(), "(8, 7)");
    assert_eq!(outsider.ask(&format!("c, _ = l.accept(); {peer}")), "(1234, 56)");
    assert_eq!(member.ask("c.connect('socket')"), "EISCONN");
    for side in [&mut member, &mut outsider] {
        assert_eq!(side.ask("socket.send_fds(c, [b'x'], [2])"), "EPERM");
    }
    outsider.run("c.send(b'a')");
    assert_eq!(member.ask("socket.recv_fds(c, 1, 1)[:2]"), "(b'a', [])");
    host.assert_held(&mut member, "c.sendmsg([b'b'])", &mut outsider, "c");
    assert_eq!(outsider.ask("socket.recv_fds(c, 1, 1)[:2]"), "(b'b', [])");
    host.assert_held(&mut member, "c.close()", &mut outsider, "c");
    assert_eq!(outsider.ask("read_all(c)"), "b''");
}

#[test]
fn a_member_reaches_only_the_sockets_that_it_could_by_itself() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    outsider.run("os.umask(0); os.chmod('.', 0o755); os.mkdir('private', 0o700); os.mkdir('jail')");
    outsider.run("ls = [listening(name) for name in ('private/socket', 'roots', 'open')]; g = listening('groups')");
    outsider.run("os.chmod('roots', 0o660); os.chmod('groups', 0o660); os.chown('groups', 0, 99)");
    outsider.run("os.symlink(os.path.abspath('open'), 'jail/link')");
    member.run("os.setgroups([99]); os.setgid(56); os.setuid(1234); connected('groups')");
    assert_eq!(member.ask("connected('private/socket')"), "EACCES");
    assert_eq!(member.ask("connected('roots')"), "EACCES");
    let mut jailed = host.actors().0;
    assert_eq!(jailed.ask("os.chdir('jail'); os.chroot('.'); connected('link')"), "EACCES");
    assert_eq!(outsider.ask("silent(*ls), silent(g)"), "(True, False)");
}

#[test]
fn a_full_queue_outside_makes_only_a_blocking_connect_wait() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    outsider.run("l = bound('socket'); l.listen(0); c = connected('socket')");
    assert_eq!(member.ask("c = new(''); c.setblocking(False); c.connect('socket')"), "EAGAIN");
    member.begin("connected('socket').send(b'a')");
    assert_eq!(outsider.ask("silent(); l.accept(); read_all(l.accept()[0])"), "b'a'");
    assert_eq!(member.answer(), "1");
}

#[test]
fn a_sandbox_connects_to_its_own_socket_directly_and_is_held_outside() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    outsider.run("l = listening('outside')");
    member.run(&format!("assert ctypes.CDLL(None).unshare({}) == 0", libc::CLONE_NEWNET));
    member.run("l = listening('own'); o = connected('outside')");
    outsider.run("c, _ = l.accept()");
    let talk = "c = connected('own'); socket.send_fds(c, [b'a'], [2]); \
        assert socket.recv_fds(l.accept()[0], 1, 1)[1]; o.send(b'b')";
    host.assert_held(&mut member, talk, &mut outsider, "c");
    assert_eq!(outsider.ask("c.recv(1)"), "b'b'");
}

#[test]
fn bulk_data_goes_both_ways_at_once_between_senders_that_have_little_room() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    let cramp = "c.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096); c.settimeout(100)";
    outsider.run("l = listening('socket')");
    member.run(&format!("c = connected('socket'); {cramp}; data = os.urandom(32 << 20)"));
    outsider.run(&format!("c, _ = l.accept(); {cramp}"));
    outsider.begin("[c.sendall(part) for part in iter(lambda: c.recv(1 << 20), b'')]; c.close()");
    member.run("background(lambda: (c.sendall(data), c.shutdown(socket.SHUT_WR)))");
    assert_eq!(member.ask("read_all(c) == data"), "True");
}

#[test]
fn megabytes_arrive_unchanged_in_each_direction() {
    let host = Host::new();
    let (mut sender, mut receiver) = host.actors();
    let body = "__import__('random').Random(1).randbytes(16 << 20)";
    receiver.run("l = listening('socket')");
    sender.run("c = connected('socket')");
    receiver.run("c, _ = l.accept()");
    for _ in 0..2 {
        sender.run(&format!("background(lambda: (c.sendall({body}), c.shutdown(socket.SHUT_WR)))"));
        assert_eq!(receiver.ask(&format!("read_all(c) == {body}")), "True");
        std::mem::swap(&mut sender, &mut receiver);
    }
}
