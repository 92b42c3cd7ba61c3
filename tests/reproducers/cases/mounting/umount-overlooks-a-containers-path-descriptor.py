"""`tarn umount` refuses a mount of which a program in another mount namespace holds an `O_PATH` descriptor."""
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
