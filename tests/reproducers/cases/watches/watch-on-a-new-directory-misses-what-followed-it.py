"""Another mount makes nested directories, 50 ms apart. A watcher that watches each as soon as it hears of it, and lists none, hears of them all."""
import time

from watching import CREATE, Watches


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    watches = Watches()
    assert watches.add(b, CREATE) > 0
    time.sleep(2)
    for path in "x", "x/y", "x/y/z":
        (a / path).mkdir()
        time.sleep(0.05)
    for path in "x", "x/y", "x/y/z":
        if not watches.hears(path[-1]):
            return rig.expect(False, f"no CREATE came for {path} in 20 s")
        time.sleep(0.02)
        assert watches.add(b / path, CREATE) > 0
    return None
