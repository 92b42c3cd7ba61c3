"""A rewrite goes on while another process, which has opened the file since, holds a lock. The end of a shared one commits nothing. That of an exclusive one commits."""
import subprocess
import sys

HOLDER = """
import fcntl, sys
input()
file = open(sys.argv[1])
for kind in sys.argv[3:]:
    getattr(fcntl, sys.argv[2])(file, getattr(fcntl, kind))
    print(flush=True), input()
"""


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    for call, kind, expected in ("flock", "LOCK_SH", b"old"), ("lockf", "LOCK_SH", b"old"), ("flock", "LOCK_EX", b"nn"):
        (a / "file").write_bytes(b"old")
        command = [sys.executable, "-c", HOLDER, a / "file", call, kind, "LOCK_SH", "LOCK_UN"]
        # It starts before the open, since its `exec` would close a duplicate.
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        with open(a / "file", "wb", 0) as file:
            for _ in range(3):
                holder.stdin.write(b"\n")
                assert holder.stdout.readline()
                file.write(b"n")
            found = (b / "file").read_bytes()
            rig.expect(found == expected, f"after {call} with {kind}, another mount read {found}")
        holder.communicate(b"\n")
        rig.expect((b / "file").read_bytes() == b"nnn", "the rewrite is lost")
