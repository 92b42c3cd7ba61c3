"""A close or an fsync answers for writes that a recall has already committed: they outlast every mount, and other mounts' kernels show them."""
import os
import signal


def run(rig):
    rig.start(latency="300")
    for number, (confirm, holder) in enumerate((confirm, holder) for confirm in (os.close, os.fsync) for holder in "ab"):
        url = f"s3://b/{number}"
        rig.tarn("create", url, check=True)
        mounts = {name: rig.mount(f"{name}{number}", url=url) for name in "abc"}
        (mounts["a"] / "file").write_bytes(b"old")
        reader, copy = os.open(mounts["c"] / "file", os.O_RDONLY), os.memfd_create("copy")
        os.sendfile(os.open(os.devnull, os.O_WRONLY), reader, 0, 100)
        first, second = (os.open(mounts[name] / "file", os.O_WRONLY) for name in (holder, "ab".replace(holder, "")))
        os.pwrite(first, b"the first write", 0), os.pwrite(second, b"second", 100)
        confirm(first)
        # An fsync has the other mount commit too.
        saved = b"the first write" if confirm is os.close else b"the first write".ljust(100, b"\0") + b"second"
        os.sendfile(copy, reader, 0, 200)
        for mount in mounts.values():
            os.kill(rig.pids[mount.name], signal.SIGKILL)
        rig.expect((sent := os.pread(copy, 200, 0)) == saved, f"after the {confirm.__name__}, a third mount sent {sent}")
        found = (rig.mount(f"cold{number}", url=url) / "file").read_bytes()
        rig.expect(found == saved, f"after the {confirm.__name__} and a crash, the file holds {found}")
