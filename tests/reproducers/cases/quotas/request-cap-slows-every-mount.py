"""Three mounts save files as fast as they can under a cap on requests. Together they must keep to it, also after their steward has left,
with no failed call and no suspension. They share a log, which each of them syncs and one has mapped. Lifting the cap must end the waits.
"""

import mmap
import os
import threading
import time

TIMEOUT = 300
CAP = 10


def run(rig):
    rig.start(latency="20-40")
    costs, saves, errors, stopped = [], {}, [], set()

    def note(method, path, headers, forward):
        is_listing = "list-type" in path
        costs.append(1 if method == "PUT" or is_listing else 0.08 if method == "GET" else 0)
        return forward()

    def save(name):
        try:
            while name not in stopped:
                (mounts[name] / name).write_text(str(saves.get(name, 0)))
                with open(mounts[name] / "log", "ab", buffering=0) as log:
                    log.write(name.encode())
                    os.fsync(log.fileno())
                saves[name] = saves.get(name, 0) + 1
        except OSError as error:
            errors.append(error)

    def rate_over(seconds):
        before, began = len(costs), time.monotonic()
        time.sleep(seconds)
        return sum(costs[before:]) / (time.monotonic() - began)

    def stop(name):
        stopped.add(name)
        threads[name].join()

    assert rig.tarn("quota", rig.url, "--requests", "4").returncode == 2
    env = rig.proxy(note) | {"RUST_LOG": "info"}
    mounts = {name: rig.mount(name, env=env) for name in "ab"}
    assert f"at most {CAP} a second" in rig.tarn("quota", rig.url, "--requests", CAP, check=True, prefix=rig.host("visitor")).stdout
    mounts["c"] = rig.mount("c", env=env)
    (mounts["a"] / "log").write_text(".")
    with open(mounts["c"] / "log", "rb") as log:
        mapping = mmap.mmap(log.fileno(), 0, access=mmap.ACCESS_READ)
    assert mapping[:1] == b"."
    threads = {name: threading.Thread(target=save, args=[name]) for name in mounts}
    began = time.monotonic()
    for thread in threads.values():
        thread.start()
    while sum(costs) < CAP * (time.monotonic() - began + 58):
        assert not errors and time.monotonic() - began < 120, f"the load never reached the cap: {errors}"
        time.sleep(0.5)
    time.sleep(5)
    earlier = dict(saves)
    rate = rate_over(20)
    rig.expect(0.7 * CAP < rate < 1.25 * CAP, f"three mounts made {rate:.1f} requests a second")
    rig.expect(all(saves[name] > earlier[name] for name in mounts), f"a mount was starved: {earlier}, then {saves}")

    stop("a")
    before, began = len(costs), time.monotonic()
    rig.tarn("umount", mounts["a"], check=True, prefix=rig.host("a"))
    time.sleep(20)
    later = sum(costs[before:]) / (time.monotonic() - began)
    rig.expect(later < 1.25 * CAP, f"with a new steward they made {later:.1f} requests a second")

    rig.tarn("quota", rig.url, "--requests", "none", check=True, prefix=rig.host("visitor"))
    free = rate_over(5)
    rig.expect(free > 1.5 * CAP, f"with no cap they made only {free:.1f} requests a second")
    print(f"{rate:.1f}, {later:.1f} and {free:.1f} requests a second")
    stop("b")
    stop("c")
    rig.expect(not errors, f"calls failed: {errors}")
    text = (mounts["b"] / "log").read_text()
    rig.expect({name: text.count(name) for name in saves} == saves, "the log lacks an entry")
    logs = "".join((rig.home / f"{name}.log").read_text() for name in mounts)
    rig.expect("suspending" not in logs, "a mount was suspended")
