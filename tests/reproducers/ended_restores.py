"""A restore that a signal ends when it has filled nearly half of the quota."""
import os
import shutil
import subprocess
import time


def check_next_restore(rig, signal):
    """After `signal` has ended one, the same restore succeeds, and nothing else is left."""
    rig.start("--quota", "50MB")
    a = rig.mount("a")
    (a / "src").mkdir()
    for number in range(30):
        (a / f"src/{number}").write_bytes(os.urandom(1_000_000))
    rig.tarn("snapshot", rig.url, "good", check=True)
    shutil.rmtree(a / "src")
    while shutil.disk_usage(a).used > 1e6:
        time.sleep(0.1)

    words = ["restore", a / "src", "--from", "good"]
    if not os.environ.get("CONTROL"):
        restore = subprocess.Popen(["env", "--default-signal=INT", rig.binary, *words], env=rig.env)
        while restore.poll() is None and shutil.disk_usage(a).used < 21e6:
            pass
        restore.send_signal(signal)
        if not restore.wait():
            return
    again = rig.tarn(*words)
    rig.expect(again.returncode == 0, f"the next restore failed: {again.stderr.partition(chr(10))[0]}")
    rig.expect(os.listdir(a) == ["src"], f"the volume has {os.listdir(a)}, with {shutil.disk_usage(a).used} bytes")
