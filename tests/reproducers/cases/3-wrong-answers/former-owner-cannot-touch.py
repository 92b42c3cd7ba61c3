"""A member of a file's group gets EACCES from `futimens` with no times, once, if another mount has taken the file from them since the open.

It takes a daemon in a container, and a caller outside it, for whom the group is a supplementary one. A local disk allows the call, and so
does a second try, or one by path.

Cause: the kernel has let the caller in as the owner that it has cached, and the daemon cannot see their groups. The request is the same
as that of a former owner who is no member, which must be refused. The kernel repeats no call on a descriptor.

Fix: none is known, short of a kernel that sends the caller's groups or fetches the owner before it checks.
"""
import os
import subprocess


def error_of_touch(here, there):
    there.touch(), there.chmod(0o664), os.chown(there, 1000, 500)
    held = os.open(here, os.O_RDONLY)
    os.fstat(held)
    os.chown(there, 0, 500)
    if not (member := os.fork()):
        os.setgroups([500]), os.setgid(1000), os.setuid(1000)
        try:
            os.utime(held)
        except OSError as error:
            os._exit(error.errno)
        os._exit(0)
    return os.waitstatus_to_exitcode(os.waitpid(member, 0)[1])


def run(rig):
    rig.start(latency="5")
    container = subprocess.Popen(["unshare", "--pid", "--fork", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    container.stdout.readline()
    a, b = rig.mount("a"), rig.mount("b", prefix=["nsenter", f"--pid=/proc/{container.pid}/ns/pid_for_children"])
    assert not error_of_touch(rig.home / "file", rig.home / "file"), "the control failed"
    error = error_of_touch(b / "file", a / "file")
    rig.expect(not error, f"futimens failed: {os.strerror(error)}")
