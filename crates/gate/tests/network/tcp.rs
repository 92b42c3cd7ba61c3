use tarn_gate::User;

use crate::host::{ADDRESSES, Host, eventually};

const RESET: &str =
    "c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0)); c.close()";

#[test]
fn a_connection_its_bytes_and_its_end_are_held_on_the_way_out_only() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    for address in ADDRESSES.into_iter().chain(["203.0.113.7", "::ffff:198.51.100.8"]) {
        outsider.run(&format!("l = listening(('{address}', 80))"));
        member.run(&format!("to = ('{address}', 80); c = new(to); c.setblocking(False)"));
        host.assert_held(
            &mut member,
            "assert c.connect_ex(to) == errno.EINPROGRESS",
            &mut outsider,
            "l",
        );
        let source = outsider.ask("c, peer = l.accept(); peer[0]");
        member.run("select.select([], [c], []); c.setblocking(True)");
        assert_eq!(member.ask("c.getsockname()[0]"), source);
        assert_eq!(source == "192.0.2.2", address == "203.0.113.7");
        assert_eq!(member.ask("c.getpeername()[:2] == to"), "True");
        host.assert_held(&mut member, "c.send(b'ask')", &mut outsider, "c");
        assert_eq!(outsider.ask("c.recv(9)"), "b'ask'");
        host.assert_held(&mut member, "c.shutdown(socket.SHUT_WR)", &mut outsider, "c");
        assert_eq!(outsider.ask("c.recv(9)"), "b''");
        host.hold();
        outsider.run("c.send(b'answer'); c.close()");
        assert_eq!(member.ask("read_all(c)"), "b'answer'");
        host.release();
    }
}

#[test]
fn errors_are_the_hosts() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    for address in ADDRESSES {
        assert_eq!(member.ask(&format!("connected(('{address}', 80))")), "ECONNREFUSED");
    }
    assert_eq!(member.ask("connected(('192.0.2.200', 80))"), "ENETUNREACH");
    assert_eq!(member.ask("connected(('2001:db8:9::1', 80))"), "ENETUNREACH");
    assert_eq!(member.ask("bound(('192.0.2.200', 80))"), "EADDRNOTAVAIL");
    outsider.run("l = listening(('127.0.0.1', 80))");
    assert_eq!(member.ask("bound(('0.0.0.0', 80))"), "EADDRINUSE");
}

#[test]
fn resets_go_both_ways() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    outsider.run("l = listening(('127.0.0.1', 80))");
    member.run("c = connected(('127.0.0.1', 80))");
    outsider.run("c, _ = l.accept()");
    host.assert_held(&mut member, RESET, &mut outsider, "c");
    assert_eq!(outsider.ask("c.recv(1)"), "ECONNRESET");
    member.run("c = connected(('127.0.0.1', 80))");
    outsider.run(&format!("c, _ = l.accept(); {RESET}"));
    assert_eq!(member.ask("c.recv(1)"), "ECONNRESET");
}

#[test]
fn a_port_opens_and_closes_outside_only_on_passing_the_gate() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    host.hold();
    member.run("l = listening(('::', 80))");
    host.await_waiter();
    assert_eq!(outsider.ask("connected(('::1', 80))"), "ECONNREFUSED");
    host.release();
    host.pass();
    for (from, to) in [
        ("127.0.0.1", "127.0.0.1"),
        ("198.51.100.7", "192.0.2.1"),
        ("2001:db8:1::7", "2001:db8::1"),
    ] {
        outsider.run(&format!("c = bound(('{from}', 999)); c.connect(('{to}', 80))"));
        assert_eq!(
            member.ask("c, peer = l.accept(); peer[0].removeprefix('::ffff:'), peer[1]"),
            format!("('{from}', 999)")
        );
        host.assert_held(&mut member, "c.send(b'hello')", &mut outsider, "c");
        assert_eq!(outsider.ask("c.recv(9)"), "b'hello'");
    }
    host.assert_held(&mut member, "l.close()", &mut outsider, "connected(('::1', 80))");
    eventually(|| outsider.ask("connected(('::1', 80))") == "ECONNREFUSED");
}

#[test]
fn a_server_is_reached_as_soon_as_it_could_say_so_and_restarts_at_once() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    for address in ["127.0.0.1", "0.0.0.0", "::"].repeat(30) {
        assert_eq!(member.ask("connected(('127.0.0.1', 80))"), "ECONNREFUSED");
        member.run(&format!("l = listening(('{address}', 80))"));
        host.pass();
        outsider.run("c = connected(('127.0.0.1', 80)); c.send(b'hello'); c.close()");
        assert_eq!(
            member.ask("c, _ = l.accept(); got = read_all(c); c.close(); l.close(); got"),
            "b'hello'"
        );
    }
}

#[test]
fn traffic_within_the_run_is_not_held() {
    let host = Host::new();
    let (mut member, _) = host.actors();
    host.hold();
    member.run("l = listening(('::', 80)); u = bound(('::', 53), UDP)");
    for address in &ADDRESSES[..4] {
        let stream = format!("connected(('{address}', 80)).send(b'a'); read_all(l.accept()[0])");
        assert_eq!(member.ask(&stream), "b'a'");
        assert_eq!(
            member.ask(&format!("connected(('{address}', 53), UDP).send(b'b'); u.recv(9)")),
            "b'b'"
        );
    }
}

#[test]
fn a_proxy_listens_on_the_port_that_it_dials_elsewhere() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    // The other machine is played by the host, where the two have to share the port.
    let share = "l = socket.socket(); l.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)";
    outsider.run(&format!("{share}; l.bind(('198.51.100.7', 443)); l.listen()"));
    member.run("before = connected(('198.51.100.7', 443))");
    member.run(&format!("{share}; l.bind(('0.0.0.0', 443)); l.listen()"));
    member.run("after = connected(('198.51.100.7', 443)); before.send(b'1'); after.send(b'2')");
    assert_eq!(outsider.ask("[l.accept()[0].recv(1) for _ in range(2)]"), "[b'1', b'2']");
    assert_eq!(member.ask("silent(l)"), "True");
}

#[test]
fn two_runs_reach_each_other_through_their_gates() {
    let (first, second) = (Host::new(), Host::another_run(None));
    let (mut server, mut client) = (first.actors().0, second.actors().0);
    let port = server.ask("l = socket.socket(); l.listen(); l.getsockname()[1]");
    first.pass();
    client.run(&format!("c = connected(('127.0.0.1', {port}))"));
    first.assert_held(&mut server, "l.accept()[0].send(b'hello')", &mut client, "c");
    assert_eq!(client.ask("read_all(c)"), "b'hello'");
}

#[test]
fn thousands_of_connections_go_each_way() {
    let host = Host::new();
    let (mut client, mut server) = host.actors();
    for port in [80, 81] {
        server.run(&format!("l = listening(('127.0.0.1', {port}))"));
        host.pass();
        server.begin(
            "cs = [l.accept()[0] for _ in range(2000)]; len([c.send(c.recv(9)) for c in cs])",
        );
        client
            .run("cs = [socket.socket() for _ in range(2000)]; [c.setblocking(False) for c in cs]");
        client.run(&format!("[c.connect_ex(('127.0.0.1', {port})) for c in cs]"));
        client.run("[(c.setblocking(True), c.send(b'%d' % n)) for n, c in enumerate(cs)]");
        assert_eq!(client.ask("[int(c.recv(9)) for c in cs] == list(range(2000))"), "True");
        assert_eq!(server.answer(), "2000");
        client.run("del cs");
        server.run("del cs");
        std::mem::swap(&mut client, &mut server);
    }
}

#[test]
fn an_outage_stops_a_sender_and_loses_nothing_even_if_it_exits() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    outsider.run("l = listening(('127.0.0.1', 80))");
    member.run("c = connected(('127.0.0.1', 80)); l = listening(('127.0.0.1', 81))");
    host.hold();
    let sent = member.ask("fill(c, 256 << 20)");
    assert!(sent.parse::<u32>().unwrap() < 128 << 20, "{sent} bytes were taken");
    drop(member);
    host.release();
    outsider.begin("c, _ = l.accept(); len(read_all(c))");
    host.runtime.block_on(host.network.drain());
    drop(host);
    assert_eq!(outsider.answer(), sent);
    outsider.run("listening(('127.0.0.1', 81))");
}

#[test]
fn bulk_data_goes_both_ways_at_once() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    outsider.run("l = listening(('198.51.100.7', 80))");
    member.run("c = connected(('198.51.100.7', 80)); data = os.urandom(64 << 20)");
    outsider.begin("c, _ = l.accept(); [c.sendall(part) for part in iter(lambda: c.recv(1 << 20), b'')]; c.close()");
    member.run("background(lambda: (c.sendall(data), c.shutdown(socket.SHUT_WR)))");
    assert_eq!(member.ask("read_all(c) == data"), "True");
}

#[test]
fn after_a_failed_barrier_nothing_leaves_and_peers_see_no_clean_end() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    outsider.run("to = ('127.0.0.1', 80); l = listening(to); u = bound(to, UDP)");
    member.run("to = ('127.0.0.1', 80); c = connected(to)");
    outsider.run("c, _ = l.accept()");
    host.hold();
    member.run("c.send(b'saved'); c.close(); connected(to, UDP).send(b'saved')");
    member.run(
        "c = new(to); c.setblocking(False); c.connect_ex(to); l = listening(('127.0.0.1', 81))",
    );
    host.fail();
    assert_eq!(outsider.ask("c.recv(9)"), "ECONNRESET");
    assert_eq!(outsider.ask("silent(l, u)"), "True");
    assert_eq!(outsider.ask("connected(('127.0.0.1', 81))"), "ECONNREFUSED");
}

#[test]
fn a_member_gains_no_privilege_from_the_keeper() {
    let (_host, run) = (Host::new(), Host::another_run(Some(User { uid: 1234, gid: 1234 })));
    let (mut member, mut outsider) = run.actors();
    outsider.run("l = listening(('127.0.0.1', 81))");
    member.run("os.setuid(1234); c = connected(('127.0.0.1', 81))");
    assert_eq!(member.ask("bound(('0.0.0.0', 80))"), "EACCES");
    assert_eq!(member.ask("bound(('0.0.0.0', 53), UDP)"), "EACCES");
    let owner =
        "[row[7] for row in map(str.split, open('/proc/net/tcp')) if row[2] == '0100007F:0051']";
    assert_eq!(outsider.ask(owner), "['1234']");
}

#[test]
fn a_download_arrives_whole_and_one_that_is_cut_short_says_so() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    let digest = outsider.ask("l = listening(('127.0.0.1', 80)); data = os.urandom(64 << 20); hashlib.md5(data).hexdigest()");
    for (end, expected) in [("c.close()", &*digest), (RESET, "ECONNRESET")] {
        member.begin("hashlib.md5(read_all(connected(('127.0.0.1', 80)))).hexdigest()");
        outsider.run(&format!("c, _ = l.accept(); c.sendall(data); {end}"));
        assert_eq!(member.answer(), expected);
    }
}

/// The kernel gives up on a closed socket after some minutes, which an outage can outlast.
#[test]
fn what_a_closed_socket_has_yet_to_send_is_taken_during_an_outage_and_survives_a_word_from_the_peer()
 {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    outsider.run("l = listening(('127.0.0.1', 80))");
    member.run("c = connected(('127.0.0.1', 80))");
    host.hold();
    let sent = member.ask("sent = fill(c, 256 << 20); c.close(); sent");
    outsider.run("c, _ = l.accept(); c.send(b'receiving')");
    let is_sending = "any(row.split()[3] == '04' for row in open('/proc/net/tcp'))";
    eventually(|| member.ask(is_sending) == "False");
    host.release();
    assert_eq!(outsider.ask("len(read_all(c))"), sent);
}

#[test]
fn an_urgent_byte_stays_urgent_in_each_direction() {
    let host = Host::new();
    let (mut sender, mut receiver) = host.actors();
    receiver.run("l = listening(('127.0.0.1', 80))");
    sender.run("c = connected(('127.0.0.1', 80))");
    receiver.run("c, _ = l.accept()");
    for _ in 0..2 {
        sender.run("c.send(b'ab!', socket.MSG_OOB); c.send(b'cd'); c.shutdown(socket.SHUT_WR)");
        let hear = "select.select([], [], [c], 60); c.recv(1, socket.MSG_OOB), read_all(c)";
        assert_eq!(receiver.ask(hear), "(b'!', b'abcd')");
        std::mem::swap(&mut sender, &mut receiver);
    }
}

#[test]
fn a_port_that_a_member_has_only_tried_is_free_as_soon_as_it_could_say_so() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    for _ in 0..200 {
        let port = member.ask("bound(('127.0.0.1', 0)).getsockname()[1]");
        host.pass();
        outsider.run(&format!("listening(('127.0.0.1', {port}))"));
    }
}
