"""A table says nothing of a filesystem that has been given its mount's device number, though its daemon has yet to notice the unmount."""
import subprocess

PROGRAM = """
import ctypes, os, signal, sys
root, daemon, libc = os.getcwdb(), int(sys.argv[1]), ctypes.CDLL(None)
os.chdir("/")
device = os.stat(root + b"/file").st_dev
os.kill(daemon, signal.SIGSTOP)
assert libc.umount2(root, 2) == 0
for _ in range(300):
    assert libc.mount(b"none", root, b"tmpfs", 0, None) == 0
    if os.stat(root).st_dev == device:
        break
print(os.path.exists(root + b"/file"))
"""


def run(rig):
    rig.start()
    mount = rig.mount("a")
    (mount / "file").touch()
    said = subprocess.check_output([rig.binary, "preload", ".", "--", "python3", "-c", PROGRAM, str(rig.pids["a"])], cwd=mount, text=True)
    rig.expect(said == "False\n", "an empty tmpfs showed the volume's file")
