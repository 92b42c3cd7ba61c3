"""A program that only calls `stat` on a mount's root, again and again, does not keep `tarn umount` from removing it, though other mounts
come and go meanwhile.
"""
import subprocess

POLLER = "import os, sys, time\nprint()\nwhile True: os.stat(sys.argv[1]); time.sleep(0.0001)"


def run(rig):
    rig.start(latency="2")
    (rig.home / "other").mkdir()
    subprocess.Popen(["sh", "-c", 'while mount -t tmpfs none "$0"; do umount "$0"; done', rig.home / "other"])
    for name in "abcde":
        poller = subprocess.Popen(["python3", "-uc", POLLER, rig.mount(name)], stdout=subprocess.PIPE)
        poller.stdout.readline()
        done = rig.umount(name)
        poller.kill()
        rig.expect(done.returncode == 0, f"an idle mount was not unmounted: {done.stderr.strip()}")
