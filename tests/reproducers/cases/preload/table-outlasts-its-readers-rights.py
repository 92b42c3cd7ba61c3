"""A process that gives up root without `exec`, as a server's worker does, no longer has root's table."""
from preloaded import expect_no_difference

PROGRAM = """
import os
os.stat("closed/secret")
os.setuid(1000)
print("tarn-table" in open("/proc/self/maps").read())
"""


def run(rig):
    rig.start()
    mount = rig.mount("a")
    (mount / "closed").mkdir(0o700)
    (mount / "closed/secret").touch()
    expect_no_difference(rig, mount, "python3", "-c", PROGRAM)
