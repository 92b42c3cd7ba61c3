"""A run or a batch defers the closes of a command that has changed its user, as under `tarn run --user`."""
import os
import subprocess

SAVES = """
import time
began = time.monotonic()
for number in range(10):
    with open(f"{began}-{number}", "w") as file:
        file.write("work")
print(time.monotonic() - began)
"""


def run(rig):
    rig.start(latency="300")
    mount, user = rig.mount("a"), 0 if os.environ.get("CONTROL") == "1" else 1000
    mount.chmod(0o777)
    for launcher in f"run . --user {user}:{user} --", f"batch . -- setpriv --reuid={user}":
        seconds = float(subprocess.check_output([rig.binary, *launcher.split(), "python3", "-c", SAVES], cwd=mount, env={"PATH": os.defpath}, timeout=60))
        rig.expect(seconds < 2.5, f"under tarn {launcher}, 10 closes took {seconds:.1f} s, at 0.3 s a request")
