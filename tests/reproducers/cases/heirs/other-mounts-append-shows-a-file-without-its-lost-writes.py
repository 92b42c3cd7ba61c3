"""A kill loses a server's writes, and another mount then changes those files. The server is shown none of them until its mount rejoins, and then each as it is."""
import subprocess
import sys

from lost_extensions import kill_daemon, rejoin, saved_bytes

WRITER = """
import os, sys
for name in sys.argv[1:]:
    os.write(os.open(name, os.O_WRONLY | (os.O_APPEND if "log" in name else 0)), b"lost")
print(flush=True), sys.stdin.read()
"""
# What the other mount does, and what the file then holds.
CHANGES = {
    "appended": ("printf + >>appended", b"saved+"),
    "log": ("printf + >>log", b"saved+"),
    "patched": ("printf + 1<>patched", b"+aved"),
    "rewritten": ("printf new >rewritten", b"new"),
    "appended-and-rewritten": ("printf + >>appended-and-rewritten; printf new >appended-and-rewritten", b"new"),
    "accepted": ("! sync accepted", b"saved"),
}


def read(path):
    try:
        return path.read_bytes()
    except OSError:
        return None


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    for name in CHANGES:
        (a / name).write_bytes(b"first"), (a / name).write_bytes(b"saved")
    writer = subprocess.Popen([sys.executable, "-c", WRITER, *CHANGES], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    kill_daemon(rig)
    writer.communicate()
    has_lost_append = saved_bytes(b / "log") == b"saved"  # It is committed after a second.
    changes = {name: it for name, it in CHANGES.items() if name != "log" or has_lost_append}
    for name, (change, _) in changes.items():
        subprocess.run(["sh", "-c", change], cwd=b, check=True)
        rig.expect((found := read(a / name)) is None, f"after `{change}` it read {found}")
    rejoin(rig)
    for name, (change, expected) in changes.items():
        rig.expect((found := read(a / name)) == expected, f"after `{change}` and a rejoin it read {found}")
