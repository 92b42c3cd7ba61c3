"""An object that a listing has shown is not gone merely because a read of it is answered with 404.

Cleanup must keep what a snapshot needs while its pin cannot be read, and `tarn fork` and `tarn export` must fail or have every
closed file while a lane's segments cannot. A snapshot whose head cannot be read must keep its name, and a segment that the steward
cannot find must stay in the lane, where a fork finds it.
"""
import os
import time

MISSING = (404, [], b"<Error><Code>NoSuchKey</Code></Error>")


def hiding(rig, directory):
    return rig.proxy(lambda method, path, headers, forward: MISSING if method == "GET" and f"/v/{directory}/" in path else forward())


def exported(rig, url, env=None):
    """The file's bytes, or None if the export fails."""
    copy = rig.home / f"export-{os.urandom(4).hex()}"
    if rig.tarn("export", url, copy, env=env).returncode == 0:
        return (copy / "file").read_bytes() if (copy / "file").exists() else b""


def run(rig):
    rig.start("--keep", "off", latency="5")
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

    snapshot, = (path.stem for path in (rig.home / "store/b.d/v.d/snapshot.d").glob("*.d") if len(path.stem) == 16)
    second = rig.tarn("snapshot", rig.url, "one", env=hiding(rig, f"snapshot/{snapshot}"))
    rig.expect(second.returncode != 0, "a second snapshot took the name of the first")

    rig.mount("c", env=hiding(rig, "log"))
    (rig.mount("d") / "file").write_bytes(content)
    rig.umount("d")
    while not any(words in rig.log("c") for words in ("a checkpoint failed", "part of a file is lost")):
        time.sleep(0.5)
    time.sleep(1)
    rig.tarn("fork", rig.url, "s3://b/later", check=True)
    rig.expect(exported(rig, "s3://b/later") == content, "a checkpoint gave up a segment that is in the store")
