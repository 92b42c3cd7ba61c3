"""While one `mv` waits for a stalled mount's file, every rename between any two directories of the healthy mount waits too, for up to 30 s. So do listings and creates in the `mv`'s directory.

Kind: hang-or-lapse
Promise: 65, and docs/semantics.md: "Other mounts' calls wait only if they need what it was using".
Cause: see journal/bugs/waiting-rename-holds-up-a-mounts-other-renames.md.
"""
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

CONTROL = os.environ.get("CONTROL") == "1"


WRITER = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY), b'new'); print(flush=True); sys.stdin.read()"


def timed(call):
    began = time.monotonic()
    call()
    return time.monotonic() - began


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    for name in "in", "out", "x", "y":
        (b / name).mkdir()
    (b / "x/saved").write_text("saved"), (b / "in/file").touch(), (b / "out/file").touch()
    writer = subprocess.Popen(["python3", "-c", WRITER, a / "in/file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    time.sleep(0.5)
    rig.pause("a")
    if not CONTROL:
        subprocess.Popen(["mv", b / "in/file", b / "out/file"], stderr=subprocess.DEVNULL)
    time.sleep(3)
    calls = {"an unrelated rename": lambda: (b / "x/saved").rename(b / "y/saved"), "a listing": lambda: os.listdir(b / "out"), "a create": (b / "out/new").touch}
    with ThreadPoolExecutor() as pool:
        for name, took in zip(calls, pool.map(timed, calls.values()), strict=True):
            rig.expect(took < 15, f"{name} waited {took:.0f} s")
