"""After a crash, a command that joins the volume takes over from the dead steward, even if the store takes 1.6 s over each read of the head.
"""
import subprocess
import time


def run(rig):
    rig.start(latency="5")

    def slow_down(method, path, headers, forward):
        if method == "GET" and path.endswith("/head"):
            time.sleep(1.6)
        return forward()

    slow = rig.proxy(slow_down)
    (rig.mount("a") / "f").write_text("saved")
    rig.kill("a")
    try:
        done = rig.tarn("gc", rig.url, env=slow, timeout=60)
        rig.expect(done.returncode == 0, f"gc failed: {done.stderr.strip()}")
    except subprocess.TimeoutExpired:
        rig.expect(False, "gc had not ended after a minute")
