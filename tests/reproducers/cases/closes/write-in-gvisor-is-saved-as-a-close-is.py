"""A write under gVisor waits for the store just where a close would, and heirs go on saving the writes of a file that it has open."""
import os
import select
import signal
import time
from pathlib import Path

from sandboxes import start_sandbox

PROGRAM = """
import os, sys
file = os.open("file", os.O_WRONLY | os.O_APPEND)
print("open")
for line in sys.stdin:
    print(os.write(file, line.encode()))
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (b / "file").touch()
    sandbox, pid_file, written = start_sandbox(rig, "default", a, PROGRAM), Path(f"{a}.pid"), ""
    assert sandbox.stdout.readline() == "open\n"

    def restart():
        os.kill(daemon := int(pid_file.read_text()), signal.SIGKILL)
        while pid_file.read_text().strip() in ("", str(daemon)):
            time.sleep(0.05)

    for line, before in ("first\n", lambda: None), ("upgraded\n", lambda: rig.tarn("upgrade", a, check=True)), ("restarted\n", restart):
        before()
        print(line, end="", file=sandbox.stdin, flush=True)
        assert int(sandbox.stdout.readline()) == len(line)
        written += line
        rig.expect((found := (b / "file").read_text()) == written, f"after {line!r}, another mount reads {found!r}")
    rig.pids["a"] = int(pid_file.read_text())

    # Only the segments of lanes are held, so the mounts keep their leases.
    held = []

    def hold(method, path, _, forward):
        while held and method == "PUT" and "/log/" in path:
            time.sleep(0.05)
        return forward()

    rig.tarn("create", "s3://b/held", check=True)
    c = rig.mount("c", url="s3://b/held", env=rig.proxy(hold))
    (c / "file").touch()
    for scene, launcher in ("waits", []), ("batch", [rig.binary, "batch", c, "--"]):
        sandbox = start_sandbox(rig, scene, c, PROGRAM, launcher)
        assert sandbox.stdout.readline() == "open\n"
        held.append(True)
        print("held", file=sandbox.stdin, flush=True)
        has_returned = bool(select.select([sandbox.stdout], [], [], 20 if launcher else 1)[0])
        held.clear()
        rig.expect(has_returned == bool(launcher), f"{scene}: with nothing stored, the write has {'' if has_returned else 'not '}returned")
        assert sandbox.communicate()[0] == "5\n" and sandbox.returncode == 0
