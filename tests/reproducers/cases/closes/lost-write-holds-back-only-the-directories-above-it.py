"""No directory above a file with lost writes can be renamed until an `fsync` has reported the loss. Every other one can."""
import errno
import os
import signal
import time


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
    for name in "top/inner", "top":
        rig.expect(fails(os.rename, a / name, a / "moved"), f"{name} was moved")
    rig.expect(not fails(os.rename, a / "top/beside", a / "beside"), "a directory without a loss was held back")
    with open(a / "top/inner/file") as reader:
        assert fails(os.fsync, reader.fileno())
    rig.expect(not fails(os.rename, a / "top", a / "moved"), "the directory was held back after the loss had been reported")
