"""Of two mounts that race to rename one name, exactly one wins, even while one of them is being upgraded."""
import collections
import os
import subprocess
import sys
import time

WORKER = """
import itertools, os, sys, time
here, pause = sys.argv[1], float(sys.argv[2])
for job in itertools.count():
    time.sleep(pause)
    if pause:
        os.mknod(f"{here}/new/{job + 1}")
    while True:
        try:
            os.rename(f"{here}/new/{job}", f"{here}/taken/{job}")
            os.write(1, f"{os.path.basename(here)}/{job}\\n".encode())
            break
        except OSError:
            if os.path.exists(f"{here}/taken/{job}"):
                break
"""


def run(rig):
    rig.start(latency="0-1")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    claims = rig.home / "claims"
    with open(claims, "a") as output:
        for queue in "pqrstuvw":
            (b / queue / "new").mkdir(parents=True), (b / queue / "taken").mkdir(), (b / queue / "new/0").touch()
            for point, pause in (a, "0"), (b, "0.003"):
                subprocess.Popen([sys.executable, "-c", WORKER, point / queue, pause], stdout=output)
    end, twice = time.monotonic() + 40, []
    while time.monotonic() < end and not twice:
        if not os.environ.get("CONTROL"):
            rig.tarn("upgrade", a, check=True)
        time.sleep(0.4)
        twice = [job for job, count in collections.Counter(claims.read_text().split()).items() if count > 1]
    assert claims.read_text(), "no job was claimed"
    rig.expect(not twice, f"both mounts' renames succeeded for {twice}")
