"""A `read` of a file that is also open with `O_RDWR` is no mapping. So a stall holds up no other mount's write, and a restart ends no run."""
import os
import subprocess
import sys
import threading
import time

STALL_SECONDS = 15
PROGRAM = """
import os, sys
reader = os.open(sys.argv[1], os.O_RDONLY)
writer = os.open(sys.argv[1], os.O_RDWR)
os.pwrite(writer, b"new", 0), os.fsync(writer)
assert os.read(reader, 3) == b"new"
print(flush=True), input()
os.pwrite(writer, b"end", 0), os.close(writer)
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")

    def start(name, *launcher):
        (a / name).write_text("old")
        program = subprocess.Popen([*launcher, sys.executable, "-c", PROGRAM, a / name], env=rig.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        assert program.stdout.readline()
        return program

    program = start("stalled")
    time.sleep(3)  # The mark of its saved write ends.
    rig.pause("a")
    waker = threading.Timer(STALL_SECONDS, rig.resume, ["a"])
    waker.start()
    began = time.monotonic()
    with open(b / "stalled", "r+") as file:
        file.write("own")
    seconds = time.monotonic() - began
    rig.expect(seconds < STALL_SECONDS - 3, f"another mount's write waited {seconds:.0f} s for the stalled one")
    waker.cancel(), rig.resume("a")
    program.communicate(b"\n")

    programs = {"a program": start("alone"), "a run": start("in-a-run", rig.binary, "run", a, "--")}
    rig.restart("a")
    os.statvfs(a)
    for name, program in programs.items():
        complaint = program.communicate(b"\n")[1].decode().strip().splitlines()[-2:]
        rig.expect(program.returncode == 0, f"after a restart, {name} with nothing unsaved ended with {program.returncode}: {complaint}")
