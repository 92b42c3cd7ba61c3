"""A mount must keep to a cap on requests that was set while it slept."""
import time

from sleepers import await_sleep

TIMEOUT = 200
CAP, SECONDS = 10, 30
# A cap lets a minute's worth through at once.
ALLOWED = 1.25 * CAP * (60 + SECONDS)


def run(rig):
    def note(method, path, headers, forward):
        if method == "PUT":
            puts.append(path)
        return forward()

    rig.start(latency="1")
    puts = []
    mount = rig.mount("a", env=rig.proxy(note))
    await_sleep(rig, mount)
    rig.tarn("quota", rig.url, "--requests", CAP, check=True)
    puts.clear()
    end = time.monotonic() + SECONDS
    while time.monotonic() < end:
        (mount / "file").write_text(str(time.monotonic()))
    rig.expect(len(puts) <= ALLOWED, f"under a cap of {CAP} a second, it made {len(puts)} PUTs in {SECONDS} s")
