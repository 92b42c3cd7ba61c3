"""The end of `ETXTBSY` tells an outsider of no close in a run that a crash could take back."""
import os
import subprocess

from leaks import MEMBER, OUTSIDER, python, speaks

LINKS = "file = os.open('program', os.O_CREAT | os.O_WRONLY, 0o755); os.write(file, open('/bin/true', 'rb').read()); os.fsync(file)"


def run(rig):
    rig.start()
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "bufsize": 0, "cwd": rig.mount("a")}
    in_run = [] if os.environ.get("CONTROL") == "1" else [rig.binary, "run", ".", "--"]
    member = subprocess.Popen([*in_run, *python(MEMBER, prepare=LINKS, tell="os.close(file)")], **options)
    assert speaks(member, 30)
    outsider = subprocess.Popen(python(OUTSIDER, prepare="", learn="until(lambda: succeeds(subprocess.run, './program'))"), **options)
    assert speaks(outsider, 30) and not speaks(outsider, 0.5)
    rig.control(down=True)
    member.stdin.write(b"\n")
    was_told = speaks(outsider, 1)
    rig.kill("a")
    rig.control(down=False)
    closed = rig.mount("b") / "closed"
    rig.expect(not was_told or closed.exists() and closed.read_text() == "work", "the program's start told of a close that the crash then lost")
