"""Files are written faster than checkpoints can keep up, so that their commits have to wait. Each whose close has succeeded has all its bytes."""
import os
import threading

FILES, SIZE = 128, 768 << 10


def run(rig):
    rig.start(latency="0")
    has_backlog = threading.Event()

    def hold_checkpoints(method, path, headers, forward):
        if method == "PUT" and "/repack/" in path:
            has_backlog.wait(20)
        return forward()

    a, content = rig.mount("a", env=rig.proxy(hold_checkpoints)), os.urandom(SIZE)
    for index in range(FILES):
        # Checkpoints go on once a close has waited for them.
        (timer := threading.Timer(1, has_backlog.set)).start()
        (a / str(index)).write_bytes(content)
        timer.cancel()
    has_backlog.set()
    b = rig.mount("b")
    lost = [index for index in range(FILES) if (b / str(index)).read_bytes() != content]
    rig.expect(not lost, f"{len(lost)} of {FILES} files lack their bytes")
