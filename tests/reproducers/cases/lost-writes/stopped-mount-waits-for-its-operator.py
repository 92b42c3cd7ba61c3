"""A kill loses a write outside a run. The mount then refuses every change, lock and sync, and reads of that file alone, and says why.
It stores what had returned, and keeps its locks. Neither `--rejoin`, `sync FILE`, an upgrade nor another kill ends that, but `tarn rejoin` does.
A kill that loses nothing stops nothing.
"""
import ctypes
import errno
import fcntl
import os
import subprocess
import sys

WRITER = "import os; os.write(os.open('draft', os.O_WRONLY), b'lost'); print(flush=True), os.read(0, 1)"


def outcome(call):
    try:
        call()
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


def syncfs(descriptor):
    if ctypes.CDLL(None, use_errno=True).syncfs(descriptor):
        raise OSError(ctypes.get_errno(), "syncfs")


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart", "--rejoin")
    for name in "draft", "file", "held":
        (a / name).write_text("old")
    file, held, root = os.open(a / "file", os.O_RDWR), os.open(a / "held", os.O_RDONLY), os.open(a, os.O_RDONLY)
    fcntl.flock(held, fcntl.LOCK_EX)
    calls = {
        "write": lambda: os.pwrite(file, b"new", 0),
        "ftruncate": lambda: os.ftruncate(file, 3),
        "fsync": lambda: os.fsync(file),
        "a directory's fsync": lambda: os.fsync(root),
        "flock": lambda: fcntl.flock(file, fcntl.LOCK_SH),
        "open": lambda: os.close(os.open(a / "file", os.O_WRONLY)),
        "chmod": lambda: (a / "file").chmod(0o600),
        "setxattr": lambda: os.setxattr(file, "user.tag", b"x"),
        "mkdir": lambda: (a / "new").mkdir(),
        "rename": lambda: (a / "new" if (a / "new").exists() else a / "made").rename(a / "moved"),
        "rmdir": lambda: (a / "moved" if (a / "moved").exists() else a / "made").rmdir(),
        "read": lambda: (a / "draft").read_text(),
    }

    def expect(wanted, when):
        others = {name: found for name, call in calls.items() if (found := outcome(call)) != wanted}
        rig.expect(not others, f"{when}, these did not give {wanted}: {others}")
        rig.expect(os.pread(file, 9, 0) == b"new" and "draft" in os.listdir(a), f"{when}, it did not read")
        rig.expect(("tarn rejoin" in rig.tarn("status", a).stdout) == (wanted == "EIO"), f"{when}, its status was wrong")
        rig.expect(subprocess.run(["flock", "-n", b / "held", "true"], check=False).returncode, f"{when}, its lock had gone")

    rig.restart("a")
    expect("success", "after a kill that lost nothing")
    writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    (a / "made").mkdir()
    rig.restart("a")
    writer.communicate()
    expect("EIO", "after the kill")
    rig.expect(outcome(lambda: syncfs(root)) == outcome(lambda: syncfs(root)) == "EIO", "a syncfs has succeeded")
    rig.expect((b / "made").is_dir(), "a change that had returned is lost")
    rig.expect(rig.tarn("run", a, "--", "true").returncode == 125, "a run has begun")
    for point in a, b:
        subprocess.run(["sync", point / "draft"], check=False)
    rig.tarn("upgrade", a, check=True)
    rig.await_heir("a")
    rig.restart("a")
    expect("EIO", "after `sync FILE`, an upgrade and another kill")
    said = rig.tarn("rejoin", a, check=True).stdout
    rig.expect('"draft"' in said, f"the rejoin said {said!r}")
    expect("success", "after the rejoin")
    os.fsync(file)
    rig.restart("a")
    expect("success", "after a further kill")
