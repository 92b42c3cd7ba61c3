"""`tarn history` lists one point for an unconverted volume of a8b8603e. That time and `now` can be exported, and a time from before the volume cannot.

It needs EARLIER_TARN.
"""
import json
import os
import subprocess


def run(rig):
    rig.env["AWS_ENDPOINT_URL"] = rig.store("store", "--latency-ms", "5")
    subprocess.run([os.environ["EARLIER_TARN"], "create", rig.url], env=rig.env, check=True)
    if os.environ.get("CONTROL"):
        rig.tarn("gc", rig.url, check=True)
    listed = json.loads(rig.tarn("history", rig.url, "--json", check=True).stdout)["points"][-1]["time"]
    for time in listed, "now":
        status = rig.tarn("export", f"{rig.url}@{time}", rig.home / time).returncode
        rig.expect(status == 0, f"an export of {time} exited with {status}")
    rig.expect(rig.tarn("export", f"{rig.url}@1h", rig.home / "before").returncode == 3, "a time from before the volume names its point")
