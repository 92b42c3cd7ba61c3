"""`tarn upgrade` succeeds while a program reads 120 MiB in one call, over a link of 40 Mbit/s."""
import os
import subprocess
import time


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (b / "file").write_bytes(os.urandom(120 << 20))
    subprocess.run(["tc", "qdisc", "add", "dev", "v3", "root", "tbf", "rate", "40mbit", "burst", "64k", "latency", "20ms"], check=True)
    subprocess.Popen(["dd", f"if={a}/file", "of=/dev/null", "bs=64k" if os.environ.get("CONTROL") else "bs=120M", "status=none"])
    time.sleep(1)
    upgrade = rig.tarn("upgrade", a)
    rig.expect(upgrade.returncode == 0, upgrade.stderr.strip())
