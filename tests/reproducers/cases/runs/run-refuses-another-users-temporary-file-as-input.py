"""A run takes as its input a file that is open for writing too, even if its user may not open that, as with a supervisor's temporary file.

CONTROL=1 lets everybody read the file.
"""
import os
import shutil
import subprocess
import tempfile


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    rig.home.chmod(0o755)
    binary = shutil.copy(rig.binary, rig.home / "tarn")
    with tempfile.TemporaryFile() as file:
        file.write(b"input"), file.seek(0)
        if os.environ.get("CONTROL"):
            os.fchmod(file.fileno(), 0o644)
        done = subprocess.run([binary, "run", a, "--", "cat"], stdin=file, user=1000, group=1000, cwd="/", capture_output=True, text=True, timeout=60, check=False)
    rig.expect((done.returncode, done.stdout) == (0, "input"), f"the run gave {done.returncode}: {done.stderr.strip()}")
