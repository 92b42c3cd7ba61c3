"""On a mount that has its 524,288 files open, a create gives ENFILE and leaves no empty file, for which Vim would delete its backup.

The control is the same save, refused by its program's own limit. A machine that is too busy to fill the table in time gives no finding.
"""
import os
import resource
import subprocess
import time

HANDLES_MAX, AT_ONCE, PATIENCE = 1 << 19, 4, 45
HOLDER = """
import errno, os, resource, sys, time
path, count, end = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
resource.setrlimit(resource.RLIMIT_NOFILE, (count + 16,) * 2)
directory, outcome = os.open(path, os.O_PATH), "room"
try:
    for _ in range(count):
        if time.monotonic() < end:
            os.open(".", os.O_RDONLY, dir_fd=directory)
except OSError as error:
    outcome = errno.errorcode[error.errno]
print(outcome, flush=True)
time.sleep(600)
"""


def save_as_vim_does(path):
    """Returns whether the file or its backup still has the text."""
    backup = path.with_suffix(".bak")
    path.rename(backup)
    try:
        path.write_bytes(b"text")
    except OSError:
        backup.unlink() if path.exists() else backup.rename(path)
    return any(it.exists() and it.stat().st_size for it in (path, backup))


def run(rig):
    rig.start(latency="2")
    point = rig.mount("a")
    path = point / "notes"
    path.write_bytes(b"text")
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, hard))
    is_kept = save_as_vim_does(path)
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft, hard))
    assert is_kept, "the control failed"

    end, holders, outcomes = time.monotonic() + PATIENCE, [], []
    command = ["python3", "-c", HOLDER, point, str(min(hard - 16, HANDLES_MAX // 32)), str(end)]
    while "ENFILE" not in outcomes and time.monotonic() < end:
        holders += [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for _ in range(AT_ONCE)]
        outcomes = [holder.stdout.readline().strip() for holder in holders[-AT_ONCE:]]
    rig.expect(save_as_vim_does(path), "the save failed, and left an empty file with no backup")
