"""A file that has lost writes replaces no other until an fsync has said so, or it is committed again. `syncfs` reports the loss as a disk's does.

All of that outlasts a rejoin and a second kill of the daemon.
"""
import ctypes
import errno
import os
import subprocess
import time

from lost_extensions import rejoin

WRITER = """
import os, sys
for name in sys.argv[1:]:
    os.write(os.open(name, os.O_WRONLY | os.O_CREAT), b"lost")
print(flush=True), os.read(0, 1)
"""
RENAME_EXCHANGE = 2


def fails(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        assert error.errno == errno.EIO
        return True
    return False


def run(rig):
    libc = ctypes.CDLL(None)
    rig.start()
    a = rig.mount("a", "--restart")
    (a / "saved").write_text("old")
    first, second = os.open(a, os.O_RDONLY), os.open(a, os.O_RDONLY)
    names = "rewritten", "synced", "removed", "appended"
    writer = subprocess.Popen(["python3", "-c", WRITER, *names], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()

    def restart():
        os.kill(int((rig.home / "a.pid").read_text()), 9)
        time.sleep(2)
        os.listdir(a)

    restart()
    writer.communicate()
    rejoin(rig)
    (a / "rewritten").write_text("new")
    file = os.open(a / "appended", os.O_WRONLY | os.O_APPEND)
    os.write(file, b"more"), os.close(file)
    restart()

    for name in "synced", "removed":
        rig.expect(fails(os.rename, a / name, a / "saved"), f"`{name}` was renamed")
        rig.expect(not fails(os.link, a / name, a / f"{name}.link"), f"`{name}` could not be linked")
        rig.expect(libc.renameat2(first, b"saved", first, name.encode(), RENAME_EXCHANGE) != 0, f"`{name}` was exchanged")
    assert (a / "saved").read_text() == "old"

    def newcomer():
        return subprocess.run(["sync", "-f", a], check=False).returncode

    found = [newcomer(), newcomer()] + [libc.syncfs(it) for it in (first, first, second, second)]
    rig.expect(found == [1, 0, -1, 0, -1, 0], f"two new descriptors, and two old ones twice each, had {found} from syncfs")

    file = os.open(a / "synced", os.O_RDONLY | os.O_NONBLOCK)
    rig.expect(fails(os.fsync, file), "no fsync reported the loss")
    os.close(file)
    (a / "removed").unlink()
    for name in "synced", "appended", "rewritten":
        rig.expect(not fails(os.rename, a / name, a / "saved"), f"`{name}` could not be renamed")
    assert (a / "saved").read_text() == "new"
