"""The volumes of f13bc70f open whole, paused or crashed. Its daemons share a volume with this build's, and are upgraded under load.

`scripts/test-releases.sh` runs this.
"""
import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from upgrade import change, fill

TIMEOUT = 900


def run(rig):
    last, this = os.environ["LAST_TARN"], rig.binary

    def mount(binary, name, *flags, **more):
        rig.binary = binary
        return rig.mount(name, *flags, **more)

    def create(name, *flags):
        rig.binary, rig.url = last, f"s3://b/{name}"
        rig.tarn("create", rig.url, *flags, check=True)

    def check(point, files, when):
        wrong = [name for name, content in files.items() if (point / name).read_bytes() != content]
        rig.expect(not wrong, f"{rig.url}, {when}: {wrong} are wrong")

    def finish(*names):
        for name in names:
            rig.umount(name).check_returncode()
        rig.binary = this
        rig.expect(rig.tarn("fsck", rig.url, "--data").returncode == 0, f"{rig.url} is not sound")

    rig.start(latency="2")
    for (ending, end), flags in itertools.product([("paused", rig.umount), ("crashed", rig.kill)], [["--quota", "1GB"], ["--log", "s3://logs/v"]]):
        create(ending + flags[0], *flags)
        files = fill(mount(last, "a"), mount(last, "b"))
        rig.tarn("snapshot", rig.url, "then", check=True, prefix=rig.host("operator"))
        then = dict(files)
        change(rig.home / "a", files)
        end("b"), end("a")
        check(mount(this, "a"), files, "as it was left")
        check(mount(this, "b", url=f"{rig.url}@then"), then, "in its snapshot")
        change(rig.home / "a", files)
        rig.tarn("gc", rig.url, check=True, prefix=rig.host("operator"))
        finish("b", "a")
        check(mount(last, "a"), files, "back in the last release")
        finish("a")

    for name, steward, member in ("old-steward", last, this), ("new-steward", this, last):
        create(name)
        a, b = mount(steward, "a"), mount(member, "b")
        files = fill(a, b)
        change(a, files), change(b, files)
        check(a, files, "shared"), check(b, files, "shared")
        files["records"] = upgrade_under_load(rig, this, a if steward == last else b, [a, b])
        check(a, files, "upgraded"), check(b, files, "upgraded")
        finish("b", "a")


def upgrade_under_load(rig, binary, upgraded, points):
    """Each mount appends numbered records to one file, through a descriptor that stays open. It returns what that holds."""
    def write(point):
        with open(point / "records", "ab", buffering=0) as file:
            for number in itertools.count():
                if ended.is_set():
                    return number
                file.write(f"{point.name} {number}\n".encode())
                os.fsync(file.fileno())

    ended = threading.Event()
    with ThreadPoolExecutor() as pool:
        counts = pool.map(write, points)
        time.sleep(1)
        rig.binary = binary
        done = rig.tarn("upgrade", upgraded)
        time.sleep(1)
        ended.set()
    rig.expect(done.returncode == 0, f"{rig.url}: the upgrade failed: {done.stderr}")
    content = (upgraded / "records").read_bytes()
    for point, count in zip(points, counts, strict=True):
        numbers = [int(line.split()[1]) for line in content.decode().splitlines() if line.startswith(point.name)]
        rig.expect(count and numbers == list(range(count)), f"{rig.url}: {point.name} synced {count} records, and {len(numbers)} are there")
    return content
