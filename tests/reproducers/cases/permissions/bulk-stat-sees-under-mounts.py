"""The `ioctl` behind `tarn fsmonitor` tells nothing of a name that a mount hides from its caller, as a container's masks do.

That holds in the caller's own mount namespace, and if the caller has chosen a root from which the masks do not show.
"""
import ctypes
import fcntl
import os
import subprocess

BUFFER_BYTES = 8191
BULK_STAT = 3 << 30 | BUFFER_BYTES << 16 | ord("T") << 8 | 0x20
CLONE_NEWNS = 0x20000
PATHS = [b"plain", b"masked", b"hidden", b"hidden/secret"]


def is_shown(directory, path):
    buffer = bytearray(bytes([1, len(path)]) + path).ljust(BUFFER_BYTES, b"\0")
    fcntl.ioctl(directory, BULK_STAT, buffer)
    return buffer[1] == 1


def shown_in_container(workspace, view, new_root=None):
    """What a user is told, who has `workspace` at `view` with two masks on it."""
    answers, answer = os.pipe()
    if not (child := os.fork()):
        try:
            assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
            masks = ["--bind", "/dev/null", view / "masked"], ["-t", "tmpfs", "mask", view / "hidden"]
            for arguments in ["--make-rprivate", "/"], ["--bind", workspace, view], *masks:
                subprocess.run(["mount", *arguments], check=True)
            directory = os.open(view, os.O_RDONLY)
            if new_root:
                os.chroot(new_root)
            os.setgroups([]), os.setgid(1000), os.setuid(1000)
            os.write(answer, b" ".join(path for path in PATHS if is_shown(directory, path)))
            os._exit(0)
        finally:
            os._exit(1)
    os.close(answer)
    assert os.waitpid(child, 0)[1] == 0
    return set(os.read(answers, 99).split())


def run(rig):
    rig.start(latency="5")
    workspace, view, empty = rig.mount("a") / "workspace", rig.home / "view", rig.home / "empty"
    for directory in workspace, workspace / "hidden", view, empty:
        directory.mkdir()
    for name in "plain", "masked", "hidden/secret":
        (workspace / name).touch()
    shown = shown_in_container(workspace, view)
    assert b"plain" in shown
    rig.expect(shown == {b"plain"}, f"a container is told of {sorted(shown)}")
    shown = shown_in_container(workspace, view, new_root=empty)
    rig.expect(shown <= {b"plain"}, f"with another root, it is told of {sorted(shown)}")
    outside = os.open(workspace, os.O_RDONLY)
    assert all(is_shown(outside, path) for path in PATHS)
    os.close(outside)
