"""A lock that is granted after its descriptor has been closed is freed, although another process still has that open file.

The program has inherited the descriptor from its parent. One of its threads waits in F_SETLKW, and another closes the descriptor.
The local disk is the control.
"""
from late_locks import is_freed


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    assert is_freed(rig.home, rig.home), "the control failed"
    rig.expect(is_freed(a, b), "the file is still locked 10 s after the process that locked it has ended")
