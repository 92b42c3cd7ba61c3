"""`tarn run`, `tarn batch` and `tarn preload` leave `SIGPIPE` ignored for their command if it was for them, as under systemd."""
import os
import subprocess


def run(rig):
    rig.start(latency="5")
    a, (reader, writer) = rig.mount("a"), os.pipe()
    os.close(reader)
    for kind in "run", "batch", "preload":
        launcher = ["env"] if os.environ.get("CONTROL") else [rig.binary, kind, a, "--"]
        # The second write is for a run, whose relay takes the first.
        service = ["sh", "-c", "echo; sleep 0.5; echo; exit 0"]
        status = subprocess.run([*launcher, *service], stdout=writer, restore_signals=False, timeout=30, check=False).returncode
        rig.expect(status == 0, f"under tarn {kind} it ended with {status}")
