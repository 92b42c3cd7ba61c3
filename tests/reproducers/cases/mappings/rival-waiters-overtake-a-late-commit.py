"""However many calls wait for the commit of a last unmapping, none goes on early, so no stamp outlives the stores in a crash.

The control has one waiter.
"""
import threading
import time

from late_mappings import SIZE, first_byte, hold_uploads, store


def run(rig):
    rig.start()
    b = rig.mount("b")
    for waiters in 1, 8:
        (env, go), name = hold_uploads(rig), f"a{waiters}"
        a = rig.mount(name, env=env)
        (a / name).write_bytes(b"o" * SIZE)
        go.clear()
        store(a / name)()
        closed = []

        def stamp(path):
            path.write_text("done")
            closed.append(path.name)

        for number in range(waiters):
            threading.Thread(target=stamp, args=[a / f"{name}.{number}"], daemon=True).start()
        end = time.monotonic() + 12
        while not closed and time.monotonic() < end:
            time.sleep(0.01)
        rig.kill(name)
        is_overtaken = closed and (b / closed[0]).read_text() == "done" and first_byte(b / name) == b"o"
        assert waiters > 1 or not is_overtaken, "the control failed"
        rig.expect(not is_overtaken, "a crash kept a later stamp and lost the stores")
