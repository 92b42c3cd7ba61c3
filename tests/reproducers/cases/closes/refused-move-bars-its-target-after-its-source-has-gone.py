"""A kill loses the write of `command > tmp`. On another mount a service's `shutil.move` of it rightly fails, and the service removes `tmp`. It can then write the target."""
import contextlib
import shutil
import subprocess
import time

from lost_extensions import kill_daemon

GENERATOR = """python3 -uc 'import sys; print("new"); print(file=sys.stderr); input()' >tmp"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (a / "settings").write_text("old\n")
    job = subprocess.Popen(["bash", "-c", GENERATOR], cwd=a, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    job.stderr.readline()
    kill_daemon(rig)
    job.communicate(b"\n", timeout=60)
    with contextlib.suppress(OSError):
        shutil.move(b / "tmp", b / "settings")
    (b / "tmp").unlink(missing_ok=True)
    time.sleep(5)
    try:
        (b / "settings").write_text("from memory\n")
    except OSError as error:
        rig.expect(False, f"a later write of the target gave {error.strerror}")
