"""Under a daemon that may not trace its callers, a plain `O_DIRECT` write is not taken for a ring's, and so returns its full count.

Its descriptor has been polled, which finds it ready, and a duplicate has been closed, as by `dd`.
"""
import os
import select

SIZE = 4 << 20


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", prefix=rig.without_tracing())
    file = os.open(a / "file", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    os.close(os.dup(file))
    rig.expect(select.select([file], [file], [file], 0) == ([file], [file], []), "select does not find the file ready")
    for poller in select.poll(), select.epoll():
        poller.register(file, select.POLLOUT)
        rig.expect(poller.poll(0) == [(file, select.POLLOUT)], f"{poller} does not find the file ready")
    count = os.write(file, bytes(SIZE))
    rig.expect(count == SIZE, f"the write returned {count}")
