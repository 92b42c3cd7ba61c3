"""A restore that was started with SIGINT ignored, as by `trap '' INT` or a script's `&`, goes on through a Ctrl-C."""
import os
import signal
import subprocess

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    (tree := rig.home / "tree/src").mkdir(parents=True)
    for number in range(1000):
        (tree / str(number)).write_text("work")
    rig.start("--from", tree.parent, latency="5")
    a = rig.mount("a")
    restore = subprocess.Popen(["env", "--ignore-signal=INT", rig.binary, "restore", a / "src", "--from", "now", "--replace"], env=rig.env)
    while restore.poll() is None and not any(a.glob(".tarn-restore-*")):
        pass
    if not CONTROL:
        restore.send_signal(signal.SIGINT)
    rig.expect(restore.wait() == 0, f"the restore exited with {restore.returncode}")
