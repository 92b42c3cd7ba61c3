"""Prints what replacing a daemon costs, for journal/replacing-a-daemon.md. Run it with `--keep`, and read `output` in the directory that it names."""
import os
import signal
import statistics
import threading
import time
from pathlib import Path

TIMEOUT = 500


def run(rig):
    def pid(name):
        return int((rig.home / f"{name}.pid").read_text())

    def kill(name):
        os.kill(old := pid(name), signal.SIGKILL)
        while pid(name) == old:
            time.sleep(0.01)

    def longest_wait(name, change):
        """Of a program that makes and removes a directory, beside one that saves a file."""
        def repeat(step):
            while not done.is_set():
                began = time.monotonic()
                try:
                    step()
                except OSError:
                    rig.expect(change is kill, "a call failed")
                waits.append(time.monotonic() - began)
                time.sleep(0.005)

        done, waits, directory = threading.Event(), [], rig.home / name / f"made by {name}"
        steps = [lambda: directory.rmdir() if directory.exists() else directory.mkdir(), lambda: (rig.home / name / name).write_text("saved")]
        threads = [threading.Thread(target=repeat, args=[step]) for step in steps]
        list(map(threading.Thread.start, threads))
        time.sleep(0.5)
        change(name)
        time.sleep(1.5)
        done.set()
        list(map(threading.Thread.join, threads))
        return round(max(waits) * 1000)

    def processor_ms(name):
        return sum(int(task.read_text().split()[0]) for task in Path(f"/proc/{pid(name)}/task").glob("*/schedstat")) / 1e6

    def own_kb(name):
        sentinel = Path(f"/proc/{pid(name)}/task/{pid(name)}/children").read_text().split()
        lines = [line.split() for it in [pid(name), *sentinel] for line in Path(f"/proc/{it}/smaps_rollup").read_text().splitlines()]
        return sum(int(line[1]) for line in lines if line[0] in ("Pss_Anon:", "Pss_Shmem:"))

    def bulk_work(name, number):
        began, directory = processor_ms(name), rig.home / name / str(number)
        rig.tarn("batch", rig.home / name, "--", "sh", "-c", f"mkdir {directory}; cd {directory}; for n in $(seq 5000); do echo $n >$n; done; cat * >/dev/null; rm *", check=True)
        return processor_ms(name) - began

    rig.start()
    for name, *flags in ["plain"], ["restarting", "--restart"], ["idle"], ["idle-restarting", "--restart"]:
        rig.tarn("create", f"s3://b/{name}", check=True)
        (rig.mount(name, *flags, url=f"s3://b/{name}") / "file").write_text("one")
    times = [[bulk_work(name, number) for name in ("plain", "restarting")] for number in range(7)]
    print("daemon's processor ms to write, read and remove 5,000 files, without and with --restart:", [round(statistics.median(it)) for it in zip(*times)])

    for name in "steward", "other":
        rig.mount(name, "--restart")
    for name in "steward", "other":
        print(name, "longest waits at upgrades, ms:", sorted(longest_wait(name, lambda it: rig.tarn("upgrade", rig.home / it, check=True)) for _ in range(9)))
        print(name, "longest waits at kills, ms:", sorted(longest_wait(name, kill) for _ in range(9)))
    print("idle kB with the sentinel, without and with --restart:", own_kb("idle"), own_kb("idle-restarting"))
