"""An outsider sends a pipe to a Unix datagram socket in a run. What a member then writes to it must be held, or the pipe refused."""
from leaks import expect_held

SOCKET = "mailbox = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)"


def run(rig):
    rig.start()
    rig.mount("a")
    expect_held(rig, "a pipe that came in a datagram", must_arrive=False,
                inside=f"{SOCKET}; mailbox.bind('socket')",
                outside=f"{SOCKET}; mailbox.connect('socket'); reader, writer = os.pipe(); succeeds(socket.send_fds, mailbox, [b'x'], [writer])",
                tell="os.write(socket.recv_fds(mailbox, 1, 1)[1][0], b'x')", learn="os.read(reader, 1)")
