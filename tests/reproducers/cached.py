"""Mounts whose kernels keep attributes, names and pages."""
import collections
import ctypes
import os
import re
import stat
import struct
import time
import urllib.request
from pathlib import Path

METRICS_PORT = 9100
libc = ctypes.CDLL(None, use_errno=True)


def mount(rig, name, *flags):
    return rig.mount(name, "--cached", "--metrics-listen", f"0.0.0.0:{METRICS_PORT}", *flags)


def requests(rig, name):
    """How many requests of each kind NAME has answered."""
    address = f"10.200.0.{list(rig.hosts).index(name) + 2}:{METRICS_PORT}"
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics").read().decode()
    return collections.Counter({kind: int(count) for kind, count in re.findall(r'operation_seconds_count\{.*operation="(\w+)".*\} (\d+)', text)})


def look(path):
    """All that calls by name show of `path`, but for its times."""
    try:
        found = os.lstat(path)
    except (FileNotFoundError, NotADirectoryError):
        return None
    if stat.S_ISDIR(found.st_mode):
        return found.st_mode, found.st_nlink, sorted(os.listdir(path))
    with open(path, "rb") as file:
        return found.st_mode, found.st_nlink, found.st_size, file.read()


def warm(*paths):
    """New attributes are kept only at their second showing, and a READ makes the kernel doubt them."""
    looks = [[look(path) for path in paths] for _ in range(3)]
    for path in paths:
        os.path.lexists(path)
    return looks[-1]


def expect_kept(rig, name, path):
    """`stat` of `path` comes to need no request."""
    calls = 500
    for _ in range(10):
        before = requests(rig, name)
        for _ in range(calls):
            os.stat(path)
        if (sent := (requests(rig, name) - before).total()) < calls / 10:
            return
        time.sleep(0.5)
    rig.expect(False, f"{calls} calls still take {sent} requests")


def await_request(thread):
    """Returns once `thread` waits for a daemon's answer."""
    while "request_wait_answer" not in Path(f"/proc/{thread}/stack").read_text():
        time.sleep(0.001)


def read_some(directory):
    buffer, names = ctypes.create_string_buffer(1024), []
    length, at = libc.getdents64(directory, buffer, len(buffer)), 0
    assert length >= 0, ctypes.get_errno()
    while at < length:
        names.append(ctypes.string_at(ctypes.addressof(buffer) + at + 19).decode())
        at += struct.unpack_from("H", buffer, at + 16)[0]
    return names


def read_rest(directory):
    return [name for names in iter(lambda: read_some(directory), []) for name in names]


def open_kept(rig, name, path):
    """A descriptor whose listing the kernel has. Only one at a time gets that, and a release comes in the background."""
    for _ in range(200):
        directory, before = os.open(path, os.O_RDONLY), requests(rig, name)["list"]
        read_rest(directory), os.lseek(directory, 0, os.SEEK_SET)
        if requests(rig, name)["list"] == before:
            return directory
        os.close(directory)
    raise AssertionError("the listing is never kept")


SAMPLE = "changed", "removed", "made", "moved", "moved/file", "arrived", "arrived/file", "."


def make_sample(directory):
    """Makes a directory with one name for each kind of change."""
    (directory / "moved").mkdir(parents=True)
    for name in "changed", "removed", "moved/file":
        (directory / name).write_text("old")


def change_sample(directory):
    (directory / "changed").write_text("new bytes"), (directory / "removed").unlink(), (directory / "made").write_text("made")
    (directory / "moved").rename(directory / "arrived")


def expect_same_sample(rig, here, there):
    for name in SAMPLE:
        shown, true = look(here / name), look(there / name)
        rig.expect(shown == true, f"{name} shows {shown}, and not {true}")
