"""A restored file is newer than all that was built from what it replaces, even during the restore, and restored files keep their order.

Kind: wrong-answer
"""
import os
import subprocess


def run(rig):
    rig.start(latency="1-3")
    a = rig.mount("a")
    (a / "src").mkdir()
    for name, time in ("source", 1000), ("generated", 2000), ("edited", 3000):
        (a / "src" / name).write_text("good"), os.utime(a / "src" / name, (time, time))
    subprocess.run(["sync", a], check=True)
    rig.tarn("snapshot", rig.url, "good", check=True)
    (a / "src/source").write_text("bad")

    def build_meanwhile(method, path, headers, forward):
        (a / "output").write_text((a / "src/source").read_text())
        return forward()

    rig.tarn("restore", a / "src", "--from", "good", "--replace", check=True, env=rig.proxy(build_meanwhile))
    assert (a / "src/source").read_text() == "good"
    times = [(a / name).stat().st_mtime_ns for name in ("output", "src/source", "src/generated", "src/edited")]
    rig.expect(times == sorted(set(times)), f"the stale output and the restored files, oldest first, have the times {times}")
