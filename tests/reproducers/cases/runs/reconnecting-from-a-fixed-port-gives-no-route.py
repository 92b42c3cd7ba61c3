"""A member with a fixed source port can abort its connection and connect again at once."""
import os
import socket
import subprocess
import sys

TRIES = 30
CLIENT = f"""
import socket, struct, time
for _ in range({TRIES}):
    with socket.socket() as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        server.bind(("127.0.0.1", 7001))
        try:
            server.connect(("127.0.0.1", 7000))
        except OSError as error:
            print(error.strerror)
        with open("log", "w") as log:
            log.write("tried")
    time.sleep(0.01)
"""


def run(rig):
    rig.start()
    mount = rig.mount("a")
    in_run = [] if os.environ.get("CONTROL") == "1" else [rig.binary, "run", mount, "--"]
    with socket.create_server(("127.0.0.1", 7000)):
        errors = subprocess.check_output([*in_run, sys.executable, "-c", CLIENT], cwd=mount, env=rig.env, text=True, timeout=60).splitlines()
    rig.expect(not errors, f"{len(errors)} of {TRIES} connections failed: {set(errors)}")
