"""Set-id bits and capabilities that another mount grants to a file's old bytes never apply to a rewrite that was staged before.

That holds even if the writer's mount has set a mode since that write. What that mount grants commits the rewrite, and so applies to the new bytes alone.
"""
import os
import struct
import subprocess
import sys

CAPABILITIES = "security.capability"
WRITER = """import os, sys
os.setgroups([]), os.setgid(1000), os.setuid(1000)
file = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC)
os.write(file, b"new"), print(flush=True), sys.stdin.read(), os.close(file)"""


def capability(number):
    return struct.pack("<5I", 0x02000001, 1 << number, 0, 0, 0)


def is_privileged(path):
    return bool(path.stat().st_mode & 0o6000) or CAPABILITIES in os.listxattr(path)


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")

    def make_set_root(path):
        os.chown(path, 0, 0), os.chmod(path, 0o4755)

    set_user, set_capability = lambda path: os.chmod(path, 0o4755), lambda path: os.setxattr(path, CAPABILITIES, capability(13))
    restrict = lambda path: os.chmod(path, 0o750)
    for name, here, there in (("plain-mode", restrict, make_set_root), ("set-uid", restrict, set_user),
                              ("capability", restrict, lambda path: os.setxattr(path, CAPABILITIES, capability(7))),
                              ("own-set-uid", set_user, None), ("own-capability", set_capability, None)):
        (a / name).write_bytes(b"old"), (a / name).chmod(0o755)
        os.chown(a / name, 1000, 1000)
        writer = subprocess.Popen([sys.executable, "-c", WRITER, a / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        writer.stdout.readline()
        here(a / name)
        seen = (b / name).read_bytes()
        rig.expect(seen == (b"old" if there else b"new"), f"{name}: another mount reads {seen} after the change")
        if there:
            there(b / name)
            rig.expect(not is_privileged(a / name), f"{name}: the staged bytes are shown with what was granted to the old ones")
        writer.communicate()
        rig.expect((b / name).read_bytes() == b"new", f"{name}: the rewrite is lost")
        rig.expect(is_privileged(b / name) == (not there), f"{name}: the new bytes {'have' if there else 'lack'} the privilege")
