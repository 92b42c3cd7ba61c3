"""A lock is freed a few seconds after its daemon is killed, even if every other daemon is killed with it, once all are mounted again."""
import subprocess
import time


def run(rig):
    rig.start(latency="5")
    rig.mount("steward")
    script = "exec 3>lock; flock 3; echo held >&3; sync lock; echo; read"
    holder = subprocess.Popen(["bash", "-c", script], cwd=rig.mount("holder"), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    holder.stdout.readline()
    for step in rig.pause, rig.kill, rig.mount:
        step("steward")
        step("holder")
    start = time.monotonic()
    subprocess.run(["flock", rig.home / "holder/lock", "true"], check=True, timeout=60)
    rig.expect((waited := time.monotonic() - start) < 8, f"the lock was freed after {waited:.0f} s")
