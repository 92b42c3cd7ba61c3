"""Mounts that go on saving files more quickly than one machine's link could carry them all. No save may fail."""
import os
import threading
import time

from rig import sh

MOUNTS, THREADS, WRITING_SECONDS = 8, 12, 120
LINK = "root", "tbf", "rate", "80mbit", "burst", "256kb", "latency", "50ms"


def save_over_full_links(rig, size):
    rig.start()
    mounts = [rig.mount(f"m{number}", "--cache-size", "0") for number in range(MOUNTS)]
    for number, mount in enumerate(mounts):
        sh(*rig.host(mount.name), "tc", "qdisc", "add", "dev", "eth0", *LINK)
        sh("tc", "qdisc", "add", "dev", f"v{number + 2}", *LINK)
    content = os.urandom(size)
    stop_at, errors = time.monotonic() + WRITING_SECONDS, []

    def write(directory):
        try:
            directory.mkdir()
            while time.monotonic() < stop_at and not errors:
                (directory / str(time.monotonic_ns())).write_bytes(content)
        except OSError as error:
            errors.append(error.strerror)

    threads = [threading.Thread(target=write, args=(mount / f"{mount.name}-{n}",), daemon=True) for mount in mounts for n in range(THREADS)]
    for thread in threads:
        thread.start()
    while not errors and any(thread.is_alive() for thread in threads):
        time.sleep(0.5)
    lanes = sum(path.stat().st_size for path in (rig.home / "store").glob("*/*/log*/*/*") if path.exists())
    stewards = sum(rig.log(mount.name).count("is now the steward") for mount in mounts)
    print(f"{lanes >> 20} MiB in the lanes, {stewards} stewards")
    rig.expect(not errors, f"a save gave {errors[:1]}, with {lanes >> 20} MiB in the lanes, after {stewards} stewards")
