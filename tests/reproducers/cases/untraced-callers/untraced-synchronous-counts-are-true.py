"""Whatever count a large synchronous write returns under a daemon that may not trace it, just those bytes survive a crash, and a loop can write the rest."""
import os


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", prefix=rig.without_tracing())
    data = os.urandom(4 << 20)
    once, looped = (os.open(a / name, os.O_RDWR | os.O_SYNC | os.O_CREAT) for name in ("once", "looped"))
    count, done = os.write(once, data), 0
    while done < len(data):
        done += os.write(looped, data[done:])
    rig.kill("a")
    rig.expect(count > 0 and (b / "once").read_bytes() == data[:count], f"the file is not the {count} bytes that were counted")
    rig.expect((b / "looped").read_bytes() == data, "the file is not what the loop wrote")
