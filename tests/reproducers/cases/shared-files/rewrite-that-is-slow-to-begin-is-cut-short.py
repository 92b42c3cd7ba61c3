"""Two quick rewrites do not mix, though the first is held up for over 0.1 s between getting its token and staging its truncation.

The promise check met that with no fault. Here a mount that has the file's attributes is paused for a moment, to make it certain.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

SHORT, LONG = b"a" * 10, b"b" * 30


def rewrite(path, data, pause):
    file = os.open(path, os.O_WRONLY | os.O_TRUNC)
    time.sleep(pause)
    os.write(file, data)
    os.close(file)


def run(rig):
    rig.start(latency="5")
    holder, first, second, bystander = (rig.mount(name) / "file" for name in ("holder", "first", "second", "bystander"))
    holder.write_text("old")
    time.sleep(2)
    os.close(os.dup(os.open(holder, os.O_WRONLY | os.O_TRUNC)))  # which keeps the token for a second, with nothing to commit
    with ThreadPoolExecutor() as pool:
        rewrites = [pool.submit(rewrite, first, SHORT, 0.1)]
        time.sleep(0.6)
        rewrites.append(pool.submit(rewrite, second, LONG, 0))
        time.sleep(0.1)
        bystander.chmod(0o600)
        rig.pause("bystander")
        time.sleep(0.55)
        rig.resume("bystander")
        for it in rewrites:
            it.result()
    found = holder.read_bytes()
    rig.expect(found in (SHORT, LONG), f"the file ended as {found}")
