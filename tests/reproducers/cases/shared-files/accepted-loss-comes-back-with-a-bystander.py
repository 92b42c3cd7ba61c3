"""A loss that `sync FILE` has ended stays so, though a third mount was cut off over that and the steward's unmount."""
import os
import signal
import subprocess
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    rig.mount("steward")
    b, a, c = rig.mount("b"), rig.mount("a", "--restart"), rig.mount("c")
    (a / "next").write_text("old")
    writer = subprocess.Popen(["python3", "-c", "import os; os.write(os.open('next', os.O_WRONLY), b'new'); print(flush=True); os.read(0, 1)"],
                              cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(2)
    writer.communicate()
    if not CONTROL:
        rig.cut("c")
    (b / "other").touch()
    time.sleep(4)
    assert subprocess.run(["sync", a / "next"], check=False, capture_output=True).returncode
    with open(b / "next", "r+") as file:
        file.write("new"), file.flush(), os.fsync(file)
    rig.umount("steward").check_returncode()
    (b / "another").touch()
    time.sleep(4)
    rig.heal("c")
    os.listdir(c)
    time.sleep(2)
    try:
        (b / "next").rename(b / "file")
    except OSError as error:
        rig.expect(False, f"the rename of a saved file failed: {error.strerror}")
