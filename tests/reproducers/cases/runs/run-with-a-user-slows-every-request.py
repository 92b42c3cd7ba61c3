"""A request costs the daemon no more reading in a run than outside, whatever the member's user and however deep it is.

Each request of a member whose user was not the run's maker had the daemon read /proc/PID/status of every ancestor, several times over.
This counts the bytes that the daemon reads. A request has about 60, and one `status` over 1,000.
"""
import os
import subprocess
from pathlib import Path

CALLS = 3000
PROBE = f"""
import os, sys
for _ in range({CALLS}):
    os.stat(sys.argv[1])
"""
AS_USER = ["setpriv", "--reuid=4242", "--regid=4242", "--clear-groups"]


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "file").write_text("x")

    def bytes_read():
        return int(Path(f"/proc/{rig.pids['a']}/io").read_text().split()[1])

    def cost(prefix):
        shells = ["sh", "-c", '"$@"; exit', "-"] * 8
        before = bytes_read()
        subprocess.run([*prefix, *shells, "/usr/bin/python3", "-c", PROBE, a / "file"], timeout=120, check=True, cwd="/",
                       env={"PATH": os.defpath, "TARN_TABLE": ""})
        return (bytes_read() - before) // CALLS

    alone = cost(AS_USER)
    in_a_run = [rig.binary, "run", a]
    costs = {"in root's run": cost([*in_a_run, "--"]), "with --user": cost([*in_a_run, "--user", "4242:4242", "--"])}
    with subprocess.Popen([*in_a_run, "--", "sh", "-c", "echo; cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as other:
        other.stdout.readline()
        costs["beside a run"] = cost(AS_USER)
    print(alone, costs)
    for place, found in costs.items():
        rig.expect(found < alone + 1500, f"{place}, a stat has the daemon read {found} bytes, against {alone} with no run")
