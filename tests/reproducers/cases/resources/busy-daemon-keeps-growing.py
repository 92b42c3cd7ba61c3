"""A busy daemon's memory levels off. Three mounts keep replacing the same 200 MB of files, for an hour."""
import contextlib
import multiprocessing
import os
import random
import shutil
import statistics
import time

MINUTES = 60
TIMEOUT = 3720
FOLDERS, FILES = 40, 50


def work(mount, saves):
    while True:
        folder = mount / mount.name / str(random.randrange(FOLDERS))
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        for number in range(FILES):
            (folder / "new").write_bytes(os.urandom(random.randrange(66_000)))
            (folder / "new").rename(folder / f"{number}-{saves.value}")
            saves.value += 1
        with open(mount / "log", "a") as log:
            log.write(f"{folder}\n")
        with contextlib.suppress(FileNotFoundError):
            for path in (mount / random.choice("abc") / str(random.randrange(FOLDERS))).iterdir():
                path.read_bytes()


def run(rig):
    rig.start(latency="2")
    saves = {name: multiprocessing.Value("q") for name in "abc"}
    workers = [multiprocessing.Process(target=work, args=(rig.mount(name, "--restart", "--cache-size", "500MB"), count), daemon=True)
               for name, count in saves.items()]
    for worker in workers:
        worker.start()
    sizes = {name: [] for name in saves}
    for minute in range(1, MINUTES + 1):
        time.sleep(60)
        assert all(worker.is_alive() for worker in workers), "a call has failed"
        for name, series in sizes.items():
            series.append(round(rig.memory_mb(name)))
        print(minute, "min:", sum(it.value for it in saves.values()), "saves;", *(it[-1] for it in sizes.values()), "MiB", flush=True)
    third = MINUTES // 3
    for name, series in sizes.items():
        middle, last = statistics.median(series[third:-third]), statistics.median(series[-third:])
        rig.expect(last < 1.1 * middle and max(series) < 1024, f"{name} went from {middle} to {last} MiB, and reached {max(series)}")
