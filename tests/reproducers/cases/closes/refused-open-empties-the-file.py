"""An `open` with `O_TRUNC` that Landlock or a running program makes fail leaves the file's bytes alone."""
import ctypes
import os
import shutil
import struct
import subprocess
import time

CREATE_RULESET, RESTRICT_SELF, TRUNCATE = 444, 446, 1 << 14


def is_refused(path, flags):
    try:
        os.close(os.open(path, flags | os.O_TRUNC))
    except OSError:
        return True
    return False


def is_refused_in_sandbox(path):
    """False too if the kernel has no Landlock."""
    if child := os.fork():
        return os.waitpid(child, 0)[1] == 0
    libc = ctypes.CDLL(None)
    rules = libc.syscall(CREATE_RULESET, struct.pack("Q", TRUNCATE), ctypes.c_size_t(8), 0)
    os._exit(libc.syscall(RESTRICT_SELF, rules, 0) or not is_refused(path, os.O_WRONLY))


def run(rig):
    rig.start()
    top = rig.home if os.environ.get("CONTROL") else rig.mount("a")
    (top / "notes").write_text("saved")
    shutil.copy(shutil.which("sleep"), top / "sleep")
    subprocess.Popen([top / "sleep", "60"])
    time.sleep(0.5)
    refusals = {"notes": is_refused_in_sandbox(top / "notes"), "sleep": is_refused(top / "sleep", os.O_RDONLY)}
    assert refusals["sleep"]
    time.sleep(1)
    for name, refused in refusals.items():
        rig.expect(not refused or (top / name).stat().st_size, f"{name}: the open was refused, and has emptied the file")
