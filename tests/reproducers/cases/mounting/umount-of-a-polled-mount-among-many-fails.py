"""A machine has 2,000 mounts, and others keep coming and going. A program calls `stat` on a volume's root in a loop, and holds nothing open.
`tarn umount` must still remove the mount.
"""
import ctypes
import subprocess

POLLER = "import os, sys\nprint()\nwhile True: os.stat(sys.argv[1])"
CHANGER = """
import ctypes, os, sys, time
libc, point = ctypes.CDLL(None), os.fsencode(sys.argv[1])
while True: libc.mount(b"none", point, b"tmpfs", 0, None); libc.umount(point); time.sleep(0.001)
"""


def run(rig, is_polled=True, has_changes=True):
    rig.start(latency="2")
    for number in range(2000):
        other = rig.home / f"other-{number}"
        other.mkdir()
        assert ctypes.CDLL(None).mount(b"none", bytes(other), b"tmpfs", 0, None) == 0
    for number in range(4 * has_changes):
        subprocess.Popen(["python3", "-c", CHANGER, rig.home / f"other-{number}"])
    for name in "abcde":
        mount = rig.mount(name)
        poller = subprocess.Popen(["python3", "-uc", POLLER, mount if is_polled else rig.home], stdout=subprocess.PIPE)
        poller.stdout.readline()
        done = rig.umount(name)
        poller.kill()
        if not rig.expect(done.returncode == 0, f"the mount was not unmounted: {done.stderr.splitlines()[:1]}"):
            return
