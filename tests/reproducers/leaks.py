"""A member of a run closes a file that the store cannot take yet, and then tells an outsider of it."""
import os
import select
import subprocess
import sys

PRELUDE = """
import contextlib, ctypes, fcntl, mmap, os, select, signal, socket, struct, subprocess, sys, time
libc = ctypes.CDLL(None, use_errno=True)
def until(test):
    while not test():
        time.sleep(0.01)
def succeeds(call, *arguments):
    with contextlib.suppress(OSError):
        call(*arguments)
        return True
"""
MEMBER = """
{prepare}
print(flush=True), sys.stdin.readline()
with open("closed", "w") as closed:
    closed.write("work")
{tell}
time.sleep(600)
"""
OUTSIDER = """
{prepare}
print(flush=True)
{learn}
print(flush=True)
"""
# Shorter than a read lease, so that the member gets as far as telling.
OUTAGE_SECONDS = 1


def python(template, **parts):
    return [sys.executable, "-c", PRELUDE + template.format(**parts)]


def speaks(process, seconds):
    return bool(select.select([process.stdout], [], [], seconds)[0] and process.stdout.readline())


def expect_held(rig, name, tell, learn, inside="", outside="", looks_on="a", must_arrive=True, prefix=()):
    """The run is on the mount "a". `inside` and then `outside` prepare, in a new directory, and `learn` returns once it has seen what `tell` does.

    The outsider's argument is the pid of `tarn run`."""
    directory = name.replace(" ", "-").replace("/", "-")
    (rig.home / "a" / directory).mkdir()
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0, "env": rig.env, "start_new_session": True}
    member = python(MEMBER, prepare=inside, tell=tell)
    run = subprocess.Popen([*prefix, rig.binary, "run", ".", "--", *member], cwd=rig.home / "a" / directory, **options)
    if not speaks(run, 30):
        rig.expect(not must_arrive, f"{name}: the run was refused")
        return
    outsider = subprocess.Popen([*python(OUTSIDER, prepare=outside, learn=learn), str(run.pid)], cwd=rig.home / looks_on / directory, **options)
    assert speaks(outsider, 30), name
    rig.control(down=True)
    run.stdin.write(b"\n")
    leaked = speaks(outsider, OUTAGE_SECONDS)
    rig.control(down=False)
    print(name, "leaked" if leaked else "was held", flush=True)
    rig.expect(not leaked, f"{name} told of a close that the store did not have")
    rig.expect(leaked or not must_arrive or speaks(outsider, 15), f"{name} never told of the close")
    for process in outsider, run:
        process.kill()
        process.wait()
    root = os.open(rig.home / "a", os.O_RDONLY)
    os.fsync(root)
    os.close(root)
