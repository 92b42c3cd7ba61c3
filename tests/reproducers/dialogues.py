"""Plays one list of calls on sockets, pipes and signals, with one end on the host and then in a run, and compares what both ends saw.

After each call, the run's side is given time to come to the state that the host showed."""
import ast
import os
import socket
import subprocess
import sys
import time

PIPES = 12
PATIENCE_SECONDS = 20
ACTOR = """
import errno, fcntl, os, select, signal, socket, struct, sys, termios
line, end = socket.socket(fileno=int(sys.argv[1])).makefile("rw"), None
LAST_ACK, CLOSING = 9, 11
heard, wake = os.pipe2(os.O_NONBLOCK)
signal.set_wakeup_fd(wake)
for number in 1, 2, 3, 10, 12, 14, 15, 28:
    signal.signal(number, lambda *_: None)
def new(address):
    return socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET)
def listen(address):
    global listener
    listener = new(address)
    listener.bind(address), listener.listen()
def dial(address):
    while (made := new(address)).connect_ex(address):
        pass
    use(made)
def use(made):
    global end
    end = made
    os.set_blocking(end.fileno(), False)
    if isinstance(end, socket.socket):
        end.setsockopt(socket.SOL_SOCKET, socket.SO_OOBINLINE, 1)
        if end.family == socket.AF_INET:
            end.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
def close(resets=False):
    global end
    if resets:
        end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("2i", 1, 0))
    end = end.close()
def unread(source):
    return struct.unpack("i", fcntl.ioctl(source, termios.FIONREAD, bytes(4)))[0]
def drain():
    return b"".join(end.recv(1) for _ in range(unread(end)))
def state():
    if not end:
        return unread(heard)
    # Even on the host, a `shutdown` succeeds until the last ACK has come, and gives ENOTCONN afterwards.
    while getattr(end, "family", None) == socket.AF_INET and end.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 1)[0] in (LAST_ACK, CLOSING):
        os.sched_yield()
    poll = select.poll()
    poll.register(end, select.POLLIN | select.POLLPRI | select.POLLRDHUP)
    return sum(events for _, events in poll.poll(0)), getattr(end, "mode", "") != "wb" and unread(end)
for call in iter(line.readline, ""):
    try:
        answer = eval(call)
    except OSError as error:
        answer = errno.errorcode[error.errno]
    print(repr(answer), file=line, flush=True)
"""


class Actor:
    def __init__(self, rig, in_run, pipes):
        ours, its = socket.socketpair()
        launcher = [rig.binary, "run", rig.home / "a", "--pass-fd", str(its.fileno()), "--"] if in_run else []
        self.process = subprocess.Popen([*launcher, sys.executable, "-c", ACTOR, str(its.fileno())], cwd=rig.home, env=rig.env,
                                        pass_fds=[its.fileno(), *pipes], stdin=subprocess.DEVNULL, start_new_session=True)
        self.line, self.pipes = ours.makefile("rw"), list(pipes)
        for pipe in pipes:
            os.close(pipe)
        self.ask("None")

    def ask(self, call):
        print(call, file=self.line, flush=True)
        return ast.literal_eval(self.line.readline())


class Pair:
    """Side 0 is the one that may be in a run."""

    def __init__(self, rig, in_run):
        readers, writers = zip(*(os.pipe() for _ in range(PIPES)), strict=True)
        self.sides, self.port = [Actor(rig, in_run, writers), Actor(rig, False, readers)], 20000 if in_run else 10000

    def begin(self, medium, server):
        self.port += 1
        if medium == "pipe":
            for side, mode in zip(self.sides, ("wb", "rb"), strict=True):
                side.ask(f"use(open({side.pipes.pop()}, '{mode}', 0))")
        elif medium != "signal":
            address = repr(f"socket-{self.port}" if medium == "unix" else ("127.0.0.1", self.port))
            for side, call in (server, f"listen({address})"), (1 - server, f"dial({address})"), (server, "use(listener.accept()[0])"):
                assert self.sides[side].ask(call) is None

    def call(self, side, call):
        return self.sides[side].ask(call.replace("PID", str(self.sides[0].process.pid)))

    def state(self):
        return [side.ask("state()") for side in self.sides]


def expect_alike(rig, dialogues):
    """Each dialogue is its name, its medium, the side that listens, and pairs of a side and its call."""
    rig.start(latency="0-1")
    rig.mount("a")
    pairs = host, run = Pair(rig, False), Pair(rig, True)
    for name, medium, server, calls in dialogues:
        for pair in pairs:
            pair.begin(medium, server)
        for count, call in enumerate(calls, 1):
            wanted, got = [(pair.call(*call), pair.state()) for pair in pairs]
            deadline = time.monotonic() + PATIENCE_SECONDS
            while got[0] == wanted[0] and got != wanted and time.monotonic() < deadline:
                time.sleep(0.002)
                wanted, got = (wanted[0], host.state()), (got[0], run.state())
            if got != wanted:
                rig.expect(False, f"{name}, over {medium}: after {calls[:count]}, the host gave {wanted}, and the run {got}")
                break
        for side in *host.sides, *run.sides:
            side.ask("end and close()")
