"""A `truncate` by name is shown at once though its thread has the file open, and an `open` with `O_TRUNC` only at its close."""
import os

import cached


def run(rig):
    rig.start(latency="1")
    there, here = rig.mount("a"), cached.mount(rig, "b")
    for is_watched in False, True:
        path, other = here / f"file{is_watched}", there / f"file{is_watched}"
        path.write_text("old bytes")
        cached.warm(path)
        descriptor = os.open(path, os.O_RDWR)
        if is_watched:
            # Another thread's questions must not spare this one its own.
            rig.expect(os.spawnlp(os.P_WAIT, "stat", "stat", *[str(path)] * 4) == 0, "stat failed")
        os.truncate(path, 0)
        rig.expect(other.read_text() == "", "a truncation by name was not shown")
        os.close(descriptor)

        path.write_text("old bytes")
        cached.warm(path)
        with open(path, "w") as file:
            rig.expect(other.read_text() == "old bytes", "a rewrite was shown as it began")
            file.write("new")
        rig.expect(other.read_text() == "new", "a rewrite was not shown")
