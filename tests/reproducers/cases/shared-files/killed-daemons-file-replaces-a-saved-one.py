"""A daemon is killed with a file's writes unsaved, and has no heir. No rename or exchange puts that file in place of a saved one, until it is written again or accepted.

Nothing else is refused, and a database's way of recovering works.
"""
import ctypes
import errno
import os
import subprocess

WRITER = """
import os, sys, time
os.open("lock", os.O_RDONLY | os.O_CREAT), time.sleep(2)
for name in "again", "accepted", "exchanged", "recovered", "moved":
    os.write(os.open(name, os.O_WRONLY | os.O_CREAT), b"new")
os.close(os.open("empty", os.O_WRONLY | os.O_CREAT))
print(flush=True), sys.stdin.read()
"""


def error_of(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return error.errno
    return None


def exchange(one, other):
    if ctypes.CDLL(None, use_errno=True).renameat2(-100, bytes(one), -100, bytes(other), 2):
        raise OSError(ctypes.get_errno(), "renameat2")


def sync(path, flags):
    descriptor = os.open(path, flags)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    saved = b / "saved"
    saved.write_text("old")
    assert subprocess.Popen(["python3", "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE).stdout.readline()
    rig.kill("a")
    for call, source, target in (os.rename, b / "again", saved), (exchange, b / "exchanged", saved), (exchange, saved, b / "exchanged"):
        error = error_of(call, source, target)
        rig.expect(error == errno.EIO and saved.read_text() == "old", f"{call.__name__} of {source.name} gave {error}, and left {saved.read_text()!r}")
    os.link(b / "moved", b / "linked"), (b / "moved").rename(b / "aside"), (b / "aside").chmod(0o666)
    rig.expect(error_of(os.rename, b / "aside", saved) == errno.EIO, "a move to a free name ended the loss")
    rig.expect(not error_of(sync, b / "recovered", os.O_RDWR), "an fsync through a writable descriptor failed")
    errors = [error_of(sync, b / "accepted", os.O_RDONLY) for _ in range(2)]
    rig.expect(errors == [errno.EIO, None], f"two of `sync FILE` gave {errors}")
    (b / "again").write_text("again")
    with open(b / "recovered", "r+") as file:
        file.write("recovered")
    for name in "lock", "empty", "accepted", "recovered", "again":
        rig.expect(not error_of(os.rename, b / name, saved), f"the rename of {name} failed")
