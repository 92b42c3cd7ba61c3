"""A command whose Landlock sandbox forbids binding TCP ports cannot bind one by joining a run, with or without `no_new_privs`."""
import subprocess

SANDBOX = """
import ctypes, os, struct, sys
libc, BIND_TCP = ctypes.CDLL(None), 1
assert "AS_ROOT" in os.environ or libc.prctl(38, 1, 0, 0, 0) == 0
assert libc.syscall(446, libc.syscall(444, struct.pack("2Q", 0, BIND_TCP), 16, 0), 0) == 0
os.execv(sys.argv[1], sys.argv[1:])
"""
SERVER = "import socket; print(flush=True); socket.create_server(('127.0.0.1', 7000))"


def run(rig):
    rig.start(latency="5")
    join = [rig.binary, "run", rig.mount("a"), "--join", "--"]
    first = subprocess.Popen([*join, "sh", "-c", "echo; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    first.stdout.readline()
    for how in [], ["env", "AS_ROOT=1"]:
        guest = subprocess.run([*how, "python3", "-c", SANDBOX, *join, "python3", "-c", SERVER], check=False, stdout=subprocess.PIPE, timeout=60)
        assert guest.stdout == b"\n"
        rig.expect(guest.returncode != 0, f"with {how}, the sandboxed guest bound its port")
