"""While a fallocate is held up for seconds on one mount, sendfile there reaches the end of what another mount has closed."""
import os
import threading
import time

END = 10 << 20


def run(rig):
    rig.start(latency="2")
    uploads = threading.Event()

    def hold(method, path, headers, forward):
        if method == "PUT" and "/pack/" in path:
            uploads.wait(10)
        return forward()

    a, b = rig.mount("a"), rig.mount("b", env=rig.proxy(hold))
    (a / "file").write_bytes(b"a" * 100)
    file, large = os.open(b / "file", os.O_RDWR), os.open(b / "file", os.O_WRONLY)
    os.write(large, os.urandom(5 << 20))
    calls = [threading.Thread(target=os.close, args=(large,)), threading.Thread(target=os.posix_fallocate, args=(file, 0, 6 << 20))]
    for call in calls:
        call.start()
        time.sleep(0.2)
    with open(a / "file", "r+b") as other:
        other.seek(END - 1)
        other.write(b"z")
    rig.expect(os.sendfile(os.memfd_create("sent"), file, END - 1, 1) == 1, "sendfile ends before the last byte")
    uploads.set()
    for call in calls:
        call.join()
