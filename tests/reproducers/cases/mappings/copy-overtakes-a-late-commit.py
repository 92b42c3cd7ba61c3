"""After the last unmapping of a closed file, another mount's `copy_file_range`, `SEEK_HOLE` and `git status` all see its stores."""
import os
import subprocess
import threading
import time

from late_mappings import SIZE, first_byte, hold_uploads, store


def run(rig):
    rig.start()
    b, (env, go) = rig.mount("b"), hold_uploads(rig)
    a = rig.mount("a", env=env)

    def unmap_slowly(name):
        unmap = store(a / name, is_written_back=False)
        go.clear()
        threading.Timer(2, go.set).start()
        unmap()

    def git(*argv):
        return subprocess.run(["git", "-C", b, "-c", "user.name=a", "-c", "user.email=a@b", *argv], check=True, capture_output=True, text=True).stdout

    (a / "tracked").write_bytes(b"o" * SIZE)
    git("init"), git("add", "tracked"), git("commit", "-m", "start")
    for _ in range(3):
        time.sleep(1.1)
        git("status")
    unmap_slowly("tracked")
    rig.expect("tracked" in git("--no-optional-locks", "status", "--short", "-uno"), "git status missed the stores")
    go.wait()

    (a / "source").write_bytes(b"o" * SIZE)
    with open(b / "source", "rb") as source, open(b / "copy", "wb") as copy:
        unmap_slowly("source")
        os.copy_file_range(source.fileno(), copy.fileno(), 4096)
    rig.expect(first_byte(b / "copy") == b"n", "the old bytes were copied")
    go.wait()

    with open(a / "sparse", "wb") as file:
        file.truncate(SIZE)
    with open(b / "sparse", "rb") as file:
        unmap_slowly("sparse")
        rig.expect(os.lseek(file.fileno(), 0, os.SEEK_HOLE) == SIZE, "the stores were taken for a hole")
