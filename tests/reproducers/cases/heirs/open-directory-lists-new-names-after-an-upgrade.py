"""After an upgrade, a directory that stays open lists another mount's changes, even if those leave its time as it was."""
import os

from held_logs import sync

FIXED_TIMES = 1, 1


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "plugins").mkdir(), (a / "plugins/old").touch(), os.utime(a / "plugins", FIXED_TIMES)
    sync(a)
    directory = os.open(b / "plugins", os.O_RDONLY)
    assert os.listdir(directory) == os.listdir(directory) == ["old"]
    rig.tarn("upgrade", b, check=True)
    (a / "plugins/old").rename(a / "plugins/new"), os.utime(a / "plugins", FIXED_TIMES)
    sync(a / "plugins")
    listings = [os.listdir(directory) for _ in range(3)]
    rig.expect(listings == [["new"]] * 3, f"after another mount's fsync, the listings are {listings}")
