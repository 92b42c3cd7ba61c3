"""An outsider's fanotify mark, on a mount, a filesystem or a directory, hears of a member's close only once that is durable. So does one that is older than the run."""
import subprocess

from leaks import MEMBER, OUTSIDER, expect_held, python, speaks

MARK = """
FAN_MARK_ADD, FAN_CLOSE_WRITE, FAN_EVENT_ON_CHILD = 1, 8, 0x8000000
marks = libc.fanotify_init(0, os.O_RDONLY)
assert libc.fanotify_mark(marks, FAN_MARK_ADD | {}, ctypes.c_uint64(FAN_CLOSE_WRITE | FAN_EVENT_ON_CHILD), -100, b".") == 0
"""
KINDS = {"mount": 0x10, "filesystem": 0x100, "directory": 0}
LEARN = "select.select([marks], [], [])"


def run(rig):
    rig.start()
    a = rig.mount("a")
    scanner = subprocess.Popen(python(OUTSIDER, prepare=MARK.format(KINDS["mount"]) + "os.chdir('/')", learn=LEARN), cwd=a, stdout=subprocess.PIPE, bufsize=0)
    assert speaks(scanner, 30)
    member = subprocess.Popen([rig.binary, "run", a, "--", *python(MEMBER, prepare="", tell="sys.exit()")], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, env=rig.env)
    assert speaks(member, 30)
    rig.control(down=True)
    member.stdin.write(b"\n")
    has_leaked = speaks(scanner, 1)
    rig.control(down=False)
    rig.expect(not has_leaked, "an older mark told of a close that the store did not have")
    assert member.wait() == scanner.wait() == 0
    for name, flag in KINDS.items():
        expect_held(rig, name, "", LEARN, outside=MARK.format(flag))
