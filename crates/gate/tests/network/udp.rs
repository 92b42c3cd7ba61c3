use crate::host::{ADDRESSES, Host, eventually};

#[test]
fn a_datagram_is_held_and_its_answer_is_not() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    let sends = [
        "u = connected(to, UDP); u.send(b'ask')",
        "u = new(to, UDP); u.sendto(b'ask', to)",
        "u = new(to, UDP); u.bind(('', 0)); u.sendmsg([b'ask'], [], 0, to)",
        "u = new(to, UDP); u.bind(('', 0)); u.connect(to); u.send(b'ask')",
    ];
    for address in ADDRESSES.into_iter().chain(["203.0.113.7", "::ffff:198.51.100.8"]) {
        outsider.run(&format!("u = bound(('{address}', 53), UDP)"));
        member.run(&format!("to = ('{address}', 53)"));
        for send in sends {
            host.assert_held(&mut member, send, &mut outsider, "u");
            assert_eq!(outsider.ask("got, peer = u.recvfrom(9); got"), "b'ask'");
            host.hold();
            outsider.run("u.sendto(bytes(60000), peer)");
            assert_eq!(
                member.ask("got, peer = u.recvfrom(65536); len(got), peer[:2] == to"),
                "(60000, True)"
            );
            host.release();
        }
    }
}

#[test]
fn a_closed_port_is_reported() {
    let host = Host::new();
    let (mut member, _) = host.actors();
    for address in ADDRESSES.into_iter().chain(["::ffff:198.51.100.8"]) {
        for bind in ["pass", "u.bind(('', 0))"] {
            let ask = format!(
                "to = ('{address}', 53); u = new(to, UDP); {bind}; u.connect(to); u.send(b'ask'); u.recv(9)"
            );
            assert_eq!(member.ask(&ask), "ECONNREFUSED", "{ask}");
        }
    }
}

#[test]
fn a_server_answers_from_the_address_that_was_asked_and_frees_its_port() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    let asks_address = [(libc::SOL_IP, libc::IP_PKTINFO), (libc::SOL_IPV6, libc::IPV6_RECVPKTINFO)];
    for (any, (level, option)) in ["0.0.0.0", "::"].into_iter().zip(asks_address) {
        member.run(&format!("u = bound(('{any}', 53), UDP); u.setsockopt({level}, {option}, 1)"));
        outsider
            .run("u = bound(('198.51.100.7', 0), UDP); u.connect(('192.0.2.2', 53)); u.send(b'')");
        host.assert_held(
            &mut member,
            "_, at, _, to = u.recvmsg(9, 99); u.sendmsg([b'answer'], at, 0, to); u.close()",
            &mut outsider,
            "u",
        );
        assert_eq!(outsider.ask("u.recv(9)"), "b'answer'");
    }
    eventually(|| outsider.ask("u = bound(('0.0.0.0', 53), UDP); 'free'") == "free");
    assert_eq!(member.ask("bound(('127.0.0.1', 53), UDP)"), "EADDRINUSE");
}

#[test]
fn a_forwarder_is_not_asked_its_own_questions() {
    let host = Host::new();
    let (mut member, _) = host.actors();
    host.hold();
    member.run("u = bound(('::', 53), UDP)");
    for address in &ADDRESSES[4..] {
        assert_eq!(
            member.ask(&format!("connected(('{address}', 53), UDP).send(b'ask'); silent(u)")),
            "True"
        );
    }
}

#[test]
fn the_datagrams_of_one_call_stay_apart_and_outlive_their_socket() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    outsider.run("u = bound(('198.51.100.7', 443), UDP)");
    member.run("UDP_SEGMENT = 103; u = connected(('198.51.100.7', 443), UDP); u.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 2)");
    host.assert_held(&mut member, "u.send(b'aabbc'); u.close()", &mut outsider, "u");
    assert_eq!(outsider.ask("[u.recv(9) for _ in range(3)]"), "[b'aa', b'bb', b'c']");
}

#[test]
fn a_flood_in_an_outage_is_dropped_past_a_bound() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    outsider.run("u = bound(('127.0.0.1', 9), UDP)");
    host.hold();
    member.run("u = new(('127.0.0.1', 9), UDP); [u.sendto(bytes(50000), ('127.0.0.1', 9)) for _ in range(4000)]");
    drop(member);
    host.release();
    host.runtime.block_on(host.network.drain());
    let sent = outsider
        .ask("[line.split()[4] for line in open('/proc/net/snmp') if line.startswith('Udp:')][1]");
    assert!((100..600).contains(&sent.parse::<u32>().unwrap()), "{sent} were sent");
}
