"""A failed read gives `tar` and `rsync` EIO, though they open and read a file of 100 bytes just as SQLite does a database's header."""
import os
import subprocess
import threading


def run(rig):
    rig.start(latency="5")
    writer = rig.mount("writer")
    (writer / "file").write_bytes(os.urandom(10_000_000))
    os.truncate(writer / "file", 100)
    rig.umount("writer")
    has_expired = threading.Event()

    def refuse(method, path, headers, forward):
        is_refused = has_expired.is_set() and method == "GET" and "Range" in headers
        return (403, [], b"<Error><Code>AccessDenied</Code></Error>") if is_refused else forward()

    reader = rig.mount("reader", env=rig.proxy(refuse))
    (reader / "file").stat()
    has_expired.set()
    complaint = subprocess.run(["tar", "c", "file"], cwd=reader, env=rig.env | {"LC_ALL": "C"}, capture_output=True).stderr.decode()
    assert complaint, "the read did not fail"
    rig.expect("Input/output error" in complaint, complaint)
