"""Under a daemon that may not trace its callers, the first write of a slow `command > file` gets `EINTR` if another mount has written there meanwhile. A shell does not try again.

Cause: it lies at the end that the kernel knows, so it sends the same request as a write with `RWF_APPEND`.
Fix: have other mounts' writes wait until this kernel has their size. That would leave only true races.
"""
import ctypes
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a", prefix=rig.without_tracing()), rig.mount("b")
    slow, quick = (os.open(top / "file", os.O_WRONLY | os.O_CREAT | os.O_TRUNC) for top in (a, b))
    os.write(quick, b"one")
    count = ctypes.CDLL(None, use_errno=True).write(slow, b"two", 3)
    rig.expect(count == 3, f"the write gave: {os.strerror(ctypes.get_errno())}")
