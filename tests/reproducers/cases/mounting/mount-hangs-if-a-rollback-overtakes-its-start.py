"""If a rollback lands while `tarn mount` is starting, the command ends soon."""
import os
import time

TIMEOUT = 240


def run(rig):
    rig.start(latency="1-3")
    rig.tarn("snapshot", rig.url, "s", check=True)
    commands = [["rollback", rig.url, "--to", "s"]]
    if os.environ.get("CONTROL"):
        rig.tarn(*commands.pop(), check=True)

    def hook(method, path, headers, forward):
        if method == "PUT" and path.endswith("/head") and commands:
            rig.tarn(*commands.pop(), check=True)
        return forward()

    (rig.home / "a").mkdir()
    began = time.monotonic()
    done = rig.tarn("mount", rig.url, rig.home / "a", "--cache-dir", rig.home / "cache", "--log-file", rig.home / "a.log", env=rig.proxy(hook), timeout=200)
    took = time.monotonic() - began
    rig.expect(took < 10, f"the mount ended with {done.returncode} after {took:.0f} s: {done.stderr.strip()}")
