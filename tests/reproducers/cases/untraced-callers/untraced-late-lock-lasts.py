"""A lock that is granted after its descriptor has been closed is given back, though another process has that open file and the daemon cannot inspect the caller."""

from late_locks import is_freed


def run(rig):
    rig.start()
    a = rig.mount("a")
    untraced = rig.mount("untraced", prefix=rig.without_tracing())
    rig.expect(is_freed(a, untraced), "the file is still locked 10 s after the process that locked it has ended")
