"""Killing a command at a chosen write to the store, and reading what it has left."""
import itertools
import os
import shutil
import subprocess
import threading


def kill_at_write(rig, count, *argv):
    """Runs a command, and kills it as it sends the write after its first `count`. That write is held back.

    It returns a function that lets the write land, or None if the command needed no more and succeeded.
    """
    writes, release, landed = itertools.count(), threading.Event(), threading.Event()

    def hook(method, path, _headers, forward):
        if method == "GET" or "/probe/" in path or next(writes) != count:
            return forward()
        command.kill()
        release.wait()
        forward()
        return landed.set()

    def land():
        release.set()
        assert landed.wait(60)

    command = subprocess.Popen([rig.binary, *argv], env=rig.env | rig.proxy(hook), stderr=subprocess.PIPE, text=True)
    said = command.communicate()[1]
    assert command.returncode <= 0, said
    return land if command.returncode else None


def files_of(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def stored_files(rig, url):
    """What the store alone has at `url`, or None if there is no volume."""
    if (checked := rig.tarn("fsck", url, "--data")).returncode == 3:
        return None
    rig.expect(checked.returncode == 0, f"{url}: {checked.stdout}{checked.stderr}")
    rig.tarn("export", url, exported := rig.home / "exported", check=True)
    files = files_of(exported)
    shutil.rmtree(exported)
    return files


def write(rig, url, **sizes):
    """Writes random files through a mount, and gives all that the volume then has."""
    mount = rig.mount("writer", url=url)
    for name, size in sizes.items():
        (mount / name).write_bytes(os.urandom(size))
    files = files_of(mount)
    rig.umount("writer")
    return files
