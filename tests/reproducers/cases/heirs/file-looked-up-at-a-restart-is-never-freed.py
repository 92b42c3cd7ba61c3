"""A file that programs look up while a daemon with `--restart` is killed is freed when it is removed.

It is a race, so the daemon is killed 100 times.
"""
import os
import signal
import subprocess
import time

TIMEOUT = 400
MIB = 1 << 20


def used(mount):
    found = os.statvfs(mount)
    return (found.f_blocks - found.f_bfree) * found.f_frsize // MIB


def run(rig):
    rig.start("--quota", "100MiB", latency="2")
    mount = rig.mount("mount", "--restart")
    (mount / "large").write_bytes(bytes(90 * MIB))
    lookers = [subprocess.Popen(["python3", "-c", "import os, sys\nwhile True: os.stat(sys.argv[1])", mount / "large"]) for _ in range(8)]
    for _ in range(100):
        time.sleep(1.1)
        if not os.environ.get("CONTROL"):
            os.kill(int(pid := (rig.home / "mount.pid").read_text()), signal.SIGKILL)
            while (rig.home / "mount.pid").read_text() in (pid, ""):
                time.sleep(0.05)
    for looker in lookers:
        looker.kill(), looker.wait()

    (mount / "large").unlink()
    time.sleep(10)
    rig.tarn("gc", rig.url, check=True)
    seen = used(mount)
    try:
        (mount / "next").write_bytes(bytes(20 * MIB))
    except OSError as error:
        rig.expect(False, f"no file is left and none is open, but df shows {seen} of 100 MiB used, and a write gives: {error.strerror}")
