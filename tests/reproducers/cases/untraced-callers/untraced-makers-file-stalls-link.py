"""Under a daemon that may not trace its callers, `link` is quick on a file that this mount has just made and another has then changed."""
import os
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.without_tracing())
    (b / "directory").mkdir()
    (b / "directory/closed").touch()
    os.write(os.open(b / "directory/open", os.O_WRONLY | os.O_CREAT), b"written")
    for name in "closed", "open":
        (a / "directory" / name).chmod(0o600)
        began = time.monotonic()
        os.link(b / "directory" / name, b / "directory" / f"{name}-link")
        rig.expect(time.monotonic() - began < 3, f"a link to the {name} file took {time.monotonic() - began:.1f} s")
