"""A member of a file's group can set its times to the present after another mount has taken the file from them, even if the daemon may not trace them."""
import os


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
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.without_tracing())
    assert not error_of_touch(rig.home / "file", rig.home / "file"), "the control failed"
    error = error_of_touch(b / "file", a / "file")
    rig.expect(not error, f"futimens failed: {os.strerror(error)}")
