"""A member of a directory's group can `bind` a socket in it, and set its attributes, after another mount has taken it from them.

That holds for a caller whom the daemon may not trace. The kernel makes neither call again after ESTALE.
"""
import os
import socket

CALLS = {
    "bind": lambda path, held: socket.socket(socket.AF_UNIX).bind(f"{path}/socket"),
    "fsetxattr": lambda path, held: os.setxattr(held, "user.note", b""),
}


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.without_tracing())
    for name, call in CALLS.items():
        here, there = b / name, a / name
        there.mkdir(), there.chmod(0o775), os.chown(there, 1000, 500)
        held = os.open(here, os.O_RDONLY)
        os.chown(there, 0, 500)
        if not (member := os.fork()):
            try:
                os.setgroups([500]), os.setgid(1000), os.setuid(1000)
                call(here, held)
                os._exit(0)
            finally:
                os._exit(1)
        rig.expect(os.waitpid(member, 0)[1] == 0, f"{name} failed")
