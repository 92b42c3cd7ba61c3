"""A directory above a file with lost appends can be renamed, and so it can on the mount that lost them, once that has rejoined. The file replaces no other until an `fsync` has reported the loss."""
import errno
import os
import signal
import time

from lost_extensions import rejoin


def fails(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        assert error.errno == errno.EIO
        return True
    return False


def run(rig):
    rig.start()
    a = rig.mount("a", "--restart")
    (a / "top/inner").mkdir(parents=True)
    (a / "top/beside").mkdir()
    (a / "top/inner/file").write_text("old")
    file = os.open(a / "top/inner/file", os.O_WRONLY | os.O_APPEND)
    os.write(file, b"new")
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(2)
    assert fails(os.close, file)
    rejoin(rig)
    (a / "saved").write_text("saved")
    for name in "top/inner", "top", "top/beside":
        rig.expect(not fails(os.rename, a / name, a / "moved") and not fails(os.rename, a / "moved", a / name), f"{name} was held back")
    rig.expect(fails(os.rename, a / "top/inner/file", a / "saved"), "the file replaced a saved one")
    with open(a / "top/inner/file") as reader:
        assert fails(os.fsync, reader.fileno())
    rig.expect(not fails(os.rename, a / "top/inner/file", a / "saved"), "the file was held back after the loss had been reported")
