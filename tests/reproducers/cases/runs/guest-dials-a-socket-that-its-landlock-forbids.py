"""A command whose Landlock sandbox forbids Unix sockets by their paths cannot reach one by joining a run, even without `no_new_privs`. A guest with no sandbox can."""
import ctypes
import socket
import subprocess

SANDBOX = """
import ctypes, os, struct, sys
libc, RESOLVE_UNIX, NO_NEW_PRIVS = ctypes.CDLL(None), 65536, 38
rules = libc.syscall(444, struct.pack("2Q", RESOLVE_UNIX, 0), 16, 0)
assert ("AS_ROOT" in os.environ or libc.prctl(NO_NEW_PRIVS, 1, 0, 0, 0) == 0) and libc.syscall(446, rules, 0) == 0
os.execv(sys.argv[1], sys.argv[1:])
"""
CLIENT = "import errno, socket, sys; print(errno.errorcode.get(socket.socket(socket.AF_UNIX).connect_ex(sys.argv[1]), 'connected'))"


def run(rig):
    rig.start(latency="5")
    join, path = [rig.binary, "run", rig.mount("a"), "--join", "--"], rig.home / "agent"
    first = subprocess.Popen([*join, "sh", "-c", "echo; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    first.stdout.readline()
    scenes = [([], "connected")]
    if ctypes.CDLL(None).syscall(444, 0, 0, 1) >= 9:
        scenes += [([*how, "python3", "-c", SANDBOX], "EACCES") for how in ([], ["env", "AS_ROOT=1"])]
    with socket.socket(socket.AF_UNIX) as agent:
        agent.bind(str(path)), agent.listen()
        for prefix, expected in scenes:
            guest = subprocess.run([*prefix, *join, "python3", "-c", CLIENT, path], check=False, stdout=subprocess.PIPE, text=True, timeout=60)
            rig.expect(guest.stdout.strip() == expected, f"a guest {'in a' if prefix else 'with no'} sandbox got {guest.stdout!r}")
