"""A lapse loses a file's uncommitted writes, under a daemon in another pid namespace."""
import contextlib
import fcntl
import os
import subprocess
import sys
import time


def change_after_lost_writes(rig, name, call):
    """Expects that another program's `call` succeeds after the rejoin. That is Python, which gets the file's path from input()."""
    rig.start(latency="5")
    sidecar = subprocess.Popen(["unshare", "--pid", "--fork", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    sidecar.stdout.readline()
    b, a = rig.mount("b"), rig.mount("a", "--rejoin", prefix=("nsenter", f"--pid=/proc/{sidecar.pid}/ns/pid_for_children"))
    (a / "file").write_bytes(b"old"), (a / "lock").touch()
    # It starts before the open, since its `exec` would close a duplicate.
    other = subprocess.Popen([sys.executable, "-c", f"import os; {call}"], stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    # The daemon's pid file counts in its own namespace, so it is cut off instead of paused. `nft` is started beforehand too.
    cutter = subprocess.Popen([*rig.host("a"), "sh", "-c", 'read rules; nft "$rules"; echo; read rules; nft "$rules"'],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    os.write(os.open(a / "file", os.O_WRONLY), b"new")
    held = os.open(a / "lock", os.O_RDWR)
    fcntl.flock(held, fcntl.LOCK_EX)
    cutter.stdin.write(b"table ip cut { chain i { type filter hook input priority 0; iifname eth0 drop; }; "
                       b"chain o { type filter hook output priority 0; oifname eth0 drop; }; }\n")
    cutter.stdout.readline()
    lock = os.open(b / "lock", os.O_RDWR)
    fcntl.flock(lock, fcntl.LOCK_EX), os.write(lock, b"taken"), os.close(lock)
    cutter.communicate(b"flush ruleset\n")
    while "has lapsed" not in rig.log("a"):
        time.sleep(0.1)
    # Nothing can be changed under a lock that has been lost.
    with contextlib.suppress(OSError):
        os.close(held)
    while True:
        with contextlib.suppress(OSError):
            (a / "probe").write_bytes(b"x")
            break
        time.sleep(0.1)
    complaint = other.communicate(f"{a / 'file'}\n")[1]
    rig.expect(other.returncode == 0, f"another program's {name} fails after the rejoin: {complaint.splitlines()[-1:]}")
