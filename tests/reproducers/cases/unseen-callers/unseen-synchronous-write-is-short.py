"""Under a daemon in another pid namespace, a `write` of over 1,016 KiB returns a short count if its descriptor has `O_RDWR` and `O_SYNC`.

Cause: nothing shows whether a piece is its call's last, so each is synced and made the last.
Fix: none that does not let a crash tear the call (journal/bugs/large-synchronous-write-is-short.md).
"""
import os
import subprocess

SIZE = 4 << 20


def run(rig):
    rig.start(latency="5")
    container = subprocess.Popen(["unshare", "--pid", "--fork", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    container.stdout.readline()
    a = rig.mount("a", prefix=("nsenter", f"--pid=/proc/{container.pid}/ns/pid_for_children"))
    count = os.write(os.open(a / "f", os.O_RDWR | os.O_SYNC | os.O_CREAT), bytes(SIZE))
    rig.expect(count == SIZE, f"a write of {SIZE} returned {count}")
