use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use crate::host::{Host, Process, output};

/// Starts a server, and waits for its first line.
fn serve(command: &mut Command) -> Process {
    let mut server = Process(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    BufReader::new(server.0.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    server
}

/// Says that every name is 198.51.100.7.
const NAME_SERVER: &str = r"
import socket
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(('127.0.0.53', 53))
print(flush=True)
while True:
    query, peer = server.recvfrom(512)
    answers = query.endswith(b'\0\1\0\1')
    header = query[:2] + bytes([0x81, 0x80, 0, 1, 0, answers, 0, 0, 0, 0])
    answer = bytes([0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 9, 0, 4, 198, 51, 100, 7])
    server.sendto(header + query[12:] + answer * answers, peer)";

#[test]
fn getent_curl_and_git_find_a_server_by_name() {
    let host = Host::new();
    let publish = "git init -q origin; cd origin; echo hello >file; git add file
        git -c user.name=a -c user.email=a@server.test commit -qm first; git update-server-info";
    output(host.outside("sh").args(["-ec", publish]));
    let _names = serve(host.outside("python3").args(["-c", NAME_SERVER]));
    let files = "import http.server, socketserver
server = socketserver.ThreadingTCPServer(('198.51.100.7', 80), http.server.SimpleHTTPRequestHandler)
print(flush=True)
server.serve_forever()";
    let _files = serve(host.outside("python3").args(["-c", files]));
    let script =
        "echo nameserver 127.0.0.53 >resolv.conf; mount --bind resolv.conf /etc/resolv.conf
        getent hosts server.test
        curl -sS http://server.test/origin/file
        git clone -q http://server.test/origin/.git clone; cat clone/file";
    let printed = output(host.inside("unshare").args(["--mount", "sh", "-ec", script]));
    assert_eq!(
        printed.split_whitespace().collect::<Vec<_>>(),
        ["198.51.100.7", "server.test", "hello", "hello"]
    );
}

#[test]
fn node_serves_curl_once_it_has_said_that_it_listens() {
    let host = Host::new();
    let script = "require('http').createServer((request, response) => response.end(request.socket.remoteAddress))
        .listen(3000, () => console.log('listening'))";
    let _server = serve(host.inside("node").args(["-e", script]));
    host.pass();
    assert_eq!(output(host.outside("curl").args(["-sS", "http://[::1]:3000"])), "::1");
    let fetch =
        "fetch('http://127.0.0.1:3000').then(response => response.text()).then(console.log)";
    assert_eq!(output(host.inside("node").args(["-e", fetch])), "::ffff:127.0.0.1\n");
}

#[test]
fn what_cannot_be_held_is_refused() {
    let host = Host::new();
    let (mut member, _) = host.actors();
    assert_eq!(member.ask("socket.socket(socket.AF_VSOCK)"), "EAFNOSUPPORT");
    assert_eq!(
        member.ask(&format!("socket.socket(proto={})", libc::IPPROTO_MPTCP)),
        "EPROTONOSUPPORT"
    );
    let ring =
        format!("ctypes.CDLL(None, use_errno=True).syscall({}, 1, 0)", libc::SYS_io_uring_setup);
    assert_eq!(member.ask(&format!("{ring}; errno.errorcode[ctypes.get_errno()]")), "ENOSYS");
    let ping = "socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_ICMP).sendto(bytes(8), ('198.51.100.7', 0))";
    assert_eq!(member.ask(ping), "EACCES");
}

#[test]
fn bad_arguments_give_the_errors_that_they_do_outside() {
    let host = Host::new();
    let (mut member, mut outsider) = host.actors();
    let prepare = "c = ctypes.CDLL(None, use_errno=True); \
        to = struct.pack('=H2s4s8x', socket.AF_INET, b'PP', socket.inet_aton('127.0.0.1'))";
    member.run(prepare);
    outsider.run(prepare);
    let calls = [
        "connect(s, 1, 16)",
        "connect(s, to, 3)",
        "bind(s, 1, 16)",
        "bind(s, to, 3)",
        "bind(s, to, -1)",
        "bind(s, to, 16)",
        "listen(s, -1)",
        "accept(s, 0, 0)",
        "sendmsg(s, 1, 0)",
        "sendmmsg(s, 1, 0, 0)",
    ];
    for call in calls {
        let valid = !call.contains(", 1, ") && !call.contains("to, -1");
        let bad = ["-1", "999", "os.open('.', 0)"].into_iter().filter(|_| valid);
        for descriptor in
            bad.chain(["socket.socket().detach()", "socket.socket(type=UDP).detach()"])
        {
            let ask = format!(
                "s = {descriptor}; c.{call} and errno.errorcode[ctypes.get_errno()], c.close(s)"
            );
            let expected = outsider.ask(&ask);
            assert!(expected.starts_with('('), "{ask}");
            assert_eq!(member.ask(&ask), expected, "{ask}");
        }
    }
}

#[test]
fn the_hosts_addresses_are_on_a_running_device() {
    let host = Host::new();
    assert_eq!(output(host.inside("hostname").arg("-I")).trim(), "192.0.2.1 2001:db8::1");
    assert!(output(host.inside("ip").args(["link", "show", "eth0"])).contains("state UP"));
}
