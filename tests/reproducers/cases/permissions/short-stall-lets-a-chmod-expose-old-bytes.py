"""While a writer's mount stalls, another mount's `chmod` exposes no bytes that it has overwritten, and a rename publishes no empty file."""
import os
import threading
import time


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    (a / "private").touch(0o600)
    (a / "private").write_text("secret")
    (a / "file").write_text("old")
    private, following = os.open(a / "private", os.O_WRONLY | os.O_TRUNC), os.open(a / "next", os.O_WRONLY | os.O_CREAT)
    os.write(private, b"public"), os.write(following, b"new")
    time.sleep(1.5)
    if not os.environ.get("CONTROL"):
        rig.pause("a")
        threading.Timer(3, rig.resume, ["a"]).start()
    (b / "private").chmod(0o644)
    (b / "next").rename(b / "file")
    exposed, published = (b / "private").read_text(), (b / "file").read_text()
    os.close(private), os.close(following)
    rig.expect(exposed == "public", f"anybody could read {exposed!r}")
    rig.expect(published == "new", f"the rename published {published!r}")
