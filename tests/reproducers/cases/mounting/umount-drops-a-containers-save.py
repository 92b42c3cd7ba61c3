"""`tarn umount` refuses a mount that a program uses in another mount namespace, by an open file or as its working directory.

The save that was under way is kept. Once the namespace only holds an idle copy, the mount can go.
"""
import subprocess

USER = """
import os, sys
def pause():
    print(flush=True)
    sys.stdin.readline()
with open(sys.argv[1] + "/doc", "w") as file:
    file.write("new")
    file.flush()
    pause()
os.chdir(sys.argv[1])
pause()
os.chdir("/")
pause()
"""


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "doc").write_text("old")
    (inside := rig.home / "workspace").mkdir()
    enter = 'mount --bind "$1" "$2" && umount "$1" && exec python3 -c "$3" "$2"'
    user = subprocess.Popen(["unshare", "--mount", "--propagation", "private", "sh", "-c", enter, "-", a, inside, USER],
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    for use in "a file that is being saved", "a working directory":
        assert user.stdout.readline(), "the program has failed"
        done = rig.umount("a")
        if not rig.expect(done.returncode == 6 and "is in use" in done.stderr and a.is_mount(), f"{use} did not keep the mount: {done}"):
            return
        user.stdin.write(b"\n")
    assert user.stdout.readline(), "the program has failed"
    done = rig.umount("a")
    rig.expect(done.returncode == 0 and not rig.alive("a"), f"an idle copy kept the mount: {done}")
    rig.expect((b / "doc").read_text() == "new", "the save was dropped")
