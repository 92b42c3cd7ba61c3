"""The `ioctl` behind `tarn fsmonitor` tells nothing of what a mount hides, even while its caller keeps renaming a directory above that mount."""
import ctypes
import fcntl
import os
import signal
import subprocess
import time

BUFFER_BYTES = 8191
BULK_STAT = 3 << 30 | BUFFER_BYTES << 16 | ord("T") << 8 | 0x20
AT_FDCWD, RENAME_EXCHANGE = -100, 2


def is_shown(directory, path):
    buffer = bytearray(bytes([1, len(path)]) + path).ljust(BUFFER_BYTES, b"\0")
    fcntl.ioctl(directory, BULK_STAT, buffer)
    return buffer[1] == 1


def run(rig):
    rig.start(latency="5")
    workspace = rig.mount("a") / "workspace"
    for name in "real", "decoy":
        (workspace / name / "hidden").mkdir(parents=True)
    for name in "plain", "hidden/secret":
        (workspace / "real" / name).touch()
    os.chown(workspace, 1000, 1000)
    subprocess.run(["mount", "-t", "tmpfs", "mask", workspace / "real/hidden"], check=True)
    directory = os.open(workspace / "real", os.O_RDONLY)
    assert is_shown(directory, b"plain") and not is_shown(directory, b"hidden/secret")
    if not (user := os.fork()):
        os.chdir(workspace), os.setgroups([]), os.setgid(1000), os.setuid(1000)
        while ctypes.CDLL(None).renameat2(AT_FDCWD, b"real", AT_FDCWD, b"decoy", RENAME_EXCHANGE) == 0:
            pass
        os._exit(1)
    end, count = time.monotonic() + 5, 0
    os.seteuid(1000)
    while time.monotonic() < end:
        count += is_shown(directory, b"hidden/secret")
    os.seteuid(0)
    os.kill(user, signal.SIGKILL)
    assert os.WIFSIGNALED(os.waitpid(user, 0)[1])
    rig.expect(count == 0, f"a user was told of a hidden file {count} times")
