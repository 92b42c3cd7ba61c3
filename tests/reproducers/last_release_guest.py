"""After an upgrade, `tarn run --join` from another cgroup, as each login has under systemd, joins the run that the last release began.

LAST_TARN names that release's program. CONTROL=1 keeps the guest in the first command's cgroup.
"""
import os
import subprocess
import time
from pathlib import Path


def run(rig):
    new, rig.binary = rig.binary, os.environ["LAST_TARN"]
    rig.start(latency="5")
    a, hierarchy = rig.mount("a"), rig.home / "cgroups"
    hierarchy.mkdir()
    subprocess.run(["mount", "-t", "cgroup2", "none", hierarchy], check=True)
    own = Path("/proc/self/cgroup").read_text().split("0::/")[1].strip()
    (group := hierarchy / own / f"tarn-case-{os.urandom(8).hex()}").mkdir()
    try:
        first = subprocess.Popen([rig.binary, "run", a, "--join", "--", "sh", "-c", "readlink /proc/self/ns/net; read end"],
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        network, rig.binary = first.stdout.readline(), new
        rig.tarn("upgrade", a, check=True)
        login = [] if os.environ.get("CONTROL") else ["sh", "-c", f'echo 0 >{group}/cgroup.procs && exec "$@"', "-"]
        guest = rig.tarn("run", a, "--join", "--", "readlink", "/proc/self/ns/net", prefix=login, check=True)
        rig.expect(guest.stdout == network, f"the guest did not join: {guest.stderr.strip()}")
        first.communicate("\n", timeout=60)
    finally:
        (group / "cgroup.kill").write_text("1")
        while "populated 1" in (group / "cgroup.events").read_text():
            time.sleep(0.01)
        group.rmdir()
