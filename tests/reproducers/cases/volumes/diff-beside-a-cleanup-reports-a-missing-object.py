"""`tarn diff` gives its answer though a cleanup deletes the index that it has begun with."""
import os
import threading


def run(rig):
    rig.start("--keep", "off", latency="1-3")
    a = rig.mount("a")
    rig.tarn("snapshot", rig.url, "s", check=True)
    (a / "file").write_text("work")
    rig.tarn("gc", rig.url, check=True)
    lock, commands = threading.Lock(), [] if os.environ.get("CONTROL") else ["gc"]

    def slow_index(method, path, headers, forward):
        if "/index/" in path:
            with lock:
                while commands:
                    rig.tarn(commands.pop(), rig.url, check=True)
        return forward()

    done = rig.tarn("diff", rig.url, "s", env=rig.proxy(slow_index))
    rig.tarn("fsck", rig.url, "--data", check=True)
    rig.expect("file" in done.stdout, f"the volume is sound, but: {done.stderr.strip()}")
