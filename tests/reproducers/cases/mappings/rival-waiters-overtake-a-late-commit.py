"""A last unmapping does not return while its upload is held up, so however many stamps follow it, none outlives the stores in a crash.

The control has one stamp.
"""
import threading
import time

from late_mappings import SIZE, first_byte, hold_uploads, store
from rig import may_fail


def run(rig):
    rig.start()
    b = rig.mount("b")
    for waiters in 1, 8:
        (env, go), name = hold_uploads(rig), f"a{waiters}"
        a = rig.mount(name, env=env)
        (a / name).write_bytes(b"o" * SIZE)
        unmap = store(a / name, is_written_back=False)
        go.clear()
        closed = []

        def stamp(path):
            path.write_text("done")
            closed.append(path.name)

        def unmap_and_stamp():
            unmap()
            for number in range(waiters):
                threading.Thread(target=may_fail(stamp), args=[a / f"{name}.{number}"], daemon=True).start()

        threading.Thread(target=unmap_and_stamp, daemon=True).start()
        end = time.monotonic() + 12
        while not closed:
            if time.monotonic() > end:
                go.set()
            time.sleep(0.01)
        rig.kill(name)
        is_overtaken = (b / closed[0]).read_text() == "done" and first_byte(b / name) == b"o"
        assert waiters > 1 or not is_overtaken, "the control failed"
        rig.expect(not is_overtaken, "a crash kept a later stamp and lost the stores")
