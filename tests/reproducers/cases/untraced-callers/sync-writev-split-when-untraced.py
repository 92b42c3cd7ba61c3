"""Under a daemon that may not trace its callers, what one writev of over 256 small buffers reports as written, with O_APPEND and O_DSYNC, is committed whole.

The kernel ends a piece after 256 buffers, and such a daemon cannot see how many the call has. No other mount's append may land in the middle of it.
"""
import os
import threading


def run(rig):
    rig.start(latency="20")
    a, b = rig.mount("a"), rig.mount("b")
    untraced = rig.mount("untraced", prefix=rig.without_tracing())
    for name, mount in ("traced", b), ("untraced", untraced):
        (a / name).touch()
        ours, theirs = (os.open(it / name, os.O_WRONLY | os.O_APPEND | os.O_DSYNC) for it in (mount, a))
        other = threading.Thread(target=lambda: [os.write(theirs, b"-") for _ in range(30)])
        other.start()
        count = os.writev(ours, [bytes(bytearray(b"x" * 10)) for _ in range(1000)])
        other.join()
        rig.expect(b"x" * count in (a / name).read_bytes(), f"under a daemon {name}, a writev of {count} bytes has other appends inside it")
