"""A local user makes a mount with `subtype=tarn`, and controls the folder in which root's commands look for its socket. A link from there to
root's daemon gets that daemon no signal. And if the mount hides a workspace, a listener that says "saved" does not make `tarn umount` succeed.

Here root makes the user's mounts as `fusermount3` would, since not every machine lets users open /dev/fuse.
"""
import ctypes
import os
import socket
import subprocess
import time
from pathlib import Path


def device(directory):
    rows = [line.split() for line in Path("/proc/self/mountinfo").read_text().splitlines()]
    return [row[2] for row in rows if row[4] == str(directory)][-1]


def mount_as_user(directory):
    """Gives the path of the mount's socket."""
    connection = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={connection},rootmode=40000,user_id=1000,group_id=1000"
    assert ctypes.CDLL(None).mount(b"s3://b/v", bytes(directory), b"fuse.tarn", os.ST_NOSUID | os.ST_NODEV, options.encode()) == 0
    os.close(connection)
    return f"/run/user/1000/tarn/{device(directory)}"


def run(rig):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "run", "/run"], check=True)
    os.makedirs("/run/user/1000/tarn")
    os.chown("/run/user/1000/tarn", 1000, 1000)
    rig.start(latency="5")
    hidden, victim, theirs = rig.mount("hidden"), rig.mount("victim"), rig.home / "theirs"

    theirs.mkdir()
    link, path = mount_as_user(theirs), mount_as_user(hidden)
    os.symlink(f"/run/tarn/{device(victim)}", link)
    rig.tarn("umount", theirs)
    time.sleep(1)
    rig.expect(rig.alive("victim"), "unmounting a user's mount stopped root's daemon")

    has_begun, begins = os.pipe()
    if not os.fork():
        os.setuid(1000)
        listener = socket.socket(socket.AF_UNIX)
        listener.bind(path), listener.listen(), os.write(begins, b".")
        while not (client := listener.accept()[0]).recv(100):
            client.close()
        client.send(b"saved"), os._exit(0)
    os.read(has_begun, 1)
    rig.expect(rig.umount("hidden").returncode or not rig.alive("hidden"), "`tarn umount` succeeded, and the workspace is still mounted")
