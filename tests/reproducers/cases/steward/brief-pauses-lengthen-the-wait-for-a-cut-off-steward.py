"""After four brief pauses of all mounts, a steward that is cut off holds up a save for one long read lease, and not for two."""
import os
import threading
import time


def run(rig):
    rig.start(latency="5")
    a, b, c = map(rig.mount, "abc")
    (b / "file").write_text("x")
    waits, done = {"a": [], "b": [], "c": []}, threading.Event()

    def work(name, call):
        while not done.wait(0.02):
            began = time.monotonic()
            call()
            waits[name].append(time.monotonic() - began)

    calls = {"a": (a / "file").read_text, "b": lambda: (b / "file").write_text("x"), "c": (c / "file").read_text}
    threads = [threading.Thread(target=work, args=it) for it in calls.items()]
    for thread in threads:
        thread.start()
    for _ in range(0 if os.environ.get("CONTROL") else 4):
        list(map(rig.pause, "abc")), time.sleep(0.9), list(map(rig.resume, "abc")), time.sleep(0.6)
    time.sleep(1), rig.cut("a"), time.sleep(20), rig.heal("a"), done.set()
    for thread in threads:
        thread.join()
    print(f"{max(waits['b']):.1f} s")
    rig.expect(max(waits["b"]) < 12, f"a save took {max(waits['b']):.1f} s")
