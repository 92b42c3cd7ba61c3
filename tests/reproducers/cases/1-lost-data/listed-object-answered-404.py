"""An object that a listing has shown is not gone merely because a read of it is answered with 404.

Cleanup must keep what a snapshot needs while its pin cannot be read, and `tarn fork` and `tarn export` must fail or have every
closed file while a lane's segments cannot.
"""
import os

MISSING = (404, [], b"<Error><Code>NoSuchKey</Code></Error>")


def hiding(rig, directory):
    return rig.proxy(lambda method, path, headers, forward: MISSING if method == "GET" and f"/v/{directory}/" in path else forward())


def exported(rig, url, env=None):
    """The file's bytes, or None if the export fails."""
    copy = rig.home / f"export-{os.urandom(4).hex()}"
    if rig.tarn("export", url, copy, env=env).returncode == 0:
        return (copy / "file").read_bytes() if (copy / "file").exists() else b""


def run(rig):
    rig.start(latency="5")
    content = os.urandom(1 << 20)
    (rig.mount("a") / "file").write_bytes(content)
    rig.kill("a")
    rig.expect(exported(rig, rig.url, hiding(rig, "log")) in (None, content), "`tarn export` succeeded, and lacks a closed file")
    if rig.tarn("fork", rig.url, "s3://b/fork", env=hiding(rig, "log")).returncode == 0:
        rig.expect(exported(rig, "s3://b/fork") == content, "`tarn fork` succeeded, and the fork lacks a closed file")

    rig.tarn("gc", rig.url, check=True)
    rig.tarn("snapshot", rig.url, "one", check=True)
    assert exported(rig, f"{rig.url}@one") == content, "the control failed"
    (rig.mount("b") / "file").unlink()
    rig.umount("b")
    rig.tarn("gc", rig.url, env=hiding(rig, "pin"))
    rig.expect(exported(rig, f"{rig.url}@one") == content, "cleanup deleted a snapshot's objects")
