"""A `flock` or a `mkdir` that a long cut catches in flight does not succeed at its deadline, when another mount has long had that lock or name."""
import fcntl
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from lost_tokens import succeeds

TIMEOUT = 150
CUT = (b"table ip cut { chain i { type filter hook input priority 0; iifname eth0 drop; }; "
       b"chain o { type filter hook output priority 0; oifname eth0 drop; }; }\n")


def run(rig):
    rig.start(latency="5")
    other, victim = rig.mount("other"), rig.mount("victim")
    # A program that was started later would wait too, as it closed its copies of the files.
    cutter = subprocess.Popen([*rig.host("victim"), "sh", "-c", 'read rules; nft "$rules"; echo; read word; nft flush ruleset'],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    (victim / "file").write_text("")
    theirs, ours = (os.open(mount / "file", os.O_RDONLY) for mount in (other, victim))
    # This brings the leases, so that the calls are made, and then wait.
    fcntl.flock(ours, fcntl.LOCK_EX), fcntl.flock(ours, fcntl.LOCK_UN)
    os.mkdir(victim / "lock"), os.rmdir(victim / "lock")
    cutter.stdin.write(CUT), cutter.stdout.readline()
    pool = ThreadPoolExecutor()
    calls = {"flock": pool.submit(succeeds, fcntl.flock, ours, fcntl.LOCK_EX), "mkdir": pool.submit(succeeds, os.mkdir, victim / "lock")}
    os.mkdir(other / "lock"), fcntl.flock(theirs, fcntl.LOCK_EX | fcntl.LOCK_NB)
    for name, call in calls.items():
        rig.expect(not call.result(), f"{name} succeeded on both mounts")
    cutter.communicate(b"\n")
