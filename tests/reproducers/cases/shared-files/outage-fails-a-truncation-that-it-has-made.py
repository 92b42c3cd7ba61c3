"""A `truncate` or a `chown` that has been made succeeds, even if an outage keeps it from telling the other mounts within its deadline.

If its keeper is away too, nobody can say whether the change will stand. It may then fail, and takes effect whole or not at all.
"""
import errno
import os
from concurrent.futures import ThreadPoolExecutor, wait

TIMEOUT = 200


def change(rig, scene):
    rig.url = f"s3://b/{scene}"
    rig.tarn("create", rig.url, check=True)
    _, b, c = (rig.mount(f"{role}-{scene}") for role in ("keeper", "changer", "reader"))
    for name in "cut", "given":
        (b / name).write_bytes(bytes(9000))
        os.open(c / name, os.O_RDONLY)
    for name in "cut", "given":
        os.chmod(b / name, 0o600)  # This brings its lease back.
    rig.pause(f"{scene}-{scene}"), rig.control(down=True)
    with ThreadPoolExecutor() as pool:
        truncation, chown = pool.submit(os.truncate, b / "cut", 100), pool.submit(os.chown, b / "given", 5, 5)
        wait([truncation, chown], timeout=50)
        rig.control(down=False), rig.resume(f"{scene}-{scene}")
    size, owner = os.stat(b / "cut").st_size, os.stat(b / "given")[4:6]
    for name, call, found, old, new in ("truncate", truncation, size, 9000, 100), ("chown", chown, owner, (0, 0), (5, 5)):
        error = call.exception()
        is_unknown = error and error.errno == errno.EIO and scene == "keeper"
        rig.expect(found == (old if error else new) or is_unknown and found == new, f"with the {scene} away, {name} gave {error} and left {found}")


def run(rig):
    rig.start(latency="0")
    change(rig, "reader"), change(rig, "keeper")
