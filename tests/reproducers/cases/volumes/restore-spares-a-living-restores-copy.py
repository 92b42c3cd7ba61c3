"""A restore leaves alone the copy of one that is stopped, on its own mount or another, and a directory that only has such a name."""
import os
import signal
import subprocess


def run(rig):
    (tree := rig.home / "tree/src").mkdir(parents=True)
    for number in range(1000):
        (tree / str(number)).write_text("work")
    (tree.parent / "small").write_text("small")
    rig.start("--from", tree.parent, latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    restore = subprocess.Popen([rig.binary, "restore", a / "src", "--from", "now", "--replace"], env=rig.env)
    while restore.poll() is None and not any(a.glob(".tarn-restore-*/*")):
        pass
    restore.send_signal(signal.SIGSTOP)
    (namesake := a / ".tarn-restore-0000000000000000.copying").mkdir(0o700)
    (namesake / "kept").write_text("kept")
    (lock := namesake.with_suffix(".lock")).write_bytes(namesake.stat().st_ino.to_bytes(8, "little"))
    for mount in a, b:
        rig.tarn("restore", mount / "small", "--from", "now", "--replace", check=True)
    restore.send_signal(signal.SIGCONT)
    rig.expect(restore.wait() == 0, f"the first restore exited with {restore.returncode}")
    rig.expect(len(os.listdir(b / "src")) == 1000, "its tree has holes")
    rig.expect(sorted(os.listdir(b)) == [namesake.name, lock.name, "small", "src"] and os.listdir(namesake), f"the volume has {os.listdir(b)}")
