"""`tarn umount` ends a mount of which a program in another mount namespace holds an `O_PATH` descriptor.

Promise: 125, and docs/operations.md: it "refuses while any program uses the mount, even in a container".
Cause: the daemon never hears of such an open, and `has_occupants` looks only at working directories and roots.
Fix: look at descriptors too, but for those of the daemon, its sentinel, the agent and the command itself.
"""
import subprocess

USER = """
import os, sys
held = os.open(sys.argv[1], os.O_PATH)
print(flush=True)
sys.stdin.readline()
"""


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a")
    (a / "src").mkdir()
    user = subprocess.Popen(["unshare", "--mount", "--propagation", "private", "python3", "-c", USER, a / "src"],
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert user.stdout.readline(), "the program has failed"
    done = rig.umount("a")
    if rig.expect(done.returncode == 6 and a.is_mount(), f"the descriptor did not keep the mount: {done}"):
        user.communicate(b"\n")
        done = rig.umount("a")
        rig.expect(done.returncode == 0, f"an unused mount stayed: {done}")
