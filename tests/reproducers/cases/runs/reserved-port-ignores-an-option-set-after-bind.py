"""A port that a member reserves by `bind` and then SO_REUSEADDR can be bound by another member."""
import os
import subprocess
import sys

PROGRAM = """
import socket
reserved = socket.socket()
reserved.bind(("", 0))
reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
try:
    socket.create_server(("127.0.0.1", reserved.getsockname()[1]))
except OSError as error:
    print(error.strerror)
"""


def run(rig):
    rig.start()
    mount = rig.mount("a")
    in_run = [] if os.environ.get("CONTROL") == "1" else [rig.binary, "run", mount, "--"]
    error = subprocess.check_output([*in_run, sys.executable, "-c", PROGRAM], env=rig.env, text=True, timeout=60).strip()
    rig.expect(not error, error)
