"""The only mount of a copy stalls for some seconds while it is being written. `tarn copy` must refuse or wait, and not replace the volume."""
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
