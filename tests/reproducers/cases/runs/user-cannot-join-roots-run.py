"""The user that root's first command runs as can join its run, also under an heir. It shares the network and the gate, and gains no right.

Another user gets a run of its own.
"""
import os
import select
import socket
import subprocess

from lost_extensions import kill_daemon

# It does each line that it is sent, and says so both by its output and by a descriptor that is exempt.
AGENT = """
import errno, os, socket, subprocess, sys
for line in sys.stdin:
    try:
        found = eval(line)
    except OSError as error:
        found = errno.errorcode[error.errno]
    os.write(int(sys.argv[1]), f"{found}\\n".encode()), os.write(1, f"{found}\\n".encode())
"""
# It comes to the door as a guest does, and offers the keeper a descriptor of root's, and then one of its own that is no listener.
KNOCKER = """
import errno, os, re, socket, struct
line = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
line.connect("\\0" + re.search(r"@(tarn-run-\\d+:\\d+-0-0-\\S+)", open("/proc/net/unix").read())[1]), line.send(bytes(1))
keeper = socket.recv_fds(line, 99, 3)[1][2]
for process in 1, os.getpid():
    os.write(keeper, struct.pack("ii", process, 1))
    print(errno.errorcode.get(struct.unpack("i", os.read(keeper, 4))[0]))
"""


class Command:
    def __init__(self, rig, caller, *flags):
        self.unheld, exempt = os.pipe()
        argv = ["setpriv", f"--reuid={caller}", f"--regid={caller}", "--clear-groups", rig.binary, "run", ".", "--join", "--pass-fd", str(exempt), *flags]
        self.process = subprocess.Popen([*argv, "--", "python3", "-c", AGENT, str(exempt)], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                        pass_fds=[exempt], bufsize=0, cwd=rig.home / "a", env={"PATH": os.defpath})
        os.close(exempt)
        assert self.ask("1") == "1"

    def do(self, line):
        self.process.stdin.write(line.encode() + b"\n")
        return os.read(self.unheld, 4096).decode().strip()

    def ask(self, line):
        self.do(line)
        return self.process.stdout.readline().decode().strip()


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", "--restart")
    a.chmod(0o777)
    first = Command(rig, 0, "--user", "4242:4242")
    pid = first.ask("(web := socket.create_server(('127.0.0.1', 3000)), tmux := socket.create_server('socket', family=socket.AF_UNIX), os.getpid())[2]")
    rig.tarn("upgrade", a, check=True)
    rig.pids["a"] = int((rig.home / "a.pid").read_text())
    guest, stranger = Command(rig, 4242), Command(rig, 4343)
    listeners = "subprocess.check_output(['ss', '-Hltnp'])"
    rig.expect(stranger.ask(listeners) == "b''", "another user has joined")
    if not rig.expect(f"pid={pid}," in guest.ask(listeners), "the run's user does not find its server"):
        return
    stranger.process.communicate(timeout=60)
    refusals = subprocess.check_output(["python3", "-c", KNOCKER], user=4242, group=4242, env={"PATH": os.defpath}, text=True, timeout=60).split()
    rig.expect(refusals == ["EPERM", "EBADF"], f"the keeper answered false descriptors with {refusals}")

    guest.ask("(client := socket.socket(socket.AF_UNIX)).connect('socket'), socket.send_fds(client, [b'?'], [0])")
    rig.expect(first.ask("len(socket.recv_fds(tmux.accept()[0], 1, 1)[1])") == "1", "no descriptor was passed")
    outside, abstract = socket.create_server(("127.0.0.1", 3001)), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    abstract.bind("\0outside")
    for line, expected in {
        "(pair := socket.socketpair())[0].send(b'?'), pair[1].recv(1), pair[0].get_inheritable()": "(1, b'?', False)",
        "socket.socketpair(type=socket.SOCK_DGRAM)[0].sendto(b'?', '\\0outside')": "ECONNREFUSED",
        "os.get_blocking((it := socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)).fileno()), os.fstat(it.fileno()).st_uid": "(False, 4242)",
        "socket.socket(socket.AF_PACKET, socket.SOCK_RAW)": "EPERM",
        "socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_UDP)": "EPERM",
        "socket.create_server(('127.0.0.1', 80))": "EACCES",
        "subprocess.run(['ip', 'address', 'add', '10.9.9.9', 'dev', 'lo']).returncode": "2",
        "subprocess.check_output(['unshare', '--user', '--net', 'ss', '-Hltn'])": "b''",
    }.items():
        rig.expect((found := guest.ask(line)) == expected, f"`{line}` gave {found}")

    guest.ask("(stream := socket.create_connection(('127.0.0.1', 3001)), open('file', 'w').close())")
    peer = outside.accept()[0]
    rig.control(down=True)
    guest.do("open('file', 'w').write('news'), stream.send(b'saved')")
    rig.expect(not select.select([peer, guest.process.stdout], [], [], 0.5)[0], "news left while the store was down")
    rig.control(down=False)
    assert peer.recv(5) == b"saved" and guest.process.stdout.readline()

    guest.ask("(job := subprocess.Popen(['python3', '-uc', 'import sys; print(1); print(file=sys.stderr); input()'], "
              "stdin=-1, stdout=open('result', 'w'), stderr=-1)).stderr.readline()")
    kill_daemon(rig)
    guest.do("job.communicate(b'\\n'), stream.send(b'published')")
    statuses = [it.process.wait(60) for it in (first, guest)]
    try:
        told = peer.recv(9)
    except ConnectionResetError:
        told = b""
    rig.expect((statuses, told) == ([125, 125], b""), f"after the user's loss, its peer heard {told}, and the commands gave {statuses}")
