"""A lock that is granted after its descriptor has been closed stays, if another process has that open file and the daemon cannot inspect the caller.

It lasts until that process closes the file too. The kernel fails the call with EBADF and tells the daemon nothing. All that the daemon gets
is a FLUSH during the wait, which the close of a duplicate sends too, and after that one the lock must be kept. A fix needs the kernel to send an unlock.
"""

from late_locks import is_freed


def run(rig):
    rig.start()
    a = rig.mount("a")
    untraced = rig.mount("untraced", prefix=rig.without_tracing())
    rig.expect(is_freed(a, untraced), "the file is still locked 10 s after the process that locked it has ended")
