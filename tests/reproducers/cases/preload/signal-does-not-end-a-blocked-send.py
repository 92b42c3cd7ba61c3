"""A signal interrupts a `sendto` that is waiting for room at its receiver, although `poll` calls the sender's socket writable."""
from preloaded import expect_no_difference

PROGRAM = """
import signal, socket, sys
receiver, sender = (socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in "rs")
receiver.bind("")
signal.signal(signal.SIGALRM, lambda *_: sys.exit())
signal.alarm(1)
while True:
    sender.sendto(b"x", receiver.getsockname())
"""


def run(rig):
    rig.start()
    expect_no_difference(rig, rig.mount("a"), "timeout", "-s", "KILL", "15", "python3", "-c", PROGRAM)
