"""Runs each line of its input, and prints its value or the name of its error."""

import contextlib
import errno
import importlib
import select
import socket
import sys
import threading

TCP, UDP, PACKETS = socket.SOCK_STREAM, socket.SOCK_DGRAM, socket.SOCK_SEQPACKET


def new(address, kind=TCP):
    if isinstance(address, str):
        return socket.socket(socket.AF_UNIX, kind)
    return socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET, kind)


def bound(address, kind=TCP):
    made = new(address, kind)
    if made.family == socket.AF_INET6:
        made.setsockopt(socket.SOL_IP, 15, 1)  # IP_FREEBIND, to play another machine
    made.bind(address)
    return made


def listening(address, kind=TCP):
    made = bound(address, kind)
    made.listen(4096)
    return made


def connected(address, kind=TCP):
    made = new(address, kind)
    made.connect(address)
    return made


def silent(*sockets):
    return not select.select(sockets, [], [], 0.2)[0]


def read_all(stream):
    return b"".join(iter(lambda: stream.recv(1 << 20), b""))


def background(work):
    threading.Thread(target=work, daemon=True).start()


def fill(stream, most):
    """Writes until the stream takes no more, and says how much that was."""
    stream.settimeout(1)
    sent = 0
    with contextlib.suppress(TimeoutError):
        while sent < most:
            sent += stream.send(bytes(1 << 16))
    return sent


for name in "ctypes", "hashlib", "os", "resource", "signal", "struct", "subprocess":
    globals()[name] = importlib.import_module(name)
for line in sys.stdin:
    *statements, last = line.split("; ")
    try:
        exec("\n".join(statements))  # noqa: S102 - running what the test sends is its whole job.
        print(eval(last), flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
