"""Another mount moves two watched directories, one into the other, and a program here at once opens a path through both. `getcwd` in the inner one is then right.

Control: no watches.
"""
import os
import time

from watching import CREATE, Watches, sync

TRIES = 5


def run(rig):
    rig.start(latency="2")
    a, b, watches, held = rig.mount("a"), rig.mount("b"), Watches(), []
    for number in range(TRIES):
        for place in "to", "first/outer", "second/inner":
            (a / f"{number}/{place}").mkdir(parents=True)
            assert os.environ.get("CONTROL") or watches.add(b / f"{number}/{place}", CREATE) > 0
        held.append([os.open(b / f"{number}/{place}", os.O_PATH) for place in ("first/outer", "second/inner")])
    time.sleep(3)
    for number in range(TRIES):
        (a / f"{number}/first/outer").rename(a / f"{number}/to/outer")
        (a / f"{number}/second/inner").rename(a / f"{number}/to/outer/inner")
        (b / f"{number}/to/outer/inner/file").write_text("text")
    sync(a)
    time.sleep(3)
    for number, (_, inner) in enumerate(held):
        place = b / f"{number}/to/outer/inner"
        assert os.listdir(place) == os.listdir(f"/proc/self/fd/{inner}") == ["file"]
        os.fchdir(inner)
        assert os.path.samefile("..", place.parent)
        shown = os.readlink("/proc/self/cwd")
        rig.expect(shown == str(place), f"its path is {shown.removeprefix(f'{b}/{number}/')!r}")
