"""Only what leaves a run is held. Input enters by every channel while its daemon is stopped, or cut off.

The members answer through a descriptor that is exempt.
"""
import os
import pty
import select
import signal
import socket
import subprocess

PATIENCE = 20
MEMBER = """
import os, signal, socket, sys, threading
home, (answers, pipe, closing, inherited, port) = sys.argv[1], map(int, sys.argv[2:])
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
def listener(family, address):
    return socket.create_server(address, family=family)
tcp, unix = listener(socket.AF_INET, ("127.0.0.1", port)), listener(socket.AF_UNIX, f"{home}/inside")
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.bind(("127.0.0.1", port))
def dial(family, address):
    stream = socket.socket(family)
    stream.connect(address)
    return stream
streams = [dial(socket.AF_INET, ("127.0.0.1", port + 1)) for _ in range(3)] + [dial(socket.AF_UNIX, f"{home}/outside") for _ in range(2)]
def reset(stream):
    try:
        stream.recv(1)
    except ConnectionResetError:
        pass
hearing = {
    "keys": lambda: os.read(0, 1), "a pipe": lambda: os.read(pipe, 1), "a pipe's end": lambda: os.read(closing, 1),
    "an inherited socket": lambda: os.read(inherited, 1), "a signal": lambda: signal.sigwait([signal.SIGUSR1]),
    "a TCP client": tcp.accept, "a Unix client": unix.accept, "a datagram": lambda: udp.recv(1),
    "TCP bytes": lambda: streams[0].recv(1), "a TCP end": lambda: streams[1].recv(1), "a TCP reset": lambda: reset(streams[2]),
    "Unix bytes": lambda: streams[3].recv(1), "a Unix end": lambda: streams[4].recv(1),
}
def answer(channel, hear):
    hear()
    os.write(answers, f"{channel}\\n".encode())
for pair in hearing.items():
    threading.Thread(target=answer, args=pair).start()
print("ready", flush=True)
"""


class Run:
    """It is ready once this is made."""

    def __init__(self, rig, directory, port):
        self.home, self.port = rig.home / f"sockets-{port}", port
        self.home.mkdir()
        tcp, unix = socket.create_server(("127.0.0.1", port + 1)), socket.create_server(str(self.home / "outside"), family=socket.AF_UNIX)
        (self.replies, answers), (pipe, self.pipe), (closing, self.closing) = os.pipe(), os.pipe(), os.pipe()
        (self.inherited, inherited), (self.keys, terminal) = socket.socketpair(), pty.openpty()
        given = [answers, pipe, closing, inherited.detach()]
        self.process = subprocess.Popen(
            [rig.binary, "run", directory, "--pass-fd", str(answers), "--", "python3", "-c", MEMBER, self.home, *map(str, given), str(port)],
            stdin=terminal, stdout=terminal, pass_fds=given, start_new_session=True)
        for descriptor in *given, terminal:
            os.close(descriptor)
        self.streams = [server.accept()[0] for server in (tcp, tcp, tcp, unix, unix)]
        shown = b""
        while b"ready" not in shown:
            shown += os.read(self.keys, 100)
        self.unanswered, self.clients = set(), []

    def ask(self):
        def dial(family, address):
            self.clients.append(socket.socket(family))
            self.clients[-1].connect(address)

        def reset(stream):
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, (1).to_bytes(8, "little"))
            stream.close()

        asking = {
            "keys": lambda: os.write(self.keys, b"?\n"), "a pipe": lambda: os.write(self.pipe, b"?"), "a pipe's end": lambda: os.close(self.closing),
            "an inherited socket": lambda: self.inherited.send(b"?"), "a signal": lambda: self.process.send_signal(signal.SIGUSR1),
            "a TCP client": lambda: dial(socket.AF_INET, ("127.0.0.1", self.port)),
            "a Unix client": lambda: dial(socket.AF_UNIX, str(self.home / "inside")),
            "a datagram": lambda: socket.socket(type=socket.SOCK_DGRAM).sendto(b"?", ("127.0.0.1", self.port)),
            "TCP bytes": lambda: self.streams[0].send(b"?"), "a TCP end": lambda: self.streams[1].shutdown(socket.SHUT_WR),
            "a TCP reset": lambda: reset(self.streams[2]),
            "Unix bytes": lambda: self.streams[3].send(b"?"), "a Unix end": lambda: self.streams[4].shutdown(socket.SHUT_WR),
        }
        for ask in asking.values():
            ask()
        self.unanswered = set(asking)

    def unheard(self):
        """The channels that stay unanswered."""
        while self.unanswered and select.select([self.replies], [], [], PATIENCE)[0]:
            self.unanswered -= set(os.read(self.replies, 4096).decode().splitlines())
        return sorted(self.unanswered)


def run(rig):
    rig.start(latency="5")
    stopped, cut = Run(rig, rig.mount("a"), 3000), Run(rig, rig.mount("b"), 3010)
    rig.cut("b")
    cut.ask()
    rig.expect(not (unheard := cut.unheard()), f"cut off, the run did not hear of {unheard}")
    rig.heal("b")
    rig.pause("a")
    stopped.ask()
    # That closes the keeper's sockets, which always waits for the daemon.
    stopped.unanswered.remove("a TCP reset")
    rig.expect(not (unheard := stopped.unheard()), f"beside a stopped daemon, the run did not hear of {unheard}")
    rig.resume("a")
    rig.expect(stopped.process.wait(60) == cut.process.wait(60) == 0, "a run failed")
