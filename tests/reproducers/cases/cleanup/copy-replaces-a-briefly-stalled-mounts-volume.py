"""`tarn copy` replaces a target that is mounted and being written, if that mount stalls for some seconds. Its writes are lost, and every call gives EIO.

Kind: broken-promise
Needs: one ordinary fault (the target's only mount is paused for well under 30 s)
Promise: 212, "It never replaces a mounted, changed or unrelated volume", whose only exception is a dormant mount, and 66, "After a stall of
    under 30 s a mount has its files, locks and changes".
Cause: read, not traced. `copy` in crates/tarn/src/commands/copy.rs answers `Mounted` with `recover`, which takes over and suspends the silent
    mount. `check_paused` in crates/volume/src/head.rs then passes, though the head still lists that member as one that `may_return`, and
    `Target::publish` drops it. `destroy`, `move-log`, `rekey` and a purge all wait for a whole lease instead.
Fix: have `Target::find` refuse, or wait, while any member may return. A rollback takes a stalled mount's volume too, but is documented to.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import time


def run(rig):
    rig.start()
    target = "s3://b/copy"
    rig.tarn("copy", rig.url, target, check=True)
    (rig.mount("a") / "later").write_bytes(b"later")
    rig.umount("a").check_returncode()
    b = rig.mount("b", url=target)
    ready, go, told = os.pipe(), os.pipe(), os.pipe()
    if not os.fork():  # A process of its own, so that no command inherits and closes the file.
        try:
            file = os.open(b / "work", os.O_WRONLY | os.O_CREAT)
            os.write(file, b"work")
            os.write(ready[1], b"y")
            os.read(go[0], 1)
            os.close(file)
            os.write(told[1], (b / "work").read_bytes() or b"nothing")
        except OSError as error:
            os.write(told[1], error.strerror.encode())
        finally:
            os._exit(0)
    os.read(ready[0], 1)
    began = time.monotonic()
    if not os.environ.get("CONTROL"):
        rig.pause("b")
    try:
        said = rig.tarn("copy", rig.url, target, timeout=20)
    except Exception:  # noqa: BLE001
        said = None  # To wait for the mount is fine.
    rig.resume("b")
    stall = time.monotonic() - began
    os.write(go[1], b"y")
    found = os.read(told[0], 100)
    print(said, found)
    rig.expect(said is None or said.returncode, f"in a stall of {stall:.0f} s, tarn copy replaced the mounted volume, whose open file then gave {found}")
